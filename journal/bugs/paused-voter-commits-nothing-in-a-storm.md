# A voter that paused as a storm began committed nothing until the storm ended

**Kind:** broken promise (P133). **State:** fixed. **Found by:** a tester who ran the test of a gateway's storm on a busy host.

**How it showed.** A voter that answers 50 invitations a second was offered 150, and was stopped three times for 1.5 s. From 50 to 65 s into the storm none of its payments committed, and 1,311 timed out. In a model, one pause of 5 s did the same.

**Cause.** There were three.

- A leap in a voter's lag passed for its new pace, and a pause is such a leap. So its queue was added to the work that it was allowed.
- A probe's vote began a new record, as if it had overtaken the queue. But those ahead of it may only have timed out.
- Only votes that were in time were measured. Once the queue was longer than the time to vote, the leader saw a silent voter, which is never behind.

**Fix.** A voter that falls behind within 10 s of a leap has its former pace back. A probe must have overtaken eight open invitations.
And once a voter's votes have all been late for 1.5 s, the members whose payments those were are refused, until a vote is in time or the late ones stop. [The journal](../voters-that-are-behind.md#a-voter-that-pauses) has the tries.

**Test.** `TestAVoterThatPausesAsItsStormBeginsComesToKeepItsRate`, and the four others in `internal/node/leader/paused_voter_test.go`.

**Cost.** A voter that always thinks for over 39/40 of the time to vote now has payments refused, which would have timed out or nearly so.
One that comes to think over a second longer at once, and half a second longer again within 10 s, is judged by the whole rise. Of 480 modelled voters that only think, 29 had some payment refused, and 32 do now.

**Still so.** What is let in during a pause may time out, and the voter must work through it unless it skips what has expired.
