# A payment stays undecided while its shard waits for the place of the backups

**Kind:** a promise that said too much. **State:** the servers are unchanged; the promise and the simulator's rule now name the wait. **Found by:** the simulator, in 1 of 1,479 seeds.

**How it showed.** Seed 8000000730001292 broke Termination: a payment was undecided 5.004 s after its deadline, although majorities had been sound for 5.02 s.

**Cause.** The cluster was one machine. The place of its backups hung from 3.7 s, and was then down. The machine lost power at 4.4 s, with the payment open.
Its shards had leaders again by 4.6 s, and [waited for the place](../awaiting-the-place.md), as they must once every voter has rebooted. P22 and P121 said so. Termination, in the README and in the simulator, did not.

**A wrong guess.** The seed splits a shard, and the split was suspected. It plays no part.

**Why the shard must not decide.** Take two runs. In one the power merely fails. In the other the payment commits, that is shipped, and all the disks then go back to when it was open.
Until the place answers, the servers see the same in both. An abort that keeps Termination in the first breaks Atomicity in the second.

**Change.** The README's promise names the wait. The rule excuses a replica only while the place is down or hangs, and every voter that it can reach has rebooted and has no note that the shard has served since. The 5 s count from the end of that.

**Tests.** `TestAPaymentThatFallsDueWhileItsShardWaitsForThePlaceIsDecidedOnceThatIsBack` replaces the seed's test, and fails as the seed did under the old rule.
`TestOnlyARebootOfEveryVoterExcusesALateDecision` spares each voter in turn.
