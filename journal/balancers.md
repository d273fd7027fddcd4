# Doors behind a load balancer

## The problem

A welcome listed the addresses that doors listen on. A terminal outside a balancer cannot reach those, and spent 5 to 21 s on them after one reset connection. Logs named the balancer as every caller, and curl found no name that it had dialled in any certificate.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who knows that there is a balancer? | The cluster, which advertises its address. Terminals are other people's, so they should need no setting. | Only `OnlyThese` in each terminal. It stays, for a cluster that only some reach through a balancer. |
| One address, or one for each server? | One for each, which may all be the same. | Only one, which would rule out NAT, and streams in two sites. |
| What are operators told? | The doors' own addresses, since they call each server. | The balancer's. |
| Is a named proxy's header optional? | No. If the proxy sent none, a caller could write its own. | Telling by the first byte, which would let operators share the proxy's address. |
| Where is it read? | By `go-proxyproto`'s parser, while the caller is a stranger, so the limits on bytes, reads and time hold. | The library's listener, whose connections hide the socket that the poller needs. |

`TestClientsBehindHAProxy` runs [the recipe](../docs/balancer.md). In one run, six payments that each followed a reset took 4 to 17 ms in Go, and six took 22 to 27 ms in Node. The clients' new rule for dialling has the credit for that.
