# A salvage dropped what only an unborn child had

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A parent lost its disks during a grow, while the place was away. Five confirmed payments were on its child's disks, and were neither kept nor listed.

**Cause.** An unborn child is left out of the cut. The cut then passed for whole, and the list was cleared.

**Fix.** The log on an unborn child's disk lengthens its parent's. Whatever else a child has beyond its parent, as in its shipped logs, is listed.

**Test.** `TestWhatOnlyAnUnbornChildHasIsKeptOrListed`.

**Cost.** None.
