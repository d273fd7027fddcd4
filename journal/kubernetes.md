# Kubernetes

Operators who run everything on Kubernetes had only a systemd unit to copy from. The usual manifest for a database, one StatefulSet with an init container that prepares an empty disk, breaks two of our rules: a server's key goes to its own machine only, and a replaced disk must never be formatted.

| Question | Chosen | Over |
|---|---|---|
| Who has a key | A StatefulSet and a Secret for each server, from a template with two blanks | One StatefulSet. Its template cannot name a Secret by ordinal, so every pod would have all six keys. `subPathExpr` hides the others, but then a renewed certificate never reaches the running pod |
| Formatting | A Job, run once by hand | An init container, which cannot tell a new cluster from a replaced disk |
| Placing | A label on each node with its server's number | Anti-affinity. It counts only running pods, so two Jobs in turn could bind two servers' volumes to one node, and it would not keep a server in the site that the cluster file gives it |
| The sync marker | An `emptyDir` in memory, so a new pod rejoins | The host's `/dev/shm`, which saves that rejoin, but which the `baseline` and `restricted` standards forbid |
| Updates | `OnDelete`, and a loop that waits | Rolling updates, which would restart all six StatefulSets at once |
| Liveness | No probe | `/healthz`. A server that waits for others gains nothing by being killed |

Only the chosen column was run.

## The trial

There was no container runtime, so the page's own commands ran against Kubernetes 1.34.3's API server, controller manager and scheduler, with seven made-up nodes and local volumes. A script took the kubelets' part. It started each pod's command in network and mount namespaces of its own, as user 65532 on a read-only root, changed Secrets by swapping a link as a kubelet does, and wrote a hosts file in place of DNS.

Each of two runs had 16 shards on two cores, and one terminal that paid a few times a second. It went through a replacement of every pod, a renewed certificate, a killed container, two evictions at once, a published setting and a lost node. All 488 and 489 payments committed, and both audits passed. The disruption budget refused the second eviction.
The second run also shipped its logs to a mock of S3, and was restored from there with all 489.

**A wrong guess:** that a ready pod means a whole shard. In the first run `status --whole` still failed just after the new pod's `/readyz` had passed, and in the second it did so five times during six restarts, at one try in 2 s. So the page's loops wait for both.
