# The drill `impatient` blamed doors for its own lateness

**Kind:** test. **State:** fixed. **Found by:** a full run on a busy machine, which had 366 violations whose record was lost.

**How it showed.** Four small runs, each on one core with 700 to 1,300 payments a second, had 2,322, 739, 291 and 1,087 violations. All were answers that took over 2 s, and nearly all were the busy terminals'. The third run passed for valid.

**Cause.** The doors of those runs logged each batch that lay unread for 500 ms, each pause of 100 ms in their reading, and each answer given over 1.9 s after its call came. There was none.
The busy terminals are in the drill's own process, where thousands of goroutines give up and call again every 100 ms, so their answers were read late: in three more runs, a call of 100 ms returned up to 1.3, 1.4 and 1.9 s late. Only the load's processes were checked for running late.
That the first 366 had the same cause is likely, and cannot be shown.

**Fix.** The drill reports `busy_lag_max_ms`, and a timed run is invalid if that is over the load's own limit. The violations are still counted.

**Test.** `TestOnlyATimedRunFailsForBeingSlow`.
