# One disk from an earlier restore took its shard over

**Kind:** lost data, wrong answer. **State:** fixed. **Found by:** a tester of restoring.

**How it showed.** A cluster was restored, ran, and was restored again. One server then came back on its disk from in between. It led, and three confirmed payments were gone, or the two others panicked.
[Starting terms from the clock](abandoned-disk-returns.md) stopped that script. It left an earlier restore whose clock was ahead or that had accepted a loss, and a shard that was formatted again.
And until it found out, such a disk answered statements and feeds from its own rows and segments.

**Cause.** Both lives have one cluster id, and both logs start at the same position. Nothing on a disk said which it was of.

**The first release's fix.** At their first rejoin the replicas name the life, after the latest of their formats, and keep the name with the log. Raft messages of another life are dropped, and a disk of another counts as lost, whatever its term.
It sets itself aside if a running majority differs from it, which needs no clock. After a blackout the majority must also be of the later life. Otherwise the shard refuses, and says which disks go together.
A replica passes reads of history on until it has caught up. Segments are named by their hashes, so those that such a disk leaves are never read, and go when their numbers are archived.
Terms now start from the clock's milliseconds, which overtake the leap of an accepted loss in 18 minutes, not twelve days.

**What we thought could not be fixed.** Two disks of three come back from a life whose clock was ahead. The three are then in the very state of a blackout with one such disk and true clocks, after which they must go on.

**What else it left.** An accepted loss begins no life, since every survivor would have to change at once. So the histories of two losses that are accepted from the same older disk are still ordered by their terms, and so by the clock.

**Tried and dropped.** On paper: letting any majority decide, by which two returning disks win with true clocks. And refusing after every blackout, which needs an operator for one old disk.
In the simulator: random bits in the name, with which no seed replayed.

**Cost.** Ten bytes in each Raft message and each record of the log, and twenty in an answer to a rejoin. A replica that is catching up serves no statements.

**The full fix.** [No clock names or orders a life now](../lives.md). After a blackout a majority's life wins only if it was activated in a later generation, so two disks of an earlier restore make the shard refuse.
"Cannot be fixed" was wrong: it assumed that only clocks can order lives. A loss can no longer be accepted.

**Test.** `TestTwoDisksOfAnEarlierLifeDoNotOutvoteTheThird`.
