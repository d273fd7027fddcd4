# Gaps between runs of accounts make payments stall their shards for half a minute

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P105, P264, P117.
**Takes:** plain use, with no fault: 2.5 million accounts in runs with small gaps, on two shards, and four gateways that pay many of them within their windows.

**How it showed.** Expected: what happens without gaps: 32,000 payments a second, and a bystander waits 0.3 s.
Got: 130 a second, over 4,000 clean payments abort, and a bystander's payment takes 36 s. With one gateway and two legs, the rate fell to under a third.

**Cause.** each credit to an unknown account sends its shard a look-up (internal/node/leader/known.go:72). `hasBlock` (:115) then checks up to 4,096 accounts, and caches only a yes (:131). So in a block with a gap, or a second currency, every look-up scans again. The leader does that as each arrives (leader.go:280), outside the queue, and charges nobody. Only 500,000 single accounts are remembered.

**A fix to try:** cache the no too, until an account of that block is opened. Drop look-ups when behind, since they are optional.

**Test.** [Its script](../../internal/lab/bugs/testdata/gaps-between-accounts-stall-a-shard/run) is expected to fail. Its finder saw it in 3 of 3. The control, with no gaps, passed 2 of 2.
