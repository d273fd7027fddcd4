# Which replica should lead

**Problem.** A slow follower costs little, and a slow leader slows every payment on its shard. There were two rules: hand over after three slow syncs, and hand over if the host steals over 15% of the processor time.
On 48 machines a leader went dark for a second, lost its place, and was handed it back for having little steal time. A site that lost packets kept all its leaders. Neither rule could see a network, and neither had a memory.

**Options.**

- **Steal time and slow syncs** (`e0d1f01`, and still there at `17bc1b8`). On 12 machines it had cut the worst 10 s from 41.0 to 35.8 ms, in one run each, while the host also eased off.
- **Each replica judges its two mates.** Judged by arithmetic. A round trip belongs to both ends, and two followers have no traffic to compare. A leader that loses packets finds both followers bad, and so stays.
- **How late a server's own timers fire.** That sees a leader's own load, so a busy shard would pass its leadership round and round.
- **The median round trip to every server that it talks to** (`a6628cb`). A leader talks mostly to doors, and a follower to leaders. So slow doors make each replica seem unfit once it leads, as a test shows.
- **The median round trip to its mates and the other shards' leaders, plus a sync.** Chosen. [Acknowledgements](second-paths.md) give the round trips for nothing. One bad peer does not move a median, and a server's own trouble moves all its paths.

**The choice.** Each packet carries its sender's two times. They rise within about 5 s and fall within 30. One server is fitter than another if twice its time and 5 ms is less. A leader hands over to a fitter replica, and in an election the fitter replica goes first.

On 12 machines, with 5% of one site's packets lost, its two leaders had left within 2 and 7 s.

**What it did not see,** until [stolen time was added](gathering.md). Steal of 30 to 55% raised the delay only from about 6 ms to between 5 and 11, so such leaders mostly stay. To learn what that loses, we moved eight leaders by hand in a run at full size, seven of them from machines with over 35% steal to machines with under 15%.
The leaders' p99 was 87 ms before, and 166 and 105 ms after. But all three replicas of the busiest shard were on bad hosts, so this shows no gain and does not rule one out.
A follower that loses 5% of its packets is not found unfit either, since its paths to other servers are busy and recover at once. Its terminals rely on [resending sooner](second-paths.md).

**It still moves leaders too often on busy hosts.** Five minutes at the peak had 25 handovers, both before and after replicas were measured against the same servers, and one shard's leadership went round twice.
A path can be late only while it carries messages, so a leader is probably blamed for stalls that an idle follower does not notice. The handovers did no harm that we could measure: the p99 was 114 ms in the three seconds before one, 103 in its own, and 98 after.

**Moving terminals by it lost** (in `24abe83`). A door told its standbys to take over from any door with a much longer round trip. On 48 busy machines, two doors shed 12,000 terminals and the p99 of the following seconds did not fall.
After a site was lost, the remaining doors passed some 30,000 terminals among themselves, and those seconds had the run's worst waits outside its faults, up to 899 ms. They are now [sent a few at a time](going-home.md#doors-that-say-where-to-go), to doors that have room.

**What we got wrong.** At first a lost site made innocent servers look unfit, because most of the leaders that they worked with were in it. Paths to a server that is known to be dark no longer count.
And a replica that had just won an election handed over at once, so the doors told two leaders everything. It now stays for a second.

## Own work, stalls, and busy hosts

**Problem.** On 48 busy hosts an idle cluster handed over 214 times in 24 minutes. In an overload, one server gave four shards away within 50 ms, as its round trips rose to 21 ms.
And nothing saw a process that is stopped for half of the time, unless the kernel called that stolen: few packets are on their way during a stall, so the smoothed round trip hides it.

Three later runs on 48 machines logged 56 handovers for fitness. In a sample of 50, the leader had 7 to 71% withheld, and its successor a delay of 7 to 29 ms, which is no sound host either. Several pairs passed a lead back and forth.
So a lead went to whichever host had just had a good five seconds. The options without figures were judged by reasoning.

| To | Option | Result |
|---|---|---|
| Stop the wandering | An idle shard never moves | It would then move just as its load begins |
| | Wait longer before each further move | Good spells last tens of seconds, so the wait must too, even for a real fault |
| | **Judge a successor by its reputation, and the leader by the present** | Chosen. A reputation rises in 20 s and falls in five minutes. A leader still leaves at once for a host that has been sound |
| Leave out own work | No move for fitness while the machine is too busy to lead | That is 40%, so a leader that loses packets at the peak would stay. And the memory of the burst would move it afterwards |
| | Subtract the poller's lag from each round trip | It misses what the machine's own packets do to its followers |
| | **While swamped, round trips and syncs count as zero** | Chosen. Swamped is a poller that works half of the time, or a process that takes 70% of its threads, over 200 ms |
| See stalls | How late timers fire | Rejected above: it sees own load |
| | **That, only while the process took under a quarter of its threads** | Chosen. The share of time that is lost so counts as withheld, for doors too |

`TestALeadDoesNotWanderAmongHostsThatAreAllBusy` has three simulated hosts that drift around 20% withheld. In ten minutes the lead moved 15 times without reputations, and never with them. This was not run on real hosts.

`tollgate drill slow-machines --full` froze five of 48 servers for half of the time, at 10,000 payments a second on 32 cores (`847ef91f`, one run). After 2.0 s none of them led, and there were two elections in all.
The p99 was 49.5 ms before, 73.8 over the whole 40 s, and 45.8 over the last 20. No payment failed. The old rules were not run, and the drill freezes at most one replica of any shard.

**The price.** A swamped leader that also loses packets stays until it is no longer swamped. A host that was bad takes minutes to be trusted with a lead for its fitness, though it can win an election.

## A handover cost too much

With 250,000 terminals, a second with a handover had a p99 of 245 to 267 ms. Every door tells a new leader who is there, and filing them all in a map stopped it for 190 ms, as it did after every election.
Now it searches the doors' sorted lists as they came, and files a few hundred between entries (`4de4952`): 79 to 89 ms, among seconds of 55 to 80. Later [the table moved to the machine](presence.md), and an election sends nothing.

A new leader also knows of no account, so it looks accounts up for each payment of its backlog, and each answer looked through a block of 4,096. After every server had restarted, that stopped leaders for up to a second, and four shards
held ten elections. The answer is now remembered (`6e4b6ed`), and they hold four. I had taken it for the handshakes, until a trace showed where the replica's time went.

## A batch interval that ignores distance

A busy leader's batch interval stretches with its rounds, which on VMs are mostly distance. I tried stretching it only with what a round takes beyond the best lately (`72330f3`, removed in `9b7ec6a`). On 12 VMs, one run each:

| | p50 / p99 ms | µs a commit |
|---|---|---|
| As it is, at 2 ms | 21.2 / 35.1 | 519 |
| Ignoring distance, at 2 ms | 21.7 / 36.0 | 545 |
| Ignoring distance, at 1 ms | 18.6 / 33.7 | 641 |

A quarter more processor time buys 1.4 ms of the p99. Distant sites need it, and [the beat](beat.md) now ignores distance.
