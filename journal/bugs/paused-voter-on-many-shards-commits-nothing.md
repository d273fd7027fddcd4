# On 16 shards, one pause of a voter still has it commit little or nothing, a minute later

**Kind:** broken promise. It is paused-voter-commits-nothing-in-a-storm, whose fix holds on 1 and 4 shards but not on the brief's 16. **State:** open. **Found by:** a tester of the core, at `0403a984`.
**Promise:** P133, "It keeps nine tenths of its best rate".
**Takes:** an overload, and one pause of 5 s in its first second. The voter casts 12 votes a second on each shard, so the manual's exception for "under a few" does not apply.

Got: 50 to 65 s into the storm, 0 to 1,990 payments commit where about 3,000 should, and up to 4,278 time out.

**Cause,** by reading, and not traced: each leader sees a sixteenth of the votes, so the voter is not yet watched as it pauses. Its first sample then has under eight votes, and `judge` (internal/node/leader/backlogs.go) does not put such a leap on trial. The queue becomes its pace. Arrears only hold the queue near the time to vote.
**Runs,** on a busy host: with the pause at 0.3 s, 3 of 3; at 0.1 s, 3 of 3; at 0.6 s, 2 of 4; at 15 s, 0 of 1. The control passed 4 of 4, at rates of 50 to 200. With the pause, `SHARDS=1` and `SHARDS=4` passed 2 of 2 each. The third release fails too.

**Test.** [Its script](../../internal/lab/bugs/testdata/paused-voter-on-many-shards-commits-nothing/run) is expected to fail.
