# A repeated `Acquire` was told its place, and dropped a second later

**Kind:** broken promise (P14, P96). **State:** fixed. **Found by:** a tester who ran `drill dead-waiters` on a busy host.

**How it showed.** Syncs took 400 ms. Sixty waiters lost their connections before they had an answer, and repeated their `Acquire` about 6 s later. From 9 to 12 were told a position, asked on at once, and got `not_waiting`.

**Cause.** An `Await` showed that its waiter was alive as it arrived, but a repeated `Acquire` only once it was applied. While its entry was in flight, the leader found the waiter silent, and put its drop in a later entry.
A repeat that was shed showed no life at all.

**Fix.** A repeat counts as it arrives, if its waiter is in the queue or has been set aside in a cut. A lease that is yet to be accepted is left as it was: the repeat's entry makes it firm, and a repeat that is refused must not keep it.

**Test.** `TestARepeatedAcquireKeepsThePlaceThatItIsTold` and `TestARepeatedAcquireThatIsShedShowsLife`.

**Cost.** Two look-ups for each `Acquire`.
