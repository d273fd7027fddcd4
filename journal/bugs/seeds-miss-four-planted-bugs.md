# The seeds missed four planted bugs

**Kind:** a gap in the simulator. **State:** fixed. **Found by:** `.ci/run deep`.

**How it showed.** Searches of 20 to 45 minutes of processor time caught none of the four, and two named no test.

| Planted bug | Cause | Fix |
|---|---|---|
| `look-up-ignores-the-owner` | Every index has the owner in its key, so the check matters only for postings of version 1, and no seed made any | Seeds from 1.5 × 10^15 begin on the first release |
| `silent-in-a-pause` | A waiter that asks each second has a call waiting when the outage ends, and is heard before the next sweep | In seeds from 1.25 × 10^15 waiters ask every 3 s, through a pause or a stall |
| `beaten-fork-kept` | A replica also drops its side when another has committed the other. The witnesses' floors decide only if nobody knows that, as after a blackout | Seeds from 6.25 × 10^14 fork just before one |
| `endless-handover` | The leader had gained a second check that its successor is willing, which the patch left in. So it never handed over to a replica that refuses | The patch removes that check too, and ordinary seeds catch it |

The old patch of the last is kept as `handover-without-rest`. It needs a successor that says it will take over and never does. Its test catches it, and no seed is known to.

**A wrong guess.** That `silent-in-a-pause` only needed a seed with a long stall and a leader that cannot be replaced. Of 52 seeds with one replica, six had a pause or a stall, and all passed.

**Test.** `TestALookUpAmongUnindexedPostingsGivesOnlyTheCallers`, `TestADrainedLeaderStaysUntilAnotherIsWilling`, `TestHandoversThatFailCostLittle`, and `planted/check`.

**Cost.** None. No other seed draws anything new. CI does not run the three ranges: `.ci/run deep` does, with their bugs planted.
