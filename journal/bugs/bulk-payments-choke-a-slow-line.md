# On a slow uplink, a payroll took its own upload for the servers' silence

**Kind:** hang. **State:** fixed. **Found by:** a tester of slow lines.

**How it showed.** At 128 kbit/s, a payroll of 3,000 lines gave up after 20 s, twice, though the line had carried more than it needed.

**Cause.** A door said nothing until a whole batch had come, and the ping waited behind that. So the client moved, and sent it all again. It also repeated any attempt that had waited 4 s for its turn on the line.

**Fix.** While a batch is coming in, the door says so every 50 ms, and gives its age as `behind_ms`. Both clients count an attempt's 4 s from when those before it were answered.

**Test.** `TestACallerIsToldThatItsBatchIsStillComingIn`, and the last script in clientcore/testdata/slowness.txt.

**Tried and dropped.** The same patience on a stream with no window. In the simulation, impolite clients then took too long to recover from a storm.

**Cost.** None measured.
