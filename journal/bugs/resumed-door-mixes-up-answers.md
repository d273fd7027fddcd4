# A resumed door gives one caller the answer to another's call

**Kind:** wrong answer. **State:** fixed. **Found by:** the simulator, in the first 200 seeds that resumed a machine with its memory.

**How it showed.** A terminal proposed a payment, and was answered with another terminal's lease. It could as well have been told "committed".

**Cause.** A door numbered its calls from a random start, and matched replies by that number alone. A snapshot of its memory has the counter.
After the resumption it gave the same numbers to new calls, while leaders still held the forgotten ones, and answered them.

**Fix.** A call's tag also has the monotonic clock's nanoseconds at its arrival, and a reply must match all of it. A forgotten call and a new one
are confused only if they have the same number and arrived in the same nanosecond after the snapshot. Random numbers would not do, since the snapshot has their generator.

**Test.** `TestAResumedDoorGivesNobodyTheAnswerToACallThatItHasForgotten`.

**Cost.** One more byte in each call and each reply between servers. The door had read the clock already.
