# Servers with no note of their place took a bare mount point

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** On one host, the share was not mounted at the first start after a restore or an upgrade. Backups went to the host's disk, and the true share was then refused.

**Cause.** [The first fix](unmounted-share-swallows-the-backups.md) took any folder until it had noted one.

**Fix.** `tollgate restore` notes the place if that has an earlier cluster's backups. A server with no note at all, whose shard has been backed up, takes only a folder that has backups of its cluster or of an earlier one. No folder is noted until it has some.

**Test.** `TestServersThatHaveYetToUseThePlaceTakeNoBareMountPoint`.

**Cost.** On one host, a change of address at the very upgrade needs the file `NEW`.
