# A shard that kept stalling never dropped a dead waiter

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** a tester of the fix for [paused-leader-drops-waiters](paused-leader-drops-waiters.md).

**How it showed.** A server was frozen for 1.7 s after every 5 s. Ten waiters that had asked only once were still queued after 53 s.

**Cause.** Each gap of over 1.5 s gave everyone a new grace period, and none ever ran out.

**Fix.** A waiter is also dropped once the leader has listened for it for three grace periods in all.

**Test.** `TestALeaderThatKeepsStallingStillDropsTheSilent` in `internal/node/leader`.

**Cost.** None. An election still starts the count again, since a new leader cannot know whom the last one heard.
