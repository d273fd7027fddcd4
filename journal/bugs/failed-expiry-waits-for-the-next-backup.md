# A failed expiry was not tried again before the next backup

**Kind:** stall. **State:** fixed. **Found by:** a tester of the operator's tools, from reading.

**How it showed.** The place refused one removal. The old backups stayed, and so did the health problem, for all of `backups.every`.

**Cause.** Only a new backup, or a failure to write, began an expiry.

**Fix.** A leader whose last expiry failed tries again after each survey that finds the place in order. One that was slow rests for up to five minutes first.

**Test.** `TestAFailedExpiryIsTriedAgainBeforeTheNextBackup`.

**Cost.** While a damaged backup stands in the way, it is read again at each try. A new leader still waits for the next backup, and reports no problem meanwhile.
