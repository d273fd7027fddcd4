# A leader that shipped to another store, with the same bucket's name, was not named

**Kind:** wrong answer, and lost data in a disaster. **State:** fixed. **Found by:** a tester of the fixes to backups.

**How it showed.** Only `endpoint=` changed, and one bundle was missed. That server led the only shard. `status` showed no problem, and `recover` found no point in the new store.

**Cause.** [The checksum of a server's settings](two-places-pass-for-one.md) left out the address's whole query. We had guessed that sites might reach one store by different endpoints.

**Fix.** It has the endpoint.

**Test.** `TestDigestsDifferOnlyWhereTheBackupsDo`.

**Cost.** Servers that reach one store by different endpoints are reported too.
