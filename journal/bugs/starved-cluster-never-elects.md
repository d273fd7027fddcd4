# A cluster on far too few cores never elects a leader

**Kind:** availability. **State:** open. **Found by:** running CI's tests on starved cores.

**How it showed.** Under the race detector, three clusters of six servers on one core never had a leader. One alone started in 5 s.

**Likely cause.** A shard sends more without a leader than with one. [The runs](../steady-ci.md#a-cliff-at-the-start-of-a-starved-cluster) have the figures, and a mend that failed.

**Test.** None.
