# While no shard had a leader, sound doors sent their terminals round each other

**Kind:** other promise (a flood that the cluster makes for itself). **State:** fixed. **Found by:** `drill chaos`, and a tester who made it small.

**How it showed.** The six servers behind three doors were paused for 20 s. 600 idle voters dialled about 13,000 times.

**Cause.** A door that had lost every leader took the fault for its own, whatever it heard of the other doors. A client that was told to leave then began its pauses afresh.

**Fix.** A door blames itself only if it does not hear most of some shard's servers, and most doors are not known to fare the same. It knows that from the reports that they already send, of whom they hear. Otherwise it neither says `cut_off` nor sends anyone away. Both clients keep their count of attempts until they find a door that is not cut off.

**Test.** `TestDoorsThatAllFareTheSameSendNobodyAway`, and the last script in clientcore/testdata/reach.txt.

**Cost.** A server that is only a door sends every other a packet when it loses or finds a path. No format has changed.
