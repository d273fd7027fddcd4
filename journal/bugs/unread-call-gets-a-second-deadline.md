# A call that had lain unread for 1.5 s was given 1.5 s more

**Kind:** other promise (late answers). **State:** fixed. **Found by:** a reader of the code.

**How it showed.** A call that had waited 1.5 to 1.7 s at its door could have been answered within 2 s, and took over 3 s if its leader was silent.

**Cause.** The router gives a call that is late anyway the usual time, or a door that is far behind would serve nothing. It drew that line 200 ms too early.

**Fix.** Only a call whose deadline has passed before it is read gets the usual time. That a door can be so far behind is [a known issue](late-answers-after-a-blackout.md).

**Test.** `TestTheTimeThatACallWaitedAtItsDoorCounts`.

**Cost.** None measured.
