# After a stall, a fresh id was as old as the stall, and its sale expired

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Tills stalled for 30 s with a batch on its way, in a cluster whose id window was 20 s. Each then took `FreshID` or `freshId`, and its sale aborted as `expired`.

**Cause.** Both clients took a batch's time for that of the moment at which they read it.

**Fix.** A time that is over half a second behind the client's own count, by its monotonic clock or its wall clock, is neither taken nor fresh. So `FreshID` pings until a current one comes. A cluster's clock that really is lower is believed on a stream that has just been dialled, or once two readings half a second apart agree.

**Test.** `TestATimeThatLayUnreadWhileTheMachineWasSuspendedIsNotFresh`, and clientcore/testdata/guesses.times for both clients.

**Cost.** After its wall clock is set forward, a client's next `FreshID` takes up to about a second.
