# Long pages of a settlement, read at once, crash servers in turn

**Kind:** crash. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P22, P283.
**Takes:** plain use, at an unusual size: a page of over 1 MB, which an operator reads 16 times at once on one stream. Here four members each have all 17,576 currencies, on different shards. By reading, some 300 shards with one currency would do too.

**How it showed.** Expected: the answers, or a refusal.
Got: `panic: a frame of 20248826 bytes`. The client repeats its calls at the next server, so in two runs two of three servers died.

**Cause.** `weightOf` (internal/server/door/request.go:284) gives every `GetSettlement` 32, so a batch takes 16 (outbox.go, `take`). But a page joins all shards' pages (wire/settlement.go), and each keeps a member's positions together, so it has no bound. `frame.Append` (proto/frame/frame.go:36) panics above 16 MiB.

**A fix to try:** end a batch by its bytes, which `response.bytes` has, and cut the joined page to 200 positions or one member.
**Also:** by reading, batches of `ListHolds` or `GetSettlement` can pass the 4 MiB of other gRPC clients.

**Test.** [Its script](../../internal/lab/bugs/testdata/long-settlement-pages-crash-a-server/run) is expected to fail. Its finder saw it in 2 of 2, and 2 of 3 with only one round of reads. The control passed 2 of 2.
