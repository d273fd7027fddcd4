# After a takeover that root ran, the servers could not back up, or read their mark

**Kind:** lost data: two clusters serve. **State:** fixed. **Found by:** a tester of the fixes to backups.

**How it showed.** Root's activation made the register's folder in a mirror, and kept it. The new servers shipped nothing. When root later replaced them, they could not read the mark, and confirmed a payment.

**Cause.** [The earlier fix](roots-mark-stops-no-old-server.md) gave each object to the owner of that folder, and looked only after it had made it.

**Fix.** The owner is chosen before any folder is made. If the register is root's, it is the owner of the place.

**Test.** `TestRootDoesNotKeepTheServersFolderThatItMakes`.

**Cost.** None. A place that is root's, and that the servers write by their group, still needs a server to write first.
