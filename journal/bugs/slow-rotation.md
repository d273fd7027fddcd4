# A rotation of the authority once took over 90 s

**Kind:** hang. **State:** refuted, by reading. Lead L35. **Found by:** the outside check, once, around a client that was cut off.

**Cause.** It was not reproduced, so this is the likely one. A client that gives up a connection while it is cut off cannot tell the door. The door learns of it from its kernel's probes, which begin after two minutes
and end after three (`door/keepalive.go`). Until then `keys --until terminals` counts that terminal as connected with an old certificate, and waits.

**Why it is no bug.** The wait is bounded, it errs towards waiting, and no page promises a time for that step. [deployment.md](../../docs/security.md#rotating-the-authority) now gives the three minutes.
