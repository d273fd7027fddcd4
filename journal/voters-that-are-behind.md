# Voters that are behind

## The problem

A cluster that committed 67,000 payments a second was offered 100,000, and committed 6,600. Its voting gateways' processors were full. Their queues grew past the time to vote,
so they worked flat out on payments that had already timed out. Admission watched only the leader's own queue, and the bound of 20,000 invitations for each voter is far more than 10 s of work.

The difficulty is that a person at a till is slow too, and that anyone may send a voter invitations.

## The decision

A leader times each busy voter's votes, and keeps the *quickest* of every quarter second. Thinking leaves that flat, and a queue raises it gradually. Once it has risen by half a second,
beyond twice the votes' spread, the voter may have [two](#a-voter-whose-speed-swings) or three seconds' work open, or as many invitations as it had before and a second's work. Other new payments are refused as `voter_behind`.

The limit is a count and not a rate, so each vote lets one payment in. The voter never idles, and refusals end as soon as the load falls.

| Option | Why it lost, by reasoning |
|---|---|
| The voter says how long it thought, or how many it will take | Released clients and JSON gateways would not say. And a wait for a database's pool happens inside the handler, where it passes for thinking |
| The door times its stream | It sees only an unread socket. Clients read at once, and queue afterwards |
| Refuse if open invitations, divided by the rate of votes, exceed half the time to vote | That is the mean thinking time, so it refuses a bank whose customers take 6 s. It also keeps a queue of 5 s |
| Refuse when payments time out | Ten seconds late, and a member can cause that with payments that the voter ignores |
| A measure for each voter and proposer | In `gateways.yaml` such a pair has well under one vote a second on each shard |
| Refuse as `overloaded` | Clients repeat that until their own deadline, so the till would not hear, and the repeats would outlast the storm |

## Thinking or a queue

A voter whose thinking grows by half a second each second casts exactly the votes of one that is offered 1.5 times its capacity. Held to three seconds' work, it [stayed behind for ever](bugs/slower-voter-stays-behind.md).
Watching cannot tell them apart, so the leader experiments. After a refusal comes a *lull* of 2 s, with half a second's work. A queue then shortens by 1.5 s or more, and thinking does not. All shards feed one queue, so lulls begin at multiples of 10 s on the id clock.

| Part | Without it, against the modelled voter |
|---|---|
| Votes are compared by when they were invited | I first compared samples by when they came. A limited voter's votes come in bursts, whose last sample has only slow ones. So thinking passed for a queue, and 21 of 24 voters stayed refused |
| Until the lag passes 4 s, a payment is refused only if three fifths of its time to vote would go | A voter that comes to take 3 s longer is refused until its first lull. I first ended this grace at each shard's own first refusal. Shards then had different limits, and eight let one queue reach 10.7 s |
| A voter that is behind again within a minute loses the pace that a lull gave it | By reasoning: a lull that other shards fill finds no queue, and each such mistake would add 3 s for good |
| A lull gives a verdict only if it refused a payment, and was planned a second before it began | In 10 of 200 pairs of storms, the first one's queue [passed for the voter's pace](bugs/empty-lull-takes-a-queue-for-a-pace.md), and payments timed out in the second |

The second and third were added together. The price is a longer queue as an overload begins. Eight modelled shards share one voter for 200 s, and nothing times out either way:

| Offered, over its capacity | Longest queue before | Now |
|---|---|---|
| 1.05 | 8.0 s | 6.9 s |
| 1.2 | 3.7 s | 5.6 s |
| 1.7 | 4.9 s | 6.1 s |

At 1.05 the queue creeps up under both rules. I take it that a shard with few votes mistakes so slow a growth for a settled pace.

## A voter whose speed swings

On a shared host a gateway's speed changes threefold within seconds. CI's test of a storm then failed now and then, and traces showed five causes.

| Cause | Change |
|---|---|
| A storm was given six seconds' work at first, and then three at the best recent rate. At a third of that speed, neither fits in the time to vote | A voter that is far behind gets two seconds' work at its present rate. It counts as that early, if it lags by 1 s and is asked for twice what it answers. A lull gives half a second's, so that it still cuts the queue clearly |
| A change of speed made a lull find no queue. The voter then seemed to have caught up, and the whole storm was let in until its votes lagged again | A new pace counts only if the voter was no quicker in the 3 s before the lull. And it stays limited while payments are being refused, unless that pace is over 4 s |
| After a storm, a slower voter's queue counted for more seconds. One refusal then brought a lull, which refused more. This fits CI's failure, whose last 2 s were a lull | Lulls and the limit of two seconds apply only while it is asked for three quarters of its best recent rate |
| A shard's votes pause wherever it has refused. A modest member then seemed to ask for over half of them | It is compared with the best recent rate too |
| The Go client began 32 votes at a time. Go interrupts a goroutine after 10 ms, so on a slow processor they piled up, and some timed out behind a queue of 6 s | Votes that compute for long are begun four at a time. In a loop that does only this, with 25 ms of work each, the slowest took 0.37 s in place of 3.6 |

In the model, two shards share a voter whose work is multiplied by 1, 2 or 3 every 1 to 8 s. These are the failures of `TestAVoterWhoseSpeedSwingsThreefoldKeepsNineTenthsOfItAndRecovers` in 400 seeds. CI runs the first 40.

| Leader | Failed | Payments timed out | Refused over 5 s after the storm |
|---|---|---|---|
| Before | 161 | 142 | 42 |
| With the first change and half of the second, and nobody refused while a shard has more votes than new payments | 26 | 2 | 25 |
| With the third in place of that last rule | 3 | 2 | 1 |
| With the steady pace too | 1 | 1 | 0 |
| As built. The test now also has a modest member, which must be refused nothing | 1 | 1 | 1 |

The second row lost because a shard's votes pause wherever it had refused, so they say little of what the voter can do.

| Also tried | Why it lost |
|---|---|
| Two seconds' work only for a voter that is asked for twice what it answers | Shards disagreed near that ratio, and the lenient one crowded out the strict one for good. Now a lag of 4 s makes them agree |
| No grace of six seconds | It halved what still times out, but 64 of 180 voters that only think were still refused half a minute later, where 7 were before and 8 are now |
| A rate that is weighted by time | A mistaken thinker's limit collapsed between its bursts of votes, and 10 or more of its test's 24 cases failed |
| Undoing a lull's verdict once votes come far sooner than its pace | It mended only 2 or 3 of the 4 failures of `TestNothingTimesOutThoughAVoterSlowsAsALullBegins` |
| No verdict from a lull on a lag under 1.5 s | Of 30 voters that came to think 1.5 s longer, 10 stayed refused |

**What is left.** That test keeps the speed steady for a storm's first 4 s. A harsher model lets it change at any time, keeps the storm's rate fixed, and sends votes in bursts. Payments time out in 17 of its 200 seeds, where they did in 41.
The seeds that were traced had two causes. It takes 1.3 to 2 s to see a queue, by when a voter that has just slowed to a third has 10 s of work. And a mild overload is given six seconds' work, since its votes are those of a voter that thinks for longer.

**Real servers.** These are all the runs of the case `processor` in which the gateway had a core to itself, but for 0, 1 or 2 busy loops that changed every 1 to 8 s. That swings its speed between about 330 and 110 votes a second.
The rest of the test ran on another core, which other work shared. Runs with one row's seeds and another's had the same loops, but not the same phase of the lulls.

| Test | System | Passed | The failures |
|---|---|---|---|
| As it was | As it was | 11 of 20 | Eight kept too little by its [faulty speedometer](steady-ci.md#a-yardstick-that-allows-for-the-host), and four of those had time-outs too. One storm was no overload |
| Mended | As it was | 7 of 15 | Time-outs, in all of them |
| Mended | The second row of the model's table, and the client as it was | 9 of 11 | One with refusals after the storm, and one with time-outs that we put down to the client's pile |
| Mended | The third row, with the client as it was | 5 of 5 | |
| Mended | The third row, with the new client | 29 of 34 | Two misled lulls, two with the modest shop refused, and one slowing early in the storm |
| Mended | With the steady pace | 37 of 43 | Five with the modest shop refused, and one misled lull |
| Mended | With the modest member compared with the best rate | 18 of 18 | |
| Mended | As built | 30 of 30 | |

Twelve more runs, half of them of the old system, had a speedometer that overcounted, and all passed. With the whole test and the loops on one core, the speed swings over fourfold. The old system then failed all 11 runs with two loops, and 2 of 4 with one. The new one was not run so.

## A voter that pauses

A pause in a storm [left a voter committing nothing for good](bugs/paused-voter-commits-nothing-in-a-storm.md). The leader mistook the queue for the voter's pace, and could not see a queue that was longer than the time to vote.
So a pace that comes by a leap is on trial for 10 s, and a voter whose votes are all late is *in arrears*, and is given nothing more.

A model paused one voter 1 to 5 times, for up to 14 s in all, in a storm of 1.3 to 3 times its capacity. A run was bad if payments still failed 15 s after the queue that the pauses left could have been worked off.

| Leader | Bad runs |
|---|---|
| Arrears alone | 10 of 200. Most kept a queue of just under the time to vote, and lost some payments in each cycle of the lulls |
| And leaps on trial, and a probe that must have overtaken others | 2 of 56, which included those ten. In both the voter had too few invitations to be watched before its pause |
| And every first sample on trial | 0 of those 56. But of 40 voters that think for 3 to 5 s and are seldom asked, 21 had payments refused, where 10 had before |
| **And only a first sample of eight votes or more** | 0 of 150, and 10 of those 40 |

We first thought that trials would do alone. They cannot: after one pause of 12 s no vote is in time, so there is nothing to put on trial.
A voter that skips expired invitations, as the Go client does, then escaped the rule of arrears with 50 members. It worked only on those that were about to expire, and one in twenty was just in time. So the last fortieth counts as late.

## What we got wrong

**Who is refused.** At first the member with most invitations open was judged by the whole count, and the others by the count without it. In `TestOneMemberCannotGetAnothersPaymentsRefused`:

| Attack on an honest member that sends 2,400 | Its payments refused, in three seeds | Now |
|---|---|---|
| A flood of five times the voter's rate | 164 to 175 | 0 |
| Quick votes that become ever slower, while the honest member's take 5 s | 0 to 46 | 0 |

The flood was refused, its invitations were answered first, and the honest ones that had queued behind them were then the most. So a member is now spared if what it *asks for* is modest,
refusals included. In the second attack the honest member was always the heaviest. So now each is judged without the heaviest *other*.

**Go does not answer in order.** The rule passed against a modelled voter, and against a real Go client that was short of database connections. With one that was short of processor time it kept 0.84 of its best,
and 6,416 payments timed out. The client began a goroutine for each invitation. We take it that Go ran new ones ahead of the thousands that waited, so that the quickest votes stayed quick.
The client now begins up to 32 for each thread, and then yields. With only that change it kept 1.07, and none timed out. Each is one run on a busy machine.

A client of the first release still behaves in the old way. No leader can tell a voter that answers its newest first from one whose customers are some quick and some slow.

## What it gains

A real Go gateway is offered three times its best for 20 s, beside a second shop that sends a tenth of it. One run each at `9e93d55d`, on four cores of a busy machine:

    go test -tags heavy ./client -run TestAGatewayThatIsOfferedThrice -v

| The gateway is short of | Refusals | Its best, a second | Kept | Timed out | The second shop's that failed |
|---|---|---|---|---|---|
| Processor time | Taken out of the leader | 375 | 0.72 | 17,270 | 574 |
| | As built | 383 | 0.97 | 0 | 0 |
| Database connections | Taken out of the leader | 191 | 0.75 | 8,723 | 289 |
| | As built | 191 | 1.00 | 0 | 0 |

Without refusals the first 15 s still commit, until the queue is as long as the time to vote, so a longer storm would keep less. The run of 100,000 a second has not been repeated.
