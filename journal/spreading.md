# Spreading shards over added machines

**Problem.** Doubling 6 machines of 16 shards took 24 commands of `move`, each with a copy of the cluster file and a wait. A server that had been emptied could never be removed.

**Chosen.** `machine spread` chooses a target, and works towards it in rounds of one step for each shard. Before each round it looks at the servers, and finds the route again. `machine remove` is the same with some servers left out.

| Question | Chosen | Lost |
|---|---|---|
| Where may a replica go? | Shards stay on groups of three, and each is witnessed by another group | Evening out single replicas would use a seventh machine at once. But then almost any two machines share a shard, so losing any two stops something, and Raft uses many more paths |
| How is it resumed? | The target is kept in `plan.json`, for the same servers and shards | Planning afresh from half way [could find no target](bugs/remove-refuses-to-finish-its-own-plan.md) |
| Who copies the file? | The operator's command, or the operator | Sending it over the operators' port needs no script. But an operator's certificate could then do what only the holder of the cluster's folder can now, and servers would write to their bundles |
| Do witnesses spread? | Only if they must | They are 1% of a machine's time |

**What went wrong.** The first planner took any move that was legal, from the leaving servers first. If the target in the same site was still a witness, it took one in another site, and for some rounds one site held two of three replicas.
The random test found that on its third seed. Now each step is refused if it lets a host or site stop the shard, by its replicas and witnesses together.
If a replica and a witness must change places, the witness steps aside first. If no server in its site is free, both move in one round. Stepping aside into another site, as it once did, gave that a replica and two witnesses.
