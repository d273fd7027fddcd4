# Two sound replicas of three stop without their witnesses

**Kind:** hang (P7, P117). **State:** open. **Found by:** the outside check.

**How it showed.** One replica was paused while its shard was cut off from the other, which has its witnesses. The other two elected nobody, and 23 payments were decided up to 10 s late. A shard also waits if [one site is down and another has rebooted](reboot-while-another-is-down.md).

**Cause.** Every quorum is a majority and one more, so that [one resumed machine](machine-restored-with-its-memory.md) loses nothing.

**Fix.** None is possible while that holds. Let A and B confirm a payment while C is away. Resume B from before it, and let it meet only C. The two then hold exactly what they would if all others had been cut off at the snapshot. If they go on in that run, they lose the payment in this one. This assumes that a machine cannot tell that it was resumed, and that a wait is better than a loss.
Each other wait of [the rule](../hidden-quorums.md#what-it-costs) has such a twin: the hidden quorum confirmed a payment, and its suspects then went back. A witness on a machine of its own shares no site's fate, and so makes these waits rarer.

**Test.** `TestAMajorityGoesOnWithoutItsWitnesses` and `TestAMajorityGoesOnBesideTwoBlankWitnesses`, which are expected to fail.

**Cost.** None.

**A second attempt on the proof,** on paper. It holds for faults that come together. It does not cover witnesses that were lost first, while all the replicas ran: those could have named new ones by themselves, where today an operator moves them.

## A blank witness beside a silent one

At 71c58930 the simulator's rule of termination counted any witness that ran. Replicas A and B, with a blank witness X and a true one Y, had to decide while replica C and witness Z were silent. That check cannot be kept.

| | The first run | The second run |
|---|---|---|
| 1 | B and Y are cut off | The same, and a snapshot is taken of A's machine |
| 2 | | A, C, X and Z confirm a payment |
| 3 | C and Z die, and X loses its disk | The same, and A is resumed from the snapshot |
| 4 | B and Y come back | The same |

After step 4, A, B and Y hold the same in both runs, and X holds only a random nonce. So they do the same in both. If they decide in the first, they lose the payment in the second, which is within the budget: one machine is resumed, most witnesses keep their disks, and C has a true copy.

The proof assumes that:

1. a machine cannot tell that it was resumed, and no operator vouches;
2. a wait is better than a loss;
3. most witnesses have kept their disks;
4. no quorum without X has been heard since X lost its disk. Any such quorum has a member that would show the payment.

`TestABlankWitnessBesideASilentOneIsWaitedFor` plays both runs. 71c58930's rule fails both. With the planted bug `blank-beside-a-silent-one`, the shard goes on in the first and loses the payment in the second.

**The excuse was wider than the proof.** It took the witness's own word that it was blank, and ignored the fourth assumption. So a leader that never filled a witness while another was down passed, though its shard then stopped at the next failure.
The excuse now ends, for that record, once a quorum without blank witnesses has been sound for 5 s with a leader in the witness's reach. `TestAWitnessThatCouldHaveBeenFilledCountsBesideASilentOne` has no check of its own after its faults. With the planted bug `blank-left-blank` it passed before, and fails now.

**What is still excused and not proved.**

- Those 5 s. Filling a record takes a read, an entry and a mark, and the promise gives no shorter time for a round of the log.
- Most witnesses blank and another silent. The shard waits there too, but the second run then breaks the third assumption, so it is one lost disk beyond the budget. To go on would turn the wait above into a loss as soon as Y lost its disk. The wait was kept, and is part of this open bug.
- The time after a vouch. `TestABlankWitnessStandsInForNoOther` checks that the witness counts then.

**What is proved and not excused.** A witness that runs but is cut off is not taken for silent, as at 71c58930. A seed that kept one so for 5 s, beside a blank one and a missing replica, would fail though the shard must wait.

With the narrower excuse, none failed of 327 seeds that forget, from 500000777000000, or of 46 ordinary ones with their twins, from 777000000. In those 46 the excuse was counted, and it never ended.
