# One rule for rejoining: no quorum is hidden

**The problem.** A rejoiner went on by a table of six rows, with doubts patched on for shared hosts and for late witnesses. Each row came from one fault.
Testers mixed the faults, and found four ways to lose confirmed payments: [a blank witness](bugs/blank-witness-stands-in-for-a-late-one.md), [an old site and a lost one](bugs/old-site-then-lost-site.md),
[an old disk that had just rejoined](bugs/rejoined-old-disk-escapes-the-doubt.md) and [a resumed witness](bugs/resumed-witness-outvotes-a-true-one.md).

**The rule.** A confirmed entry is on every member of some quorum. That quorum is *hidden* if each member is silent, lost, or suspected of having gone back. A rejoiner goes on only if none is.
[The protocol](../docs/protocol.md#the-budget-of-faults) says whom it suspects. An election already has a quorum's votes, so there the rule adds only that a blank witness stands in for no silent one.

## The search that failed

`witness.pml` lost an entry with a resumed leader and a follower's lost disk, even if witnesses were always waited for. The trail:

1. The leader, a follower and two witnesses confirm an entry. The third replica lacks it.
2. The leader is resumed from before it, and the follower loses its disk.
3. The follower asks the leader and the third replica. Both say that they are sound.
4. The row "a majority is sound" needs no witness, so the follower goes on without the entry.

The code gave the witnesses 300 ms there, which only made it rare. So "sound" is no proof, and any one voter must be suspected. The search is now the variant `SUSPECT_NO_RESUMPTION`.

## Options

| Option | Why not |
|---|---|
| Always need most witnesses, so that there is one kind of quorum | A shard whose replicas all run must decide, and one dead shard would stop another |
| Suspect the same voters in both kinds | Two lost disks, and a blackout that kills a machine, would always need an operator. In the first, waiting can bring no further copy |
| Suspect only a minority of each kind of voter | Two old replicas would go on while the witnesses are silent, which the old rows prevented |
| Let most witnesses outvote one floor | The two may be a resumed witness and one that was away |

## Special cases

| | 71c58930 | Now |
|---|---|---|
| Ways to go on, or to be held back | 6: proven witnesses, a sound majority, a blackout, most disks lost, a shared fate, one silent | 1 |
| Doubts on top of those | 4: unproven disks, shared hosts, late witnesses, and a count of its own for too many lost | 0 |
| Changes to whom the rule suspects | 1: a founding | 7: a founding, no witnesses, nobody left to wait for, no copy left to wait for, one dead machine, a vouch, a beaten fork |
| About floors | 2: a known fork, and a moment for silent witnesses | The same 2 |
| In all | 13 | 10 |
| Facts from the cluster file, beyond the voters | 2 | 0 |

## How it was checked

`TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry` gives each voter every fate: sound, rebooted, old, resumed, lost or silent. It has no messages or terms, which `witness.pml` adds.
The simulator's spoilt disks draw those fates too, and [other seeds go beyond the budget](evidence.md#how-it-is-checked). It has not been run on 71c58930's rules.

| Replicas and witnesses | Mixes within the budget | In which it goes on |
|---|---|---|
| 3 and none | 114 | 38 |
| 5 and none | 1,171 | 288 |
| 3 and 3 | 13,373 | 5,535 |

It loses the entry in none of those, nor with five and five.

## Wrong guesses

- That a fork's loser could count as a lost disk. One resumed leader and a blackout then made two, and stopped the shard. The loser now drops only its side, and counts as unproven.
- That only rejoins and elections needed the rule. The simulator resumed a leader beside a blank witness and a silent one, and lost an entry in 3 of 150 seeds: the leader proved the blank one, and went on. It now needs a quorum without that witness first. `witness.pml` got this rule later, and loses an entry without it (`FILL_ANY_BLANK`).
- That blank witnesses needed a case of their own. It is enough to suspect fewer disks once every voter has answered and no replica is lost.

## What it costs

These used to heal, and now wait for a voter or a vouch:

- A lost disk while another replica is down, or while most witnesses are. A move's new folder counts as a lost disk.
- A blackout that also destroys a whole site's disks.
- Two lost disks, unless every witness answers and most are proven.
- With no witnesses, a disk that is lost after a blackout and before the others have caught up.
- An election, or a commit, with one replica down, one witness blank and another silent.

The rule compares positions without their sums. [The sides of a fork](sides.md) adds those.

## Tried by someone else

In [six runs of the outside check](offers.md#tried-by-someone-else), no confirmed payment was lost and every shard came back without a vouch.
In six episodes a replica and a witness missed entries, another of each rebooted on an old or empty disk, and a replica that knew was cut off. In two, both followers lost their disks.
Clusters with no witnesses were not tried under load.
