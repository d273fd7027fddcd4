# A voter that comes to think for longer is refused for as long as its load lasts

**Kind:** broken promise (P133). **State:** fixed. **Found by:** a tester.

**How it showed.** A real Go gateway with no queue was offered 100 payments a second. Over 5 s, its time for each grew from 0.5 s to 3 s, of the 10 s that it had.
In the five spells of 8 s from then on, 362, 555, 530, 479 and 455 of 800 payments were refused as `voter_behind`. None timed out, and without the rule all would have committed.

Against the leader's modelled voter, the refusals had not lessened after two minutes. A voter that came to take 6.5 s had 86% refused. A sudden change to between 1 and 5 s can do the same.
So can another member whose own votes slow down: the honest member is then held to about one and a half times the load that it had.

**Cause.** A voter that is behind keeps the *count* of invitations that it had. At six times the wait, that is far less than the *rate* that it had.
Its slower pace would be accepted after 5 s with no refusal, but those refusals never stop.

**A first fix.** Nobody is refused while the voter has under three seconds' work, at its best recent rate. A modelled voter that came to take 3 s then had 103 of its first 2,000 payments refused, and none later.
In an overload the queue now stands at 3 s, and not 1.

One that came to take 3.6, 5 or 6.5 s still had about 17%, 39% or 55% refused. And a member whose load triples just after another's votes have slowed had a tenth refused.

**Fix.** [A lull](../voters-that-are-behind.md#thinking-or-a-queue) on all shards at once tells thinking from a queue, and nobody is refused at first until the time to vote is at stake.
A modelled voter that comes to take 3 s longer has none of 4,000 payments refused, where it had 600. Those that come to take up to 8 s longer are freed within two of their votes and 15 s.

**Tests.** `TestAVoterThatThinksForFarLongerIsNotRefused`, `TestAVoterThatComesToThinkThreeSecondsLongerIsRefusedNothing` and `TestAVoterThatIsMistakenForBehindIsSoonFreed`, in `internal/node/leader`.

**Tried and dropped.** Accepting the slower pace in spite of refusals, if the voter's rate has fallen by a fifth. That freed some of these voters, and passed the existing tests.
But a voter whose capacity has fallen looks the same, and then its queue grew at each acceptance. With a third of its capacity left and two shops, it committed nothing in two minutes, where today's rule commits 8,000.

Giving such a voter ever more work while its votes got no slower, at `11add477`. A minute after the change, the voter that took 3 s had no payment refused, but one that took 6.5 s still had two thirds.
A voter whose capacity had fallen queued for up to 3 s longer. It passed the existing tests of the leader's rule, and was not run on real processes.

Holding a voter that lags by over 1.75 to 2.75 s to one second's work, and taking a lag that outlasts two of its votes for thinking. Every thinker was freed within 30 s.
But in all 20 settings of a search one member could get another refused, and in those that kept an overloaded voter's rate, one left with a third of its capacity came to commit nothing.

**Also seen.** A modelled voter that served two shops, and fell from 200 votes a second to 25, committed nothing from 30 s on. With the fix it commits about 22 a second: `TestAVoterWhoseCapacityCollapsesGoesOnCommitting`.
