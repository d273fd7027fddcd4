# In a cut, clients took over 10 s to find the one door that reached their shard

**Kind:** hang. **State:** fixed. **Found by:** a seeded test of random cuts.

**How it showed.** 24 of its first 144 seeds failed payments, or left them waiting.

**Cause.** There were four.

1. A client paused for 3 to 9 s after its first try, though its door had named others that it had not tried. Nor did new names end the pause, or make it ask its standby again.
2. Through a balancer it slowed down after ten tries. If one door in four would do, that left one client in eighteen.
3. A door that heard a shard's followers only through a relay took itself to be as well placed as any, and named no other door.
4. By reasoning: our HAProxy file chose the door with the fewest connections. The door that reaches the shard gains connections, so it would soon not be chosen.

**Fix.** Both clients try each named door before they slow down, and a balancer thirty times. New names begin a new search. A door goes by who hears it directly. The HAProxy file takes doors in turn.

**Test.** `TestInRandomCutsTillsPayAndIdleVotersVoteWithinTenSeconds`, which passed 720 seeds, and `reach.txt`, which both clients run. The fourth cause has no test.

**Tried and dropped.** The test at first also cut an idle voter's own path, which it [takes up to 13 s to notice](../idle-clients.md#what-it-leaves), and had a balancer that kept doors with no leader, with which 2 seeds of 360 still failed. It now closes terminals' paths from the start, and its balancer checks health, as [the manual](../../docs/balancer.md) has it.

**Cost.** While a shard and some door are both down, a listener behind a balancer makes thirty handshakes in vain, and not ten. Doors still ration such searches.
