# While two sites' disks are slow, reads wait for the witnesses' syncs, and fail

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P230: if most disks are slow, reads of accounts, payments and locks "wait for none" of their syncs.
**Takes:** an ordinary fault, on six machines in three sites: two sites' syncs take 2 to 3 s. One till reads.

**How it showed.** Expected: each read in about 0.3 s, as when only the shard's own two disks are slow (`SLOW='1 2'`).
Got: most attempts are `unavailable`. Single reads take 3 to 10 s, or give up.

**Cause.** a follower confirms the leader only if it has synced no more than is applied (`Confirmed`, internal/node/quorum/leading.go:171). Each read makes an entry, so the one fast follower is always ahead, and most witnesses must stand in. They answer only after syncing their marks (internal/node/witness/witness.go:233), and later reads queue behind that question (internal/node/proposing.go:21).

**A fix to try:** let witnesses answer a question from their last synced record, beside any sync. Or make no entry for a read while rounds are slow.
**Elsewhere:** statuses, `Get`, `Inspect` and repeats take the same path.

**Test.** [Its script](../../internal/lab/bugs/testdata/reads-wait-for-slow-witnesses/run) is expected to fail. Its finder saw it in 6 of 6. The control, one slow site, passed 2 of 2, and `SLOW='1 2'` 2 of 2.
