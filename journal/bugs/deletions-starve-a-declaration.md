# A member's deletions starved its distant terminals' declarations

**Kind:** hang. **State:** fixed. **Found by:** a tester of leases.

**How it showed.** One gateway deleted 25 locks a second. Another, 80 ms away, met a version conflict in every try to declare a new one.

**Cause.** All of a member's undeclared names had one version, which each deletion raised.

**Fix.** From version 3 the names are in 256 groups, by their hash. Each group's version begins as the member's was.

**Test.** The story `busy-deletions`.

**Tried and dropped.** On paper: accepting any version since the group's last deletion. Two declarations of one name could then both pass for the first.

**Cost.** Up to 256 small rows for each member on a shard.
