# A void during a raise marked an unpaid order as paid

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A hold was voided while a raise was pending. Nothing was paid, but its order was a duplicate for 30 days.

**Cause.** The abort told the order's shard what the hold's draws had taken or claimed, and any amount meant paid.

**Fix.** From version 3 a hold's end [first aborts its undecided draws](void-lets-a-pending-raise-through.md), so nothing is claimed.

**Test.** The story `raises`.

**Cost.** A rule of version 3.
