# A voter that had lost its queue, and then thought for longer, stayed refused

**Kind:** hang. **State:** fixed. **Found by:** a tester of [the first fix](idle-voter-stays-behind.md).

**How it showed.** After its database failed over, a gateway took 1.2 s over each vote. 1,661 of its next 1,684 payments were refused.

**Cause.** A probe's vote counted only if it came at the voter's old pace.

**Fix.** It counts however long it took, if no other vote came meanwhile. It has then overtaken all that was open.

**Test.** `TestAVoterThatHasLostItsQueueIsBehindNoLonger`.

**Cost.** None measured.
