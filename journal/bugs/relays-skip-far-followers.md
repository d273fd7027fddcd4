# With share_packets, one cut-off leader stalled its links for up to 11 s

**Kind:** broken promise (Termination). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Seed 7000000800006 failed with `progress`. One leader was cut off from the other shards, and two shards with majorities exchanged nothing for 6.5 s.

**Cause.** Only a server with a proved direct path may be a relay. The cut-off leader's followers went on sending through it, so the far leader never heard them directly, and tried only its own followers, which could not help.

**Fix.** Each header says which servers its sender reaches directly. A shared route is used only while both its halves work, so those followers now send directly, which proves their paths.
For a broken path, relays that say that they reach the far end are the only ones tried, if there are any.

**Test.** `TestALeaderCutOffFromOtherShardsIsReachedThroughItsFollowers`, whose 24 runs now wait 0.6 to 1.0 s; `TestLeadersThatAreCutOffAreReachedThroughTheirFollowers`; the seed, in `TestSeedsThatOnceFailed`.

**Cost.** The header of a packet between servers changes: it has a bit for each server, which is 7 more bytes with 48.
