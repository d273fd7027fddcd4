# Two sound replicas of three stop without their witnesses

**Kind:** hang (P7, P117). **State:** open. **Found by:** the outside check.

**How it showed.** One replica was paused while its shard was cut off from the other, which has its witnesses. The other two elected nobody, and 23 payments were decided up to 10 s late. A shard also waits if [one site is down and another has rebooted](reboot-while-another-is-down.md).

**Cause.** Every quorum is a majority and one more, so that [one resumed machine](machine-restored-with-its-memory.md) loses nothing.

**Fix.** None is possible while that holds. Let A and B confirm a payment while C is away. Resume B from before it, and let it meet only C. The two then hold exactly what they would if all others had been cut off at the snapshot. If they go on in that run, they lose the payment in this one. This assumes that a machine cannot tell that it was resumed, and that a wait is better than a loss.
Each other wait of [the rule](../hidden-quorums.md#what-it-costs) has such a twin: the hidden quorum confirmed a payment, and its suspects then went back. A witness on a machine of its own shares no site's fate, and so makes these waits rarer.

**Test.** `TestAMajorityGoesOnWithoutItsWitnesses`, which is expected to fail.

**Cost.** None.

**A second attempt on the proof,** on paper. It holds for faults that come together. It does not cover witnesses that were lost first, while all the replicas ran: those could have named new ones by themselves, where today an operator moves them.
