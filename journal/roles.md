# Operators' roles

## The problem

Every operator had every power. So whoever watched the console, or restarted servers at night, held a key that could open an account with a balance and make any member its delegate.
[The record of acts](acts.md) would show that, but only afterwards.

## Where a role is kept

| Option | Why not |
|---|---|
| In the replicated state, set by a call | Some role must be allowed to set roles, and could raise itself. Draining and vouching must work when no shard has a leader. A restore would bring back a role that had been taken away. |
| In the cluster file | Whoever runs servers edits that file. |
| **In the certificate** | Chosen. Only the authority's key gives a role, and that is offline. Its cost is that changing a role means a revocation and a new number. |

The role is the first part of the URI's path, and not an addition to it. Code that does not know a role then refuses the certificate, where it would have overlooked an addition and given every power.

## Where it is checked

A check in each handler is forgotten by whoever adds the next handler. And operators do not only use the operators' service: freezing an account and setting its delegates are also requests on the terminals' stream.
So one table lists every call of both services, and the door consults it for streams, gRPC and JSON alike. A call that it lacks is refused to the limited roles, and `TestEveryCallHasARole` names it.
Shards know nothing of roles, so no format changed.

A door keeps one record for each number, over all its connections. The role is not in that record, but with each connection. Otherwise a reader would have had every power at any door where a certificate for the same number, with every power, had come first.

## Calls that were hard to place

- **Revoking.** Whoever may touch accounts may revoke a terminal, since that is how a theft is stopped. No limited role may revoke an operator, or it could shut out all who might stop it.
- **Audits and backups** only read the books. But a cut is logged, and takes room and processor time on every server, so a reader may not take one.
- **Ending a lease** may be needed by whoever is on call and by whoever looks after an account, so both may.

## Failed authentications

The log had one line a minute for each port, whatever the reason. A scan of the ports would therefore hide a revoked server that was trying to get back in. Now each of nine reasons has its own line a minute, and its own counter.
Counting by name or by address was left out: outsiders choose both, so neither has a bound.
