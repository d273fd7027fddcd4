# Long pages of a settlement, read at once, crash servers in turn

**Kind:** crash. **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P22, P283.
**Takes:** plain use, at an unusual size: a page of over 1 MB, which an operator reads 16 times at once on one stream. Here four members each have all 17,576 currencies, on different shards. By reading, some 300 shards with one currency would do too.

**How it showed.** Expected: the answers, or a refusal.
Got: `panic: a frame of 20248826 bytes`. The client repeats its calls at the next server, so in two runs two of three servers died.

**Cause.** `weightOf` (internal/server/door/request.go:284) gives every `GetSettlement` 32, so a batch takes 16 (outbox.go, `take`). But a page joins all shards' pages (wire/settlement.go), and each keeps a member's positions together, so it has no bound. `frame.Append` (proto/frame/frame.go:36) panics above 16 MiB.

**Fix.** A batch of responses ends at 2 MiB, whatever their requests weighed, unless it has only one. That holds for every kind of answer. A settlement's joined page has at most 10,000 positions, or one member's.
If a batch were still too long for a frame, its stream would be refused, and the server would go on.

**Cost.** A very large settlement takes more pages.

**Test.** `TestABatchEndsByItsBytesWhateverItsRequestsWeighed` and `TestAJoinedPageIsBoundedAndKeepsEachMemberWhole`. No request is known to reach the last guard, and no test does.
