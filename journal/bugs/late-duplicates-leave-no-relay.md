# Late duplicates made sound paths count as lagging, so none would relay

**Kind:** hang. **State:** fixed. **Found by:** the simulator.

**How it showed.** In seed 8000944420801386 at `bc7ce1b9`, two leaders that were cut apart committed nothing for 5 s.

**Cause.** Any old packet that came directly was taken to show that a relay had overtaken the direct path.

**Fix.** A packet that the direct path has itself already passed says nothing of its lag.

**Test.** `TestLateDuplicatesDoNotMakeASoundPathLag`. The old seed was not replayed.

**Cost.** None.
