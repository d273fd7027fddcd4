# New keys for backups asked for a restart, and dropping them did not wait for one

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester of the backups, by reading.

**How it showed.** After new `backups.recipients` were published, the logs were encrypted to them at once. Yet `publish` asked for a restart, and `status` called every server unhealthy until it had had one. If the keys were then dropped, a server went back to those that it had started with: none, or retired ones.

**Cause.** [The fix that made keys count at once](returning-server-ships-in-the-clear.md) left them among the settings that wait, and remembered only the first keys.

**Fix.** `recipients` wait for a restart only if the file has none. Until then a server keeps the last keys that it heard of.

**Test.** `TestOnlyDroppingAllRecipientsWaitsForARestart` and `TestTheLastKeysStayInForceWhenAllAreDropped`.

**Cost.** None.
