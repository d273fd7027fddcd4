# Many terminals with four doors each stalled a leader

**Kind:** availability. **State:** fixed. **Found by:** a tester of the fix for [fourth-listener-deafens-the-first](fourth-listener-deafens-the-first.md), by reading.

**How it showed.** In a benchmark. With 250,000 terminals that listened at four doors each, one door's fresh report took the leader 264 to 533 ms, in three runs on a shared machine.

**Cause.** It put each such terminal's places in order, to see whether it needed inviting again, before it asked whether it had any invitation.

**Fix.** It asks that first. The same report took 4 to 7 ms.

**Test.** `TestADoorsReportSpendsNothingOnTerminalsThatHaveNoInvitation`, and `BenchmarkAReportAmongTerminalsWithFourDoors` for the figures.

**Tried and dropped.** Nothing.

**Cost.** None. A terminal that has both four doors and an open invitation costs what it did.
