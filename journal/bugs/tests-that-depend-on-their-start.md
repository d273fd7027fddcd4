# Two tests depended on how they were started

**Kind:** faulty tests. **State:** fixed. **Found by:** a tester of the tests.

**How it showed.** `TestAJobWithAGroupOfItsOwnSharesTheTerminalWithItsCaller` failed each time that a script started it with `&`: the caller's trap never ran.
The script feed-never-ends-on-a-slow-line failed when `unshare` was made to start half a second late.

**Cause.** After `&` a program ignores SIGINT, the test's shells inherited that, and a shell cannot trap a signal that was ignored when it began. `.ci/run` catches the signal, so its jobs were spared.
We first suspected that the supervisor had missed the signal. But the same programs passed once it had its default action.

The script slept for 0.2 s, and then took the shop's network for made.

**Fix.** The command's tests give their children the default action for SIGINT, as they did for SIGHUP. The script waits for the network.

**Test.** Those two, started in the same ways. Neither demands less.

**Cost.** None.
