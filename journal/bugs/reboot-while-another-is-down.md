# Of three replicas, one that reboots while another is down waits

**Kind:** hang, broken promise. **State:** partly fixed; the rest is [majority-needs-its-witnesses](majority-needs-its-witnesses.md). **Found by:** its designers, who listed it as a limit.

**How it showed.** A is down. B reboots, on its true disk. B and C are a majority, and decide nothing until A is back or an operator vouches for B.

The same holds if A is lost after B has rejoined, while neither B nor C has the entry that B waits for. The simulator does not count those two as a majority.
`vouch` is refused there, since it says nothing of that entry: see [vouch-forgets](vouch-forgets.md). A must be started, on an empty folder if its disk is gone for good.

**Cause.** Two promises meet: a minority may come back on an old disk, and a majority makes progress. Take two runs. In one, A dies and B reboots. In the other, A and B first commit a payment that C does not hear of;
then A is cut off, and B reboots on a copy of its disk from before. Only one disk has failed there, so the payment must survive. B's disk, C's disk and C's memory are the same in both runs, and so is all that they can
tell each other. Whatever lets them go on in the first loses the payment in the second.

**The first release's fix.** None. It would take evidence that outlasts a reboot and cannot be copied back, such as a hardware counter. `tollgate vouch` is an operator giving that evidence.

**Tried and dropped.** Going on only in the best case, when the one peer that answers has not restarted and has the very same term, vote and log. The model loses an entry: `ASK_ONE_THAT_AGREES`.

**The full fix.** [The witnesses are the evidence](../rejoining.md) that outlasts a reboot. In the second run their floor is beyond both logs, and in the first it is not. The same rule lowers a recovery point that only the dead replica reaches:
`TestAShardGoesOnWhenItsLeaderDiesJustAfterAnotherHasRejoined`. The wait remains with no witnesses, and when one site is down and another has rebooted.

**Test.** `TestAShardGoesOnWhenOneRebootsWhileAnotherIsDown`.
