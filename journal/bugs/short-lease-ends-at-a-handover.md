# With distant sites, a handover ended a lease of a second

**Kind:** other promise. **State:** fixed. **Found by:** the test for [overlapping renewals](witness-wait-ends-short-leases.md).

**How it showed.** In the simulator, with round trips of 130 ms, a planned handover held renewals up for 0.95 s. A live holder's lease of 1 s ran out by its own clock. The cluster still had it, so nobody else was granted the lock.

**Cause.** No renewal is answered from the start of a handover until the new leader has replicated an entry. A holder can trust only the answers that it has, and it renews every fifth of the lease. So it survives a silence of under four fifths.

**Fix.** A leader takes notice of its handover. It expects a silence of ten of its quorum's round trips. If it has lately renewed a lease that would not bear that, it goes on working for a third as long, and lengthens each such renewal by the time until the silence is over.
The longer time is in the logged call, so no rule, format or client changes. With no such lease, as within one site, the handover begins at once. So it does if the quorum takes 300 ms, since that leader may be failing.

**Tried on paper.**

| Option | Why not |
|---|---|
| A quicker handover | In the trace, telling the doors at the election and sending the order at once would have saved about 190 ms of the 165 ms needed, for one phase and a door beside the leader. A distant door needs 470 ms for any renewal, which leaves 230 ms for an election and two entries |
| Hand over for nothing but a drain while short leases are held | One lease could keep the lead on a slow machine for ever |
| The old leader answers renewals from memory | It cannot know that its successor has ended the lease |
| Always add the silence | That is only a longer lease |

**A wrong guess.** That eight round trips would do. The slowest renewal took 1.15 s, which is nearly nine.

**What no notice covers.** A leader that dies gives none. A lease must still be longer than an election.

**Test.** `TestALeaseOfASecondOutlastsAHandoverBetweenDistantSites` hands over at four phases of the renewals, and with leases on both sides of the limit. `TestALeaseOfASecondCanBeKeptBetweenDistantSites` no longer waits for the lead to settle.

**Cost.** At round trips of 130 ms, such a handover begins 0.43 s later, and a holder that dies just then keeps its lock for up to 1.7 s more.
