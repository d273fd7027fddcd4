# A resume was carried out twice, and undid a suspension

**Kind:** wrong answer, security. **State:** fixed. **Found by:** a tester of the controls.

**How it showed.** The answer to `member resume` was lost. Another operator's `suspend` was confirmed. The resume then began again, and the member paid.

**Cause.** After any `version_conflict`, both clients read the newer version and wrote over it, as api.md advised. That was meant for two callers that each win on some shards.

**Fix.** Once a call may have had effect, it starts again only after its first conflict, and only if the setting is at the version that it would have made. Then the other change was made from the same version, and cannot have seen this one. Otherwise it ends with `version_conflict` and an unknown fate. api.md says the same.

**Test.** `TestAChangeThatMayHaveHadEffectUndoesNoLaterOne` in `client`, and "a change that may have had effect undoes no later one" in the Node client. `TestAChangeToEveryShardEndsOnlyAfterAReadOfThemAll` demanded the bug: a success, a conflict, and another write. It now has two reads that miss a shard.

**Tried and dropped.** On paper: going on at every tie. A change that succeeded after a read that missed a shard is written once more, and a later change can tie with that.

**Cost.** Two callers that tie twice may both be told unknown, and leave the setting `partial` until one repeats it.

**Tried afterwards.** A tester raced suspensions and resumptions, and none was undone. It agreed that the old test was wrong. With four callers at a time, 3 of 400 identical changes ended as unknown, and 4 to 9% of different ones.
