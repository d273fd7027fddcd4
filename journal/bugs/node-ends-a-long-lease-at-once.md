# Node gave up a lease of over 24.8 days at once

**Kind:** wrong answer. **State:** fixed. **Found by:** a review of the code, and then a tester of the clients.

**How it showed.** Under `max_lease: 720h`, the signal of a lease of 30 days aborted within a second.

**Cause.** Node takes a timer's delay of 2^31 ms or more for 1 ms. The same went for a voter's and a preview's signals under a long vote timeout.

**Fix.** Every timer whose time a server or the caller chooses is a `Timer`, which waits in several steps. Go's timers have no such limit.

**Test.** "a lease of 40 days is held, until it runs out" and "a voter that has 40 days to think is not told to stop", in `sdk/node/test/leases.test.ts`.

**Cost.** One small object for each timer.
