# An archived authorisation could never be read from a healthy bucket

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** The bucket took 100 ms a request. The status of an authorisation that had been open for about ten segments was `unavailable`, however often it was asked, and the servers blamed the archive.

**Cause.** Such a payment may be in any of nine segments. They were searched in turn, the whole search had one second, and each repeat began again.

**Fix.** A replica remembers the segments in which it has not found a payment, so a repeat goes on from where the last call ended. A search that has got further is not the archive's failure.

**Test.** `TestAnAuthorisationThatWasLongOpenCanBeReadFromTheArchive`. It takes 250 ms a request, since [checked reads](forged-archive-copy.md) need only one request for a segment as small as its own.

**Tried and dropped.** Searching the nine at once was considered. It would answer sooner, but most searches end in the first, and each would then cost the archive nine.

**Cost.** A few MB of memory. Such a status may still be `unavailable` a few times before it is answered, and clients repeat it by themselves. One segment's look-up must still fit in the second.
