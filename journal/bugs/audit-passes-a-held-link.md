# An audit passed while a link waited for a lost account

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [backup-at-a-held-link-replaces-the-sound-one](backup-at-a-held-link-replaces-the-sound-one.md).

**How it showed.** After an accepted loss, `status` and `backup` said that a shard had lost an account to which another had committed a credit. `audit --full` said that all was well.

**Cause.** It counted any undelivered credit as on its way, and never asked whether it could arrive. Of a link it compared only the cursors, and it did not ask whether a shard knew of a loss.

**Fix.** It checks what a backup checks. Each shard lists the accounts that its open payments count on, and their shards look for every one, in its currency. The ends of each link compare checksums. A shard that knows of a loss which nobody has accepted is a difference.

**Test.** `TestAuditsAndBackupsSeeALostAccountThatAPaymentCountsOn`, `TestAnAuditSeesThatAShardKnowsOfALoss` and `TestAnAuditSeesThatALinksMessagesDiffer`.

**Tried and dropped.** On paper: listing only the oldest, as for holds. A payment that waits for its vote need never become the oldest.

**Cost.** Five new fields in `cut.proto`. A shard loads its accounts once more for each 32,768 that others count on. The time was not measured.
