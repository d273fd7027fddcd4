# A full door closed first the connections that kept leases

**Kind:** other promise. **State:** fixed. **Found by:** a tester of [the fix that caused it](one-member-takes-a-doors-files.md), before any release.

**How it showed.** One terminal ran nine jobs under `lock`. When idle tills filled its door, four jobs lost their leases, and three waiters their places.

**Cause.** The caller with most connections lost first, whatever they were for.

**Fix.** A connection that keeps a place or a lease goes only if its member has most, and has no other kind.

**Test.** `TestAFullDoorSparesConnectionsThatKeepALeaseOrAPlace`.

**Cost.** None.
