# Deleting a leased lock was answered as done

**Kind:** wrong answer (P98). **State:** fixed. **Found by:** a tester of the core.

**How it showed.** With no fault. A member deleted a lock that was leased while it deleted other names too. In 28 of 50 calls it heard of success, and not `busy`. The lease went on.

**Cause.** Undeclared names share their owner's version, so another deletion made this one look like a repeat with nothing left to delete. That was decided before the leases were looked at.

**Fix.** A name that is leased does not count as gone. The call meets a version conflict, and the client reads again and is told `busy`.

**Test.** The story `deleted-pools` in `internal/shard`.

**Cost.** The rules changed. A repeat of a deletion, whose name has been leased again since, now meets a conflict, as it does if a value has been written.
