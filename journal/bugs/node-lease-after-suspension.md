# Node overstated a lease if its machine was suspended during the wait

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

Lead L7.

**How it showed.** By reading, and then in a test that moves the wall clock between a request and its grant. The lease's signal stayed open for its whole time, though that had passed.

**Cause.** The wall-clock expiry was counted from the answer's arrival, with what the monotonic clock said was left. That clock stands still in a suspension.

**Fix.** Each attempt notes the wall clock when it is sent, and both expiries count from the sending, as in Go.

**Test.** "a lease counts the time for which its machine was suspended before the grant was read", in `sdk/node/test/offline.test.ts`.

**Cost.** None.
