# The folder of a move that had ended made a lost disk count as not lost

**Kind:** lost data (P21). **State:** fixed. **Found by:** a tester of the fix for moves.

**How it showed.** A move ended, and its old folder stayed. The moved replica and another then lost their disks. The shard fetched that folder and ran without five payments, or a salvage said that nothing was lost. No release had this.

**Cause.** [The fix for moves](move-leaves-a-replica-short.md) took any leftover for an unproven disk, reasoning that the rules must bear old disks anyway. But that turned a known loss into an unknown one.

**Fix.** The replica stays lost unless it is certain that the move never ended. Only a sound replica of a shard with no witnesses can show that, since every incarnation has needed its answer.

**Test.** `TestTheLeftoverOfAMoveThatHasEndedHidesNoLoss`, `TestWhatALeftoverShows`.

**Tried and dropped.** On paper: believing the incarnations' numbers where there are witnesses too. All who knew of one in between may have lost their disks.

**Cost.** See that entry.
