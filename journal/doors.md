# Machines that are only doors

**Problem.** Every terminal ended its TLS in a process that held money, and a flood of handshakes took the leaders' processors. A door had to become a machine of its own,
which is worth less to a thief, and which terminals use with no change to the first release's clients.

**Chosen.**

| | Chosen | Over |
|---|---|---|
| What makes it a door | An organisational unit in its certificate. A server takes that certificate only for a number that its own cluster file has as a door | A role of its own in the URI. Clients check a receipt's signer by that role, so released ones would refuse every receipt |
| What others believe | A list of the messages that serve a terminal, in `peer.aDoorMaySend`. Its header's version and id clock are dropped | A list of what is forbidden, which a new message would slip past. A thief who could raise the id clock would expire every id for good |
| How terminals find it | The welcome has an address for each number, as before, but one that a terminal should not use has a door's. A server with replicas answers as a drained one does | Empty addresses, on which the released Node client throws. A new field, which old clients would ignore |
| If no door is within reach | The other servers list themselves again | Refusing. Then adding a door that has not started would stop every terminal |
| Draining it | Another server confirms the operator, has the act recorded, and tells the door | Letting it send the record itself, which is an operator's call |

**What it does not give.** A door says who its callers are, and has the keys of session tickets. So its thief is every terminal. Ending that needs each request to be signed, and checked by a leader.

**Guessed wrong.** That commands would learn the other servers from a door's welcome. A welcome that says leave ends the connection, so they ask `Describe`, which a door does answer.
