# Where terminals listen

## The problem

Every leader kept its own table of all 250,000 terminals. With many replicas on a machine, that is a copy for each: 256 million entries for a million terminals and 256 shards.
And the table died with its term, so at each election every door sorted and sent its whole list. Filing that [stopped a new leader for 190 ms](fitness.md#a-handover-cost-too-much),
which had earned a second structure, searched until it was filed.

## The decision

Each machine that has replicas keeps one table, whether or not it leads. Doors tell machines, and not leaders. A leader is shown the news only to send open invitations again,
and a new one invites whoever its shard awaits. An election sends nothing, and the second structure is gone.

With one replica on each machine, two of three lead nothing, and would pay for a table that they seldom use. For 48 such machines, by arithmetic:

| | Messages a second from a door, while terminals arrive | Tables | An election sends |
|---|---|---|---|
| A table for each leader, as before | 640 | 16 | Every terminal |
| A table for each machine, told at every tick | 1,920 | 48 | Nothing |
| **The same, but machines that lead nothing are told twice a second** | 704 | 48 | Up to half a second's news |
| Such machines keep only each door's list, and index it when they lead | 704 | 16, and 32 lists | Up to half a second's news, and the leader must file them all |

The last would bring back the pause or the second structure, to save little. `BenchmarkEveryTerminalArrives` is what a blackout costs each machine: filing 250,000 terminals allocated 28 MB in all,
and took 59 ms on a busy machine. That is spread over the seconds in which they come back, on machines that are otherwise the idle ones.

## Keeping it true

An election used to mend any mistake, so now nothing may go astray unnoticed.

- A machine that has lost a door's packets doubts it, and asks until a whole report has come. Asking once would not do, since the question can be lost too.
- A door reports afresh to a machine that has restarted, that has just been given a replica, or whose packets it has lost: those may have been invitations.
- A wary mesh drops messages with no gap in its numbers. So a wary door counts every machine as untold.

`TestEveryTableComesToAgreeWithTheDoors` loses news, restarts doors and moves replicas at random.
