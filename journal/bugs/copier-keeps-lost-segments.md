# A replica that was copying segments at a loss kept them, and exported lost payments

**Kind:** wrong answer (P60). **State:** fixed. **Found by:** a tester of the fix for [returned-disk-exports-lost-segments](returned-disk-exports-lost-segments.md).

**How it showed.** A replica on a new disk had copied 7 segments for a snapshot when the majority was lost. The loss was accepted from a disk with 4, and the replica caught up.
An export of its folder wrote all 7, and an account's postings added up to 317 more than its balance. In the simulator a replica that had rows did the same, and went on saying that it must copy the rest.

**Cause.** The folder was checked only after a start with segments and no rows. Even then a file that a manifest had listed was spared, since the mender might have it down as sound.

**Fix.** The check also follows each accepted loss, whether the log or a snapshot brings it, and spares no manifest. It waits until the replica is up to date and fetches no snapshot, and until neither the mender nor the sealer has a job.
Then it drops the old manifest, and moves each file that the chain does not name and the sealer has not just written. The mender forgets each that is moved. Until then the folder has the file `UNCHECKED`, and an export refuses it.
What is left is under [the first bug](returned-disk-exports-lost-segments.md).

**Test.** TestSegmentsThatWereCopiedForALostSnapshotAreSetAside (removed with `--accept-loss`) in the simulator, `TestNoSegmentIsSetAsideWhileSomethingCountsOnIt` and `TestAFolderThatMayHaveLostSegmentsIsRefused`.

**Tried and dropped.** On paper: marking the folder at each manifest. A restart would then throw away a long copy. And moving files as a snapshot is installed: a job that is running may afterwards report one as sound.

**Cost.** A folder cannot be exported from a start with no rows, or from an accepted loss, until its replica has caught up. If it never can, remove `UNCHECKED` from a copy. No rule or format changed.
