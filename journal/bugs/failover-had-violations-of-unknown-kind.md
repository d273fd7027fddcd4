# A run of `drill failover` had 233 violations of unknown kind

**Kind:** wrong answer, suspected. **State:** open, as a suspect. **Found by:** a timed run at `1a5e799a`, with 48 servers on one busy host.

**How it showed.** The run had 235 violations, and its own load ran 931 ms late. Only the first two lines of its report were saved, and both were late answers. Its history was in a temporary folder, and was removed.

**Tried.** A tester of the core ran the drill twelve times at `3733f8fe`, with nine servers, on cores that were withheld in bursts. The load ran late in each. They had 27, 26, 6, 1, 166, 0, 67, 180, 3,121, 0, 67 and 1 violations.
All 3,662 were `termination/answered`, which is an answer that took over 2 s. Two more runs, with 65% withheld, timed out as they read the final state, and their histories had no violation.
So the 233 were probably late answers too. That is not shown, and the drill was not repeated with 48 servers.

**Fix.** A bench or a drill now keeps a history that has violations, and says where. Its report already counted each rule.

**Test.** `TestATemporaryHistoryIsKeptOnlyIfItHasViolations`.
