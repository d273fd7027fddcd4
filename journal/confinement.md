# Confining a terminal

**Problem.** Rights belonged to members, so a stolen till could spend all of its shop's money, and make an accomplice a delegate. And an operator could stop a member only by revoking each terminal, for ever.

**One record does both.** A confinement is a versioned setting that every shard has a copy of, as with inviters. Terminal number 0 stands for the whole member, and suspending it is a confinement that only operators may set.

None of the options was timed. They lost on the argument.

| Where the limits live | Why not |
|---|---|
| In the certificate | No state, but only the authority could change them, and the old certificate would stay good |
| On each account, as a list of terminals | No shard sees all of a payment's debits, so an amount could be split over accounts. A new account would be open to every till |
| At the door | A door that was away would not know, and a vote does not carry its terms |
| **On every shard, checked by the coordinator** | Chosen |

**The coordinator judges each yes.** Proposals and votes both go through `commit.Coordinator.agree`, so a terminal can sign as a voter only what it could propose. It adds up all the debits that the terminal signs.
The payment aborts, and is not refused: the other parties hear at once, and a repeat of an earlier payment still learns its outcome. The account's shard checks its own part again, since a thief can choose a coordinator that missed the change.

A yes that was given before the confinement stands. Checking again at the commit, as revocation does, would gain nothing: a thief who can leave a payment open can as well complete it.

**Other calls are forbidden unless they are listed.** So a confined terminal cannot set delegates, declare pools or confine others, and a call that is added later is closed to it until somebody decides otherwise.

**What I missed at first.**

- Any terminal of a member may give the last yes to a payment that another left open with `vote_later`. A till that could only receive could then release the debit of one that could pay.
  That vote is now judged as if the till had signed those debits. It is refused and aborts nothing, so that a suspension does not void a merchant's authorisations.
- A suspended till could still void its shop's authorisations, and its places in a queue still became leases. Now it can end only its own payments that bind nobody, and a grant looks at confinements.
- On a shard that the change has yet to reach, the till is still free, and could lift its confinement there with a higher version. So no terminal can change its own.
- A shard takes any version above its own. A thief with a free terminal could name the highest that there is, and nobody could ever confine that member's terminals again.
  Versions have 64 bits, and may not run far ahead of the id clock, which no call can move.

**What it costs.** A confinement is kept in memory on every shard. Members share 400,000, and operators can add more. Those that are lifted, or of revoked terminals, [no longer count](bugs/confinement-room-never-freed.md).
A cluster that has none pays for a few look-ups in an empty map. On a busy machine, five runs each in turn of `BenchmarkPayment` gave a replica's work for a payment as
11.5 µs before (median; 11.3 to 16.8) and 11.4 µs after (10.0 to 12.0). With a limit on each of 100,000 proposers, `BenchmarkConfinedPayment` gave 13.7 µs (13.1 to 15.1).
I guessed that the number of look-ups was the cause, but cutting them to three gained nothing that I could measure.

**Left out.** [A daily limit](limits-and-requirements.md) is for each account, since no shard sees all of a terminal's payments.
Reads are not confined, nor are a member's named locks.
