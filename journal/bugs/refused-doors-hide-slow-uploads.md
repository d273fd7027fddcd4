# `recover` replaced a running cluster behind a firewall that rejects, if its uploads had just slowed

**Kind:** lost data (P876). **State:** fixed. **Found by:** a tester of the fixes to restores.

**How it showed.** A firewall rejected the operator's connections, and uploads had taken 8 s for the last 11 s. `recover` marked the cluster, and kept 3 of 61 confirmed payments.

**Cause.** [The longer watch](slow-uploads-hide-running-servers.md) was only for doors that gave no answer. A refused connection passed for proof that no server was there.

**Fix.** A refusal is proof only if the door's address is this machine's, and can be bound. Otherwise the place is watched for 16 s, unless `--stopped` is given.

**Test.** `TestARefusedConnectionIsProofOnlyOnThisMachine`.

**Weighed on paper.** Waiting until the newest log is 16 s old by its date. That costs less, but a clock that is ahead would undo it.

**Cost.** Without `--stopped`, a restore of a cluster on other machines takes 14 s longer.
