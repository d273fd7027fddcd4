# A resumed leader took most witnesses for blank, by what it remembered

**Kind:** lost data, inside the budget. **State:** fixed. **Found by:** the simulator, in the 202nd of a batch of fresh seeds that forget.

**How it showed.** A leader had not heard witness 2 since the shard's founding, when that was blank. It confirmed entries with one follower and witnesses 1 and 3, and was resumed from before them.
That follower and witness 3 lost their disks, and witness 1 was down. The leader proved witness 3, then witness 2 as it came back, and confirmed other entries in their place.

**Cause.** A blank witness may be marked if most are blank and all have answered. The leader counted any answer that it had ever heard: witness 2's was seconds old, and witness 1's was from before the snapshot.
The model reads the witnesses as they are at that step, so it could not show this.

**Fix.** When a witness turns out blank, the leader begins a round, and only answers to that or a later one count.

**Cost.** One round trip before the first mark, where most witnesses are blank and a replica is missing.

**Test.** `TestMostWitnessesAreBlankOnlyIfAllHaveAnsweredSinceTheLastWasFoundSo`, and the planted bug `blank-by-memory`.
