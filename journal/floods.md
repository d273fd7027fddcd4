# A door stops reading a flood, by a credit for each member

## The problem

Every limit at a door was for one caller, so a member's grew with its terminals. In `drill hostile`, ten members with 51 callers each failed honest payments in 13 of 29 attacks, up to 3,493 in one.
A profile of `old-votes` showed why. Doors read 1.5 million requests a second, and each door's poller, which also carries Raft's packets, was busy for over nine tenths of the time.
Reading a request costs nearly the same whether it is served or refused, so no way of refusing could help.

## The options

A plain rate for each member would have to be high enough for an honest member's gateways, and ten of those are the flood again. What tells a flood apart is that it is not served.
Charging for refusals alone comes too late: they take up to 1.7 s, and the callers' first windows have room for millions of calls.

So a request is **charged when it is read, and refunded when it is served**, as a deposit is. [admission's page](../internal/node/admission/README.md#a-flood-is-not-read) has the rules.
What remained to choose was how much a door gives back each second. These are single runs, with ten members, and in the simulation with clients that ignore their windows:

| Given back each second | `old-votes`: requests read a second | Honest failures | Honest p99 | Impolite terminals at three times: goodput | Impolite gateways at ten times: recovery |
|---|---|---|---|---|---|
| No credit | 1,545,000 | 3,526 | Over 5 s | 0.55 | 2.5 s |
| 2,500 | | | | 0.80 | Over 4 s |
| 10,000 | 203,000 | 0 | 787 ms | 0.70 | Over 4 s |
| 60,000 | 518,000 | 0 | 1,149 ms | 0.55 | 3.25 s |

Less is better while a flood lasts, and worse after it: what was not read is still in the sockets, and keeps the leader busy. Of the rates tried, from 2,500 up, only 60,000 met the simulation's 4 s for recovery.
Refunding two to eight times what a served call cost did not meet it either. Dropping the charge to each caller for a refusal, which credit seemed to replace, took a light member's p99 beside impolite terminals from 0.3 s to 1.2 s, so it stays.

## What it uncovered

With the doors no longer saturated, each remaining failure was a cost that the leader had wrong, or a queue without turns.

| Attack | Cause | Change | Before | After |
|---|---|---|---|---|
| `reinvite` | Doors wrote large terms for 27 voters, three times each | Such payments are Other work | 145 failed | 0 |
| `delegates` | Each change writes a page of accounts | It costs 32 | 6 elections, 2,177 MB | None, 216 MB |
| `commits` | Everyone waits when a flood begins, which shut an honest gateway's window | A member with a short queue is not marked | p99 4,491 ms | 1,071 ms |
| `aborts` | A link's outbox is first come, first served | A payment costs more while its link is full | p99 2,432 ms | 459 ms |
| `bait` | Ten members in turn each took half of a terminal's invitations, and left one | Each may always have a small part | 15 failed | 0 |

Other changes came between some of these pairs of runs, so each shows a direction, and not one change's worth.

## What we got wrong

- **We refunded every `unavailable`,** since an outage is no caller's doing. But `false-claims` filled the way to the leader, its calls timed out there, and each paid for the next: a million requests a second, and 2,523 failures.
- **A closed connection that was waiting for credit kept the poller spinning.** Only a profile showed it.
- **We hoped that a flood which is not read would hardly raise others' waits.** The worst of it is its first two seconds, when 3,000 connections shake hands and each has one batch read. After that the p99 is mostly 20 to 300 ms, against 10 to 15 in a quiet spell, since leaders serve all that the budgets allow.

## In an overload

In the small `storm`, polite clients alone kept about 95% of the best rate. With its one hostile gateway, three doors refused 47,000 calls a second on cores that the replicas needed.
So within a second of any mark, no member gets over an eighth of the 60,000. In two pairs of 12 s storms on 4 crowded cores, refusals fell to 13,000 a second, and commits went from 30,507 to 34,481 and from 36,621 to 36,914.
Only the refusals are beyond the noise. The simulation's bounds on recovery still hold.
