# A silent voter or a dead shard holds up the rest of a large batch

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P361, "a slow voter delays no other"; api, "Pay any number" and "Hear of each as it ends"; P117, "Payments that avoid a dead shard go on".
**Takes:** an ordinary fault: a bank's gateways are down while `PayEach`, `PayAll` or `payAll` has about 16,000 payments that name it.

**How it showed.** Expected: a later payment that needs no vote commits at once.
Got: it is not sent until they time out, here after 30 s. That may be five minutes, for each 16,000.

**Cause.** at most 16,384 calls are under way (client/many.go:72; sdk/node/src/session.ts:170). That counts those that only follow a pending payment, or pause before a repeat.

**A fix to try:** count only those that are held or unanswered, and set the others aside. No page names this limit.
**Elsewhere:** refusals for a dead shard keep their places for ever. With one shard of four down, `pay --file` paid 93,140 of the 150,000 lines that avoid it, and gave up (one run).

**Test.** [Its script](../../internal/lab/bugs/testdata/slow-voter-holds-up-a-whole-batch/run) is expected to fail. Its finder saw it in 3 of 3, in both clients. The control, with 15,000, passed 2 of 2.
