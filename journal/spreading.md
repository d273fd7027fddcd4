# Spreading shards over added machines

**Problem.** Doubling 6 machines of 16 shards took 24 commands of `move`, each with a copy of the cluster file and a wait. A server that had been emptied could never be removed.

**Chosen.** `machine spread` plans from the cluster file alone, and works in rounds of at most one move for each shard. `machine remove` is the same with some servers left out.

| Question | Chosen | Lost |
|---|---|---|
| Where may a replica go? | Shards stay on groups of three, and each is witnessed by another group | Evening out single replicas would use a seventh machine at once. But then almost any two machines share a shard, so losing any two stops something, and Raft uses many more paths |
| How is it resumed? | It plans again from the file | A saved plan goes stale when anything else changes, and needs rules for that |
| Who copies the file? | The operator's command, or the operator | Sending it over the operators' port needs no script. But an operator's certificate could then do what only the holder of the cluster's folder can now, and servers would write to their bundles |
| Do witnesses spread? | Only if they must | They are 1% of a machine's time |

**What went wrong.** The first planner took any move that was legal, from the leaving servers first. If the target in the same site was still a witness, it took one in another site, and for some rounds one site held two of three replicas.
The random test found that on its third seed. Now sources and targets are paired by site first, and each move comes after the one that clears its way.
A plan that was cut short could also leave a replica and a witness that had to swap places, so a witness may step aside first.

**A limit.** With exactly six servers, a shard cannot go from one group to the other, since its replicas and witnesses would have to swap places. Moves by hand, or a removal that was cut short, can leave them uneven until a seventh is added.
