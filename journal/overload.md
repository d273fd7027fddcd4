# Overload

A shard that takes all it is offered builds a queue until every answer is a timeout. Then it is fully busy and commits nothing
that anyone still waits for. The aim: at three times capacity, keep 0.8 of the best rate, and let the heaviest senders pay.

## The design

Each door keeps a **window** for each shard: the most requests that it will have in flight there (`internal/door/shed.go`).

- A member may hold as much of a window as remains free. So the heaviest are shed first, with no list of members and no weights.
- A window narrows when answers show a standing queue of over 300 ms (100 at first), to the size that Little's law says would give that.
  An answer that may have waited for a voter can show that there is no queue, but not that there is one.
- A vote, renewal or release is exempt only with a **pass**, which the door grants when it delivers the invitation or the lease
  itself. Invented ids have none.
- Refusals are metered too. A caller that is being shed is written to less often, and a gateway is read less often, so that one read and write serve many.
- Good clients [hold back](#refusing-was-the-overload), and one that does not gets only the room that nobody else wants.

I rejected two things by reasoning, without measuring them. A fixed limit on requests in flight cannot be chosen, since capacity
depends on the machine and most requests in flight are waiting for voters. One limit for the whole door would let a dead shard
fill it.

## What went wrong, in simulation

`shed_test.go` puts doors before a shard that serves in order. Refusing is free there.

| Version | Failure |
|---|---|
| Halve the window when a round's answers are slow | At ten times capacity, goodput **0.11**. One cut was too little, after it every answer was a timeout, and I ignored those. It also shed 112 requests after an election. |
| Size by Little's law; leave a falling queue alone | 0.99 at ten times, and none shed after an election. But with a slow shard the smallest window, 16, was itself a queue: p99 547 ms. |
| Smallest window 8 | With 48 doors, chance filled it: 5% of light members' requests were shed beside a heavy one. |
| Four more places for members that hold none | 0.1% shed. Goodput 0.99 or more in all seven scenes, and p99 at most 307 ms. |

## What went wrong, on real processes

The simulation missed all of these. The figures are from a shared 32-core machine whose load average ran from 25 to 240, so a
server often had well under one core. They show direction, not size. Every run of `tollgate drill storm` made in this first round is listed.

| Change | Size | `goodput_ratio` |
|---|---|---|
| The first version | small | 0.21 |
| Invented votes get an eighth more room than proposals, not double: they had filled the whole window. Refusals are metered. Common messages skip the generated types. | small | 0.04, with two elections |
| A resting window is 1,024, not 65,536: the flood was all in before the first answer. Invented votes cost 100 refusals. | small | 0.53 |
| Widen only on a short mean delay; longer retry hints | small | 0.54; 0.23 with two elections, on the busiest machine; 0.60 |
| The same, with four generator processes, since one lagged by 1.7 s | small | 0.66 |
| The same | full | 0.50 |
| Read a shed caller less often the longer it must stay away; hints of up to 3 s | full | 0.14, with four elections; servers got about 0.4 of a core, and windows closed to 8 |
| A window keeps room for its recent best rate | small | 0.76, but of a low best, 6,800; recovery missed |

The last change corrects my worst guess, that delay always means a queue. A server that is short of CPU is slow however little it
is sent. In a simulation of that, useful answers rose from 120 a second to 1,030.

With no hostile gateway, polls or reconnections, one shard of one-thread servers committed at best 18,400 a second. Offered 54,000,
it committed 14,800 and 17,000 in two runs, which is 0.81 and 0.93. An earlier run on a busier machine gave 9,600 of 11,600.

The `no-majority` drill found the opposite fault. I had made every timeout count against the coordinator, so a dead shard narrowed
the healthy ones' windows to 8, and bystanders kept 0.86 of their pace. Now only a proposal that waits for no other shard can blame
one, and they kept 0.99.

## Refusing was the overload

With all of that, the full drill on a quiet machine gave 0.56, with an election. The doors were making over 200,000 refusals a second
to commit 19,000 payments. A lone terminal's refusal costs a read and a write however early it is made, so the cure is not to be asked.

**Clients hold back** (`internal/throttle`, which the Go client and the load generator share). A refusal names its shard. From then on,
new work for that shard takes credit, which any answer but that shard's refusal gives back. A new call earns a sixteenth, and so does a result.
The newest goes first, since the oldest would arrive as its caller gave up. The hostile gateway ignores all this.

I rejected three simpler rules by reasoning. One pause for the whole client lets a hot or dead shard stop its other payments. A budget for
retries alone still refuses two first attempts in three. A window that grows only with results, as TCP's does, is fair to each connection,
so 4,000 terminals would starve 50 gateways.

Most figures below are from the storm alone, cut short, at a fixed rate. One machine's speed wandered by a third from minute to minute, so
where I could I went by shares of the profile.

| Change | What it did |
|---|---|
| Clients hold back; a *defiant* caller, which has used half its allowance of refusals, gets half a window | 27,400 a second on the quiet machine, where the drill had given 18,000. Refusals fell to about 45,000 |
| A queue of 30 ms, not 100 | 22,200, with no reconnection. Dropped |
| The defiant get nothing for 0.5 s after anyone else is shed | Not enough: the small drill gave 0.64 and 0.57, and the rate rose by half as soon as the attack and the polls ended |
| ... for 3 s, or until the queue is short | The hostile gateway still filled the leader, since the windows stood at 20,000 |
| Quick votes no longer show that there is no queue. A leader takes them first | Windows of 1,500 to 7,000. Full: 0.84 on a slow machine, 0.66 on the quiet one. Small: 0.70, 0.83 |
| A session that is being shed is written to every 40 ms | 19,600 and 18,400 became 21,800 and 19,300. At 100 ms, 21,200 |
| Polls go last; requests for accounts' leases are held too; less eager compaction | Full 0.78, small 0.78 and 0.87. Without the compaction, on the slow machine, full 0.67 |
| Terminals' reads no longer pause | Applying entries, which is the useful work, went from 18% and 20% of a leader's time to 20% |
| ... and a defiant caller's refusal counts as four | 23%, twice |

**Wrong guesses.** That pausing a shed terminal's reads would gather its requests: at 13 a second there is nothing to gather, and each pause
costs a timer. That the room which good clients leave would stay free: the hostile gateway took it. That the gap left was all refusals: the best
is two seconds of a young store, and a longer run also pays for compaction, which took 9% to 13% of a server.

A hot payer no longer collapses. `hot-debit.yaml` at 55,000 a second, with `--followers --parts 8`, committed from 40,600 to 45,700 in each of 8 seconds.
Before, on other machines of the kind, 40,000 offered had mostly given about 21,000. [handshakes.md](handshakes.md) has the election's likely cause, which was the reconnection.

**The drill changed in two ways**, though not in its limits, timing, load or seed. Servers gained two threads beyond `GOMAXPROCS`, after which the generator
could not overload them and nothing was shed. So each is now kept to one core. And the small load has up to four processes, since one sent 2.5 s late.

## Where it stands

Six runs at `7abb553`, on the quiet machine, which still shares its host. None had an election or a violation, and no server took over 409 MiB.

| Size | Best | In the storm | `goodput_ratio` | `recovery_s` |
|---|---|---|---|---|
| full | 25,154 | 21,730 | 0.86 | 5.5 |
| full | 25,838 | 29,564 | 1.14 | 3.75 |
| full | 28,830 | 33,178 | 1.15 | 3.75 |
| small | 19,477 | 21,512 | 1.10 | 4.5 |
| small | 26,970 | 18,472 | **0.69** | 5 |
| small | 22,720 | 21,900 | 0.96 | 4 |

**A ratio over 1 means that the rising load did not find the best.** It ends within seconds of falling behind. An earlier commit, on another
machine of the same kind, had a best of 38,170, and against that the full runs are 0.57, 0.77 and 0.87. I did not find out whether the machine or the
later changes lowered it. A steady load just under capacity would be a better measure. The small storm lasts 4 s, so one stall decides it.


## A longer queue, and an honest best

Two things came out of the independent check.

**The shedding was too eager.** On a machine that could only just carry 40,000 a second, `failover --full` had a p99 of 1 to 22 s after its faults, where the older code had 0.7 to 1.7. Waits there pass 100 ms without any
excess of load. So doors shed, the batches that would have caught up stayed small, and clients held the rest. With a queue of 300 ms (`054d86a`) it was 1.1 to 2.8 s.

**The drill now finds the best with a second, gentle rise,** which can only raise it. At `054d86a`, on the slower machine:

| Size | Best | In the storm | `goodput_ratio` | `recovery_s` |
|---|---|---|---|---|
| full | 24,253 | 21,694 | 0.90 | 6.5 |
| full | 36,302 | 25,785 | **0.71** | **14** |

And on the quiet one:

| Size | Best | In the storm | `goodput_ratio` | `recovery_s` |
|---|---|---|---|---|
| full | 39,328 | 29,236 | **0.74** | 6 |
| full | 48,236 | 34,153 | **0.71** | 6.5 |
| small | 33,847 | 25,780 | **0.76** | 4.75 |

So the target of 0.8 was missed, in four runs of five. Recovery, memory and elections met theirs in all but the one run.

## Making an overload cheaper than a busy day

Profiles of the storm and of the best rate had nearly the same shape. Refusals, handshakes and the hostile gateway were only a tenth. The rest of the gap is that the best is two good seconds, and a storm
is twenty ordinary ones. So the storm had to cost less for each payment than the best does. A quarter of a server's time is reads and writes of single messages, for terminals that are waiting anyway.

- **Doors write to a shed terminal less often, the longer it is told to stay away**, up to 200 ms. Writes fell from 21% of the profile to 15%, and the full drill gave 0.75 and 0.78.
  Timeouts, grants and renewals do not wait: a review showed that a flood on one shard had cost a gateway its leases on another. A gateway waits at most 40 ms.
- **A throttled client gathers** its proposals, votes and polls for 100 ms.
- **A client does not probe while a call is out.** Each of 4,000 terminals had been spending a refusal twice a second to learn what its own next answer would say.

The storm alone, at 142,500 offered, in the order run. The host was busy for the first five and the ninth, so compare neighbours. These were switches of a few lines, and those that lost were not kept.

| Variant | Commits a second |
|---|---|
| As it was | 27,709 |
| A queue of 150 ms | 28,612 |
| Patient probes, and a longer pace | 28,864 |
| Clients gather | 34,910 |
| Fenced payments go first | 32,848 |
| Polls get a quarter of a window | 36,210 |
| Probes, gathering, fenced first, 150 ms | 38,692, and later 39,620 |
| As it was | 37,275, and last 38,120 |
| Probes, gathering, fenced first, 100 ms | 34,737 |
| Probes, gathering, fenced first | 43,529 |
| Everything, with longer paces still | 40,945 |
| Probes and gathering, 200 ms | 42,588 |

I kept the probes and the gathering, with the queue at 300 ms. Putting fenced payments first showed no clear gain, and a liar can name any fence.

**The whole drill did not bear that out.** At `e311ebc` three runs gave 0.85, 0.70 and 0.94. Then it ran in turn with `334ab7a`, which has none of these changes:

| | Best | In the storm | `goodput_ratio` | `recovery_s` |
|---|---|---|---|---|
| `334ab7a` | 37,587; 39,452; 43,782 | 25,378; 40,006; 33,354 | 0.68, 1.01, 0.76 | 8, 5.25, 5.75 |
| `e311ebc` | 43,029; 49,333; 53,089 | 28,463; 33,840; 31,429 | **0.66, 0.69, 0.59** | 8.75, 8, **14** |

So **the target is still missed**, in four runs of six, and I claim no gain in goodput. The best rate is found in a mild overload, which these changes help too. It rose by a fifth, and the storm, which is three times it, rose with it.
One commit's goodput ranges from 25,000 to 40,000 on one machine, which is more than any change here. Next I would look at why it falls as the offered load rises, when clients are holding back: leaders still shed thousands
of calls a second that doors had admitted, and a payment that outlasts its hold costs three more messages.

## Counting, since timing could not tell

Two copies of the same storm, side by side on one machine, differed by up to a third. So I went by counts, which do not wander: each request by caller, kind and answer, each round of a window, and shares of the profile.

| What the counts showed | Change | After it |
|---|---|---|
| Gateways offered half of the payments and got 22% of the commits. A gateway brings all of its member's load to one door, where it looks heavy. Terminals cost a door far more | Eight of a gateway's requests count as one, up to a quarter of a window | About 40%, when a member's gateways had a share of their own. Review showed that one member could then fill a window, so they share one again |
| A call paid at one shard's gate and was refused by the other for free. That was a third to a half of all refusals | The gate of the shard that refused pays | Charging the gate that had been paid halved good clients' refusals, but let a full shard slow the others. The present rule was not counted |
| Retries, polls and late votes each read Pebble, for tens of microseconds | [Recent records stay in memory](storage.md#looking-up-new-ids) | Finding payments fell from 6.5% of a leader to 4% |
| Open work alone was enough to call for a checkpoint, so each wrote all of it and the next deleted it | A large checkpoint waits for 48 entries | Checkpoints and Pebble fell from about 16% of a server to 11% |
| Windows swung between 4,000 and 19,000, since they grew by half in each 100 ms and heard of it 400 ms later | After a cut they widen slowly | With a thirty-second a round, between 4,600 and 8,100. A sixteenth was kept |
| A busy door admitted 20 requests in one round and 4,000 in the next. It wrote for 50 ms and then read for 1 | It reads for as long as all else took | Half as many connections waiting to be read |

**What lost** (`2062197`). With steady windows, a queue of 200 ms nearly ended payments outlasting their hold: from 4,300 a second to 600, with terminals kept to followers. But `failover` at 50,000 a second, which is just more than the machine carries, then had a p99 of 15 s after
the kill in one run of two, where the older rules had 1 to 8 s in four, and 300 ms had 6 and 8 s. That is thin evidence, but a machine that is short of processors is slow however little it is sent, and being a little too full is the
likelier trouble, so 300 ms stays. Gathering for 200 ms went too: with it, and other variants mixed in, six runs of eight had 14 to 20 s. Giving polls half a window did not reduce them. Ranking a wait for an outcome above new work let one member crowd out the others.

**The drill's ratio did not clearly move.** Before most of this it gave 0.90, 0.62, 0.66, 0.85 and 0.65, and after it 0.81 and 0.68. On the final code it gave 0.72, 0.59 and 0.90. The changes also cost memory: in `pile-up` an open payment went from 903 bytes to 1,003. That was the larger checkpoints, and [is mended](pile-up.md#the-second-round).
Side by side with a plain load just over capacity, with no polls, attack or reconnection, the storm committed 0.96 and 0.80 as much. So much of the gap is not the storm's: the best is two seconds of an empty store, and
in one run a steady overload half a minute later held only 0.7 of it. Of what is the storm's own, the reconnection costs about a second of the twenty.

## Where the last fifth goes

At `ee41276` I profiled the best rate and the storm, in one run that was cut short. Applying entries was 24% of a leader at the best rate, and 23% in the storm. Both leaders were full, and followers about 85% so. No one cost is left to remove, though [counters later showed more](who-refuses.md):

- Compaction took 5% of a server in the storm, and nothing at the best rate, whose store is younger. Putting it off until the overload ends would move it into the recovery, which has less to spare. Not built.
- Keeping every terminal off the leaders only made the followers full: about 22,500 a second against 22,900, one run each.
- Commits come in lumps. In one storm the mean was 0.77 of that storm's own best two seconds. So a cluster that lost nothing at all to a storm could still miss 0.8.

One whole run of the drill gave 0.96, and five at `ae58768` gave 0.97, 0.76, 0.64, 0.72 and 0.52, while the best rate ranged from 22,000 to 38,000.
A longer measure of the best would be fairer, but it is also easier, so the drill is as it was.

## What is left

- The doors no longer see three times their capacity, because good clients do not send it. A storm made
  only of clients that do not hold back has not been measured since.
- A gateway that holds back, but wants over 25,000 a second of an overloaded shard through one door, can be taken for defiant.
- Credit grew by only an eighth in each round trip, so slow calls took up new room slowly: of 18,000 from a Node gateway, those answered within 5 s fell from 17,252 to 11,916.
  It now doubles once refusals have stopped for a second. `TestABacklogDrainsQuicklyOnceThereIsRoom` shows that, but the gateway was not measured again.
- The Node client holds back, but does not gather, and probes as before.
- The ratio compares two stretches a minute apart, so it moves with the machine.

## What the door costs

With 5,000 terminals a server, all on gRPC, and the reference mix, the door and gRPC took 31% of the servers' CPU samples. About 13 points of that
are TLS and system calls, and about 11 are gRPC's own layers. A connection takes four goroutines and about 42 KB, half of it stack.
Reading and writing the common messages by hand cut `BenchmarkStream/gateway` from 29 allocations a request to 12, counting
both ends. In the same profile, an open console and a scrape every 5 s took about 0.2%.
