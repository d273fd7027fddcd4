# A restore dropped the key of a pending `authority request`

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The next authority was requested, and the cluster was restored before the company had answered. The new folder did not have the key, so that answer was of no use.

**Cause.** The new folder was written from the loaded authority, which does not include that key.

**Fix.** A restore that keeps the authority, by `--replaces` or `--authority`, copies the key too. With `--new-authority` it does not, since it may have been stolen with the rest.

**Test.** `TestARestoreKeepsTheKeyOfAPendingRequestWithItsAuthority`.

**Cost.** None.
