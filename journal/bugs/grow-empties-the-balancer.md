# A server that was lost as a grow began shut every door behind the balancer

**Kind:** hang (P117, P146). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** One site was lost after `grow` had listed the new shards. Every other server failed `/readyz`, so haproxy had no door, though every account's shard was running.

**Cause.** One replica that was out of service made its server unready, even that of an unborn shard. And the balancer asked about a server's replicas, where it needed to know about its door.

**Fix.** `/readyz` leaves unborn shards out. Balancers have `/doorz`, which asks only whether the door takes callers and hears a leader, so one dead shard shuts no door either.

**Test.** `TestShardsThatCannotServeCloseNoDoor`.

**Cost.** None. A balancer that still asks `/readyz` works, but drops a door whose own replica has no leader.
