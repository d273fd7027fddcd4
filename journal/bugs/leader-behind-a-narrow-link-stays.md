# A leader behind a narrow link stayed, and payments missed their 5 s

**Kind:** broken promise (P7, P64). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** On real servers, all that was sent to one server was limited to 300 kbit/s. Payments were decided in time, but some were on every shard only 7 s after their deadlines, although a sound majority was there to elect another leader.
With that fault aimed at 11 leaders in turn, 26 of 5,308 payments and 11 of 562 authorisations were late. Four of those leaders stayed for over 7 s.

**Cause.** The link's queue grew gradually. The followers' patience follows the round trip, so they never found the leader dark, and its election timeout follows it too, so it never stepped down.
That left the handover to a fitter replica. But followers that have lately been slow are not fitter for a while, and by then the leader finds them late and its shard too slow to hand over.

**Fix.** A follower whose round trips to its leader take a second, while it reaches a majority of others promptly, counts that leader as later and later. The usual election against a dark leader follows, which needs a majority's consent.
A shard whose paths are all slow is not affected.

**Test.** `TestALeaderThatHearsEverLaterIsReplaced`. In the same run on real servers, no payment was late, and each of the 11 leaders was replaced within 2.7 s.

**Tried and dropped.** On paper: having the leader hand over. It must first hear that its successor has caught up, and hearing is what takes it seconds.

**Cost.** While snapshots filled links of 7 to 50 Mbit/s, a tester saw two more terms than before in 2 of 7 pairs of runs. No format changed.
