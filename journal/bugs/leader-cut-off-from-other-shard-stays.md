# Holds never ended while leaders were cut off from each other's shards

**Kind:** hang (Termination). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Two leaders each lost their paths to the other shard, and kept their followers. 25 s after its deadline a payment still held money. With `share_packets`, one such leader was enough.

**Cause.** A relay was one hop, and had to reach both ends. With shared packets, followers [went on sending through their cut-off leader](relays-skip-far-followers.md).

**Fix.** A relay whose own path to the far end is broken passes the packet to a replica there that says it reaches it. The second relay must deliver directly, so nothing circles.

**Test.** `TestLeadersThatAreCutOffAreReachedThroughTheirFollowers`.

**Cost.** While the cut lasts, packets take three hops. We chose that over a handover, which would need a rule to tell a cut from a shard that is down.
