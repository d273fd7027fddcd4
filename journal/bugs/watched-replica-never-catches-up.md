# A replica that was behind could not catch up while an operator watched it

**Kind:** a replica stalls. **State:** fixed. **Found by:** CI.

**How it showed.** Under the race detector, the drill `storm` waited two minutes for a follower that did not answer. Each step of that follower took 1.4 to 5.7 s, without end.
With busy loops on one server's core the drill did the same, once even after the storm, at a quarter of the best rate.

**Cause.** Before a server obeys an operator, or gives a description with names in it, it asks every replica whether that operator has been revoked.
A replica answered by decoding all the entries that it had yet to apply. It kept the result only until its log or its applied index moved, and under load both move at every step.
So while anyone kept asking any server for its state, as the drill did and as the console or a rolling restart would, each step of a lagging replica read its whole backlog, and then applied one slice.
The further behind it was, the slower it went. With 259 entries waiting, a step spent 1.7 s on reading them and 0.3 s on applying two. A log may hold 2 GB.
Meanwhile that replica acknowledged and voted seconds late, so its shard had in effect lost a replica.

**Fix.** A replica remembers how far it has read, and at which index each revocation is, so it reads each entry once. It starts again only if a leader has replaced the last one that it read.
One step reads at most 256 KB, or one entry. A question waits until the log has been read as far as it went when the question came, so the answer says no less than before.
Under the same load, a follower that was 91 entries behind spent under 6 ms of a step on its messages.

**Test.** `TestWatchingAReplicaThatIsBehindDoesNotHoldItBack` counts what each step decodes. Without the fix it is the whole backlog, in one step, at every question.
`TestAnInquiryGoesByTheEntriesThatAreInTheLogNow` checks that replaced entries are read again.
The drill was at fault too: see [the storm waited for what an overload rules out](storm-waits-under-overload.md).

**Tried and dropped.** Nothing.

**Cost.** The first answer of a replica with a long backlog comes later, since it applies entries between the slices that it reads. Until then it counts as silent, as it did while it stood still.
