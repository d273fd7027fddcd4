# The longer side of a fork ended each of the other's trials

**Kind:** hang. **State:** fixed. **Found by:** the simulator, in a fresh seed.

**How it showed.** Five replicas had forked, after a leader was resumed. Two had the confirmed side, and two a longer one that lacked a witness's floor. With every server up, the shard elected nobody for over 2 s. It lost nothing.

**Cause.** A replica gives up its trial when a longer log begins one. The longer side could not win, but tried again every 60 ms, and at once whenever it met a shorter rival.

**Fix.** A log that is known to lack a floor tries only once in an election timeout.

| On 48 streams of the test's story | Time until there was a leader |
|---|---|
| Before | 0.1 to 1.5 s in 47, and over 5 s in one |
| Only no trial in answer to a shorter rival's | The same in the 16 that ran: its own timer was enough to crowd the other out |
| The fix | 0.1 to 0.7 s |

The median rose by 0.2 s, since the shorter side also lacks floors until it learns that they are void.

**Test.** `TestALongerLogThatLacksAFloorLetsTheShorterOneBeElected`.
