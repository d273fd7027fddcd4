# Authorities that can be replaced

## The problem

A cluster had one authority for twenty years, and a server could not be revoked. The remedy for a stolen key was to restore a backup into a new cluster and enrol every terminal again.
A company could not bring the cluster under its own authority, and every terminal's key was made on the operator's machine.

## Where trust is kept

| Option | Why not |
|---|---|
| In the replicated log, changed by an operator's call | The thief of a server's key can forge any call, so it could revoke the honest servers. A server needs its trust before it can reach the log. A restore would undo revocations, and terminals cannot read the log. |
| X.509 revocation lists | A second file must arrive together with the first. Once Node is given a list, it wants one from each authority. |
| Revoke a server by rotating the authority | A lost disk would mean renewing every terminal. |
| **One public file, `ca.pem`** | Chosen. Servers and terminals already have it, one rename replaces it, and no call can change it. Its cost is that the operator must copy it. |

Revoked servers and retired authorities are comments in that file. A PEM block of another type would be tidier, but a library that ignores the type would then trust a retired authority.
The authority signs them, so that [a server with an old file can learn them from another](bugs/old-disk-brings-back-old-trust.md), which cannot invent any.
The file only grows, so a running server can refuse a stale copy without a clock. A revoked server keeps its number, and its next certificate has another URI.

## A company's authority

Trusting the company's root, and checking the URI, would let anyone who can get a certificate with a chosen name become an operator. So the company signs an authority whose key we made, and we trust that certificate alone.
This also keeps the rule that [only the first certificate is checked](strangers.md). Taking up a company's authority is then an ordinary rotation, and needs no second mechanism.

## Session tickets

A revoked server knows the [ticket keys](handshakes.md), and so could go on posing as any terminal. So does whoever made a server's certificate with a stolen authority. Making new keys is not enough, in four ways:

- A server that has not heard yet would pass the new key to the thief. So each key has the count of revocations and retirements that it was made under, and a server keeps only those with its own count.
- The thief could connect in time and ask for the keys late. So its certificate is checked again at each step of a swap.
- A handshake could open with an old key and end with a ticket under a new one. So each handshake keeps to the keys that it began with.
- A connection from a forged ticket could simply stay open. So all that came with tickets are closed, which costs a full handshake each.

`TestNoTicketOutlivesAWithdrawal` tries all four. We missed a fifth, in which the thief poses to a terminal: [a client that has heard must not use a ticket from a server that has not](bugs/revoked-server-resumes-session.md).

## Clients

A client reads its folder every two seconds. When the files change, it leaves its stream as it would a server that is draining. Waiting for the next reconnection would have been less code,
but then an operator could not tell a terminal that had been renewed from one that had not, and so could not know when to go on.

In Go, the folder travels as the session cache of the `tls.Config` that `LoadCredentials` returns. That is odd, but existing programs follow a rotation unchanged, and ordinary verification stays on.

## What it costs

`go test ./internal/server -run Rotation -v` rotates while three clients pay without a pause. In five runs on a busy shared machine, none of 25,813 payments failed. The longest wait in a run was 108 to 207 ms.
That is about the 100 ms after which servers dial each other again, once or twice. Renewing those connections before the retirement might hide it, and was not tried.

## What we guessed wrong

The first rotation on `tollgate up` never finished. That command kept its own connections open with the old certificate, and was rightly named as behind.
