# Several openings of accounts at once stop a shard for ten seconds, or for as long as they are repeated

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P7, P266, P117.
**Takes:** plain use: an operator runs 32 `account open --count 250000` at once, one for each bank.

**How it showed.** Expected: members' payments go on, as when the commands run in turn (a wait of 0.3 s).
Got: a bystander's payment takes over 10 s, and its timeouts are as late. With 160 calls of 65,536 accounts the first stall was 18 s. Then each entry outlasted the door's 1.7 s, all were repeated together, and 140 had not succeeded after a minute.

**Cause.** `admission.Cost` (internal/node/admission/cost.go:60) prices `OpenAccounts` at 1, whether it has one account or 65,536, and 20 bytes or 400 KB. So one entry takes all that are queued (queue.go, `takeControl`). Its check, a read, costs 1 too.

**A fix to try:** price it by accounts and bytes, and bound an entry's bytes.
**Also:** 600 calls of 4,096 runs with 16 delegates caused repeated elections, and stalls of 8 s. `GetBudgets` sorts every member's budget for a cost of 1.

**Test.** [Its script](../../internal/lab/bugs/testdata/openings-at-once-stall-a-shard/run) is expected to fail. Its finder saw it in 3 of 3. The control passed 2 of 2.
