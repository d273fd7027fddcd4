# The rule for paying a restored period was wrong after a second restore

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A cluster was restored from a backup of period 2, and later from one of the first life's period 4. Only period 4 was then marked. Members who followed the page kept the corrections
that they had paid for the second life's periods 2 and 3, so their totals never matched their postings. Each period's own figures were right.

**Cause.** The rule counted from the first marked period. But a cluster cannot know that a lost one changed earlier periods. And `settle --csv` left the mark out.

**Fix.** The page and the command give a rule that needs no such knowledge: at a marked period, add up all periods, and take away all that was ever paid. The CSV has the mark as a last column.

**Test.** `TestARestoredPeriodIsMarkedInItsCSV`. The rule itself is advice, which no test runs.

**Cost.** One more column.
