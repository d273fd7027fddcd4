# A rejoiner stands for every side of a fork

**The problem.** A rejoiner's recovery point was a term and an index. A resumed leader makes two logs of one term, so the longer seemed to reach a point that was on the shorter.
[That lost a payment](bugs/empty-disk-rejoins-on-a-forks-wrong-side.md), with five replicas inside the budget. And [a fork that split the witnesses evenly](bugs/resumed-leader-and-blank-witness-stop-a-shard.md) stopped its shard for good.

**The rule.** A rejoiner keeps every log end and floor that it heard, with its sum, until its own log covers them. Its messages name them, and its word counts only for a log that has them all.
It compares nothing itself. A leader that lacks one of its own term has been resumed, and starts over. A candidate that lacks one needs to know that this side was never confirmed:

| It knows that if | Because |
|---|---|
| Most witnesses' floors are on its own side, and as far on | They take one side of a term. This rule was there before |
| Every quorum has a voter of its own that never had the other side | That side then had no quorum. A lost disk cannot say so, nor can the leader that made the fork |
| The entry forks from a committed one | Only one side is ever confirmed |
| A replica has *disowned* the entry | It dropped its side for one of these reasons, or it led and knows how much it confirmed |

A disowned tail may begin before the fork. So it excuses only a log that ends on the other side.

## Options

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| The rejoiner's question names the floors, and a log that forks from them does not count | It was the first idea. It needs a second round, and does not bind the vote that follows: the rejoiner still elects any longer log. Nor do floors show what the replicas confirmed alone |
| The rejoiner waits while the answers fork | The leader that made the fork rejoins too, so two of three would wait, and nobody could choose a side |
| A lost disk is never a quorum's "one more" | The resumed leader, the lost disk and the witnesses still elect a log without what all three replicas had confirmed |
| With a blank witness, one floor against none is enough | The known case has one floor on each side |
| **Stand for all that was heard, and let the one with a log compare** | Chosen |

## What the model found

[witness.pml](../spec/README.md#sums-and-witnesses-witnesspml) came first. It loses an entry within 3,155 states in two ways that no test had, the first by the old rule:

- With no election. All three confirm an entry, the leader is resumed, and the empty disk acknowledges its other entry. So acknowledgements are compared too, and not only votes.
- If the witnesses alone may deny a side, or the fork's own leader may, that leader is elected again.

Its check that some side can win then failed twice. A beaten replica's floor can be left on no log, so it too disowns what it drops. And if the leader's new side is the confirmed one, it has nothing to disown, so a committed entry decides.

## Wrong guesses

- That a replica which had dropped its side already counted as unproven. It did in one of three places, so with five replicas the shard stopped as "most lost".
- That only the sync marker let a stand-in make the true disk look old. Its messages did too: of the first 150 seeds with the two mixes put back, one then waited for a vouch. An empty disk that has taken no part now names no count of syncs.
- That the leader sees every acknowledgement before it counts. [Endorsements](offers.md) go straight to the witnesses, so a replica that stands for other logs sends none. A story tests that. The model has the rule, but a search without it was stopped after seven minutes with no error.

**Cost.** Four bytes in each Raft message. A leader that steps down syncs once more. Nothing changes before version 4, or with no witnesses.

## Tried by someone else

Not reached. A fork needs a machine that is resumed with its memory, which the rigs for real processes cannot make. [Their runs](offers.md#tried-by-someone-else) show only that these rules stopped no shard that had no fork.
The rule that a rejoiner with sides endorses nothing was read, and not run.
