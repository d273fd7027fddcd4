# A busy client's other calls never leave a door that was cut off from their shard

**Kind:** broken promise (a minority's fault stops nothing for long). **State:** open. **Found by:** a tester of the fix for [busy-waiter-stays-at-a-cut-off-door](busy-waiter-stays-at-a-cut-off-door.md).

**How it showed.** By reading, and then in a script. A door refuses an `Acquire`, a `Release`, a `Vote` or a `Pay`, since it reaches no leader of that shard, and answers other calls. The client asks there for as long as the cut lasts.

**Cause.** That fix covered only `Await` and `Renew`.

**Fix.** None. The one that was tried made things worse, and was undone.

**Test.** `TestABusyClientLeavesADoorThatIsCutOffFromACallsShard` in `internal/clientcore` is expected to fail.

**Tried and dropped.** Letting any call that a door had refused so for 3.5 s move the client, at ever longer intervals. If it was the shard that was cut off, and not the door, that took clients to
the shard's own doors, and away from all the others: [detour-leaves-the-sound-shards](detour-leaves-the-sound-shards.md).
On paper: the waiters' rule for every call. Each gateway would reconnect every few seconds for as long as a shard is down. Counting calls that timed out at the door: overload causes those, and handshakes add to it.
Not tried: a second stream beside the first, for the refused call alone.

**Cost.** None.
