# After a short pause of its door, a client that hears only pushes and "pending" is held back for 10 s

**Kind:** availability. **State:** fixed. **Found by:** a developer, as what [ceiling-outlasts-a-short-pause](ceiling-outlasts-a-short-pause.md) left.

**How it showed.** In a script. A door answers one ping 500 ms late. Then it pushes an invitation every 100 ms, and answers each payment "pending" after a second. Three seconds later the client still sends one payment at a time, in a window of eight.

**Cause.** The late ping set the ceiling on new work. A prompt ping drops it, and a lasting answer raises it, but this stream is never quiet enough for the one and has none of the other.

**Fix.** The ceiling is gone. [The door narrows the window itself](../hints.md) while it is behind, and any batch opens it again, a push too. One pause does not count as being behind.

**Test.** `TestACeilingGoesThoughOnlyPushesAndPendingAreHeard` in `internal/clientcore`, and `TestAPauseIsNoLag`.

**Tried and dropped.** Counting "pending" is how it was, and [a burst on starved servers](late-answers-after-a-blackout.md) then failed more payments, since a slow door says that in time too.
On paper: a ping on a busy stream. Whatever is heard next counts as its answer, so that needs a ping that is answered by name, in the protocol and in both clients.

**Cost.** None.
