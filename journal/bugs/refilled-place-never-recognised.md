# A place that was refilled from another was never used again

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [unmounted-archive-taken-for-the-real-one](unmounted-archive-taken-for-the-real-one.md).

**How it showed.** One of two places lost everything, and was refilled from the other, as the runbook says. The servers still said that it gave none of its copies. Nothing more was archived or dropped, so the disks would have filled.

**Cause.** Each upload has a name of its own, so the other place's objects have other names than those that were logged for this one.

**Fix.** A place is also recognised by an object that was logged for another. The wrong share has those too, so an upload there counts only if it does not appear in that other place. The scrub then gives the place copies of its own.

**Test.** `TestAPlaceThatIsRefilledFromAnotherIsUsedAgain`.

**Tried and dropped.** Giving a segment one name in all places was considered. The wrong share would then pass every check.

**Cost.** More small reads of a place that lacks a copy. The objects that were copied back are not read, and stay there beside the new ones.
