# A waiter's turn

**The problem.** A lease from the queue began to run at its grant, whether or not its waiter could be told. Three bugs came of that, and each fix added a way for the leader to *prolong* the lease:
a sweep for doors that it could not hear, an entry after a pause, and a test of whether a lease was near enough to its end to be worth logging. A pause [still cost turns](bugs/turn-runs-out-during-a-pause.md).
And a lease of over 6 s, as the default is, took a second entry to accept before its waiter heard of it, which halved the rate of a queue.

**The rule.** Time counts against a claim only if its owner could have used it.

- The leader marks the first entry after a gap of 1.5 s, and the table's clock skips that gap. A slower clock is always safe, since a holder counts from when it sent its request.
- A lease that must be accepted is not timed until it is. It ends as a place in the queue does, when the leader finds its waiter silent, or at the old bound of 36 s.

The leader no longer names any waiter that it cannot hear, so an outage logs nothing. It still does until an upgrade is finished. We had dropped that too, and a waiter then lost its turn in a cut under version 1, which no test ran any more.

**One entry for a hand-off.** The first 6 s of an unaccepted lease were already promised to anyone who inspected it. A held `Await` that says `renews` is now given that promise at once, and its first renewal accepts the lease.
The clients renew after 100 ms, so a brief hold never does. A dead crowd still costs one grace period, since being told is not taken for a sign of life.

## Setting a waiter aside

The bound passes over a waiter that may be alive, and it used to lose its place too. From version 4 its claim is set aside: it is in no queue, so it costs nobody anything, but it keeps its number of arrival.
Its next call is logged, and puts it back by that number. The same is done with one that the leader finds silent while half of the servers are unheard. So is one whose lease runs out then with its token unused. We first left that out, and a lease that was granted just as a cut began was lost with its answer. Its wait limit and its quotas still apply.

Keeping it at the head of the queue, marked, lost on paper. A pool would then have waiters and a free slot, or waiters and no lease, and a debit needs a token exactly while its account has a pool.
The price is that a position can rise, and that one ticket can have a second token, if its first was never used.

## What lost, on paper

| Option | Why not |
|---|---|
| Tell every held `Await` of the whole lease | A waiter that died in the last second would cost its whole lease: [dead-waiter-costs-a-lease](bugs/dead-waiter-costs-a-lease.md) |
| Give the short promise to everyone, with no flag | A program that asks for a minute and never renews would lose its lease after 6 s |
| Stop the clock while half of the servers are out of reach, too | Every dead holder would keep its lock through an outage of other machines |
| Let none of a pause count | On a shard whose every round takes 2 s, no lease would ever end. Half a second counts |
| Pass over every silent waiter at once | First come, first served is a promise. It gives way only where the waiter would otherwise be dropped |
| Move every timer on after a pause | It writes every claim, and on a slow shard does so in each entry. An offset is one number |

**The price.** A dead holder keeps its lock through a pause. A dead waiter that asked for a short lease, and had to accept it, now costs the rest of its grace period and not that lease.
A holder that is cut off within 100 ms of its grant has 6 s, and not its whole lease.
