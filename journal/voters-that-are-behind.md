# Voters that are behind

## The problem

A cluster that committed 67,000 payments a second was offered 100,000, and committed 6,600. Its voting gateways' processors were full. Their queues grew past the time to vote,
so they worked flat out on payments that had already timed out. Admission watched only the leader's own queue, and the bound of 20,000 invitations for each voter is far more than 10 s of work.

The difficulty is that a person at a till is slow too, and that anyone may send a voter invitations.

## The decision

A leader times each busy voter's votes, and keeps the *quickest* of every quarter second. Thinking leaves that flat, and a queue raises it gradually. Once it has risen by half a second,
beyond twice the votes' spread, the voter may have three seconds' work open, or as many invitations as it had before and a second's work. Other new payments are refused as `voter_behind`.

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
Watching cannot tell them apart, so the leader experiments. After a refusal comes a *lull* of 2 s, with one second's work. A queue then shortens by about 2 s, and thinking does not. All shards feed one queue, so lulls begin at multiples of 10 s on the id clock.

| Part | Without it, against the modelled voter |
|---|---|
| Votes are compared by when they were invited | I first compared samples by when they came. A limited voter's votes come in bursts, whose last sample has only slow ones. So thinking passed for a queue, and 21 of 24 voters stayed refused |
| Until the lag passes 4 s, a payment is refused only if three fifths of its time to vote would go | A voter that comes to take 3 s longer is refused until its first lull. I first ended this grace at each shard's own first refusal. Shards then had different limits, and eight let one queue reach 10.7 s |
| A voter that is behind again within a minute loses the pace that a lull gave it | By reasoning: a lull that other shards fill finds no queue, and each such mistake would add 3 s for good |

The last two were added together. The price is a longer queue as an overload begins. Eight modelled shards share one voter for 200 s, and nothing times out either way:

| Offered, over its capacity | Longest queue before | Now |
|---|---|---|
| 1.05 | 8.0 s | 6.9 s |
| 1.2 | 3.7 s | 5.6 s |
| 1.7 | 4.9 s | 6.1 s |

At 1.05 the queue creeps up under both rules. I take it that a shard with few votes mistakes so slow a growth for a settled pace.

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
The client now begins 32 for each thread, and then yields. With only that change it kept 1.07, and none timed out. Each is one run on a busy machine.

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
