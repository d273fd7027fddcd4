# A waiter was granted more than `max_lease`

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of leases.

**How it showed.** A standby queued for 10 minutes, and the limit was lowered to 10 s. It was granted, was killed, and kept the lock for 10 minutes.

**Cause.** The length was capped only when the waiter joined the queue.

**Fix.** From version 3 it is capped again at the grant and at the acceptance, though never below what has been promised.

**Test.** The story `lowered-leases`.

**Cost.** A rule of version 3.
