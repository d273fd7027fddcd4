# After a split, `tollgate acts` failed

**How it showed.** A tester ran the operators' commands on a cluster that had grown. `acts` exited with 1, said that each child was left out, and asked whether the cluster had been restored. It showed none of the members' changes on those shards.

**Cause.** A child numbers its acts on from its parent's, and lists only its own. The command counted what it had read, and expected to reach the last number.

**Fix.** It goes by the acts' numbers.

**Test.** `TestGrowthOutlivesAServerThatIsLostBeforeItsChildIsFounded`, in `cmd/tollgate`.
