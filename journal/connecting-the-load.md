# How the load generator reconnects

## The problem

After every server had lost power, 42,652 answers took over 2 s, mostly while 250,000 terminals reconnected. That run did not record where the time went. So we rebuilt one load process's share of it:
15,600 terminals on two threads, and three servers of four threads that are killed and started again.

The time was in the load process. Its handshakes were several seconds of work, and Go runs what is ready in order, so an answer that had arrived waited behind them. So did each handshake, until it
timed out and began again. A real terminal has a processor to itself and has no such problem.

## The options

Each row covers the 16 s after the restart, on a shared machine. Where a cell has two results, there were two runs.

| The load process | Handshakes that a door runs at once | Answers over 2 s | Failed handshakes | All back after |
|---|---|---|---|---|
| All terminals dial at once. | One | 1 of 2; 2 of 16 | 101,782; 98,901 | Never |
| All dial, but their handshakes run one after another. | One | 0 of 4,738; 0 of 3,249 | 99,708; 98,892 | Never |
| **128 dial at once.** | One | 0 of 103,983 | 0 | 9.7 s |
| The same, in 8 processes | One | 0 of 101,148 | 12,165 | 6.1 s |
| The same | No limit | 2 of 110,923 | 0 | 3.1 s |
| The same | Two | 0 of 100,449; 0 of 98,300 | 2,547; 0 | 3.6 s; 2.8 s |

That limit leaks. An attempt gives up its place after 100 ms, on the grounds that its server must be silent, but in a process that is behind every attempt takes that long. One process had 1,300 attempts under way,
all timing out, and never recovered. This and [slow keepalives](idle-clients.md) were why losing every server later cost 134,660 payments, where it had once cost 4,697.
A firmer limit (`6df3793`) gave up a place only while the process had nothing else to run.

| `blackout --full`, with about 330,000 clean payments | Failed | Answers over 2 s | Waits normal after |
|---|---|---|---|
| The leaking limit, with 8 load processes | 233,640 | 252,686 | Never |
| The firmer limit | 5,108 | 1 | 18.5 s |
| The firmer limit, with 25 processes; then the same on a quiet machine | 3; 7 | 0 | 7.75 s; 6.25 s |

The failures that we traced in the last row had been open at the kill, and reached their deadline while their voters reconnected, or were still queued for a lease.

## The choice

In a load process with over 1,000 terminals, handshakes compute in turns, and nothing limits how many wait for their servers. That replaced the leaking limit, which [made answers look late](bugs/late-answers-after-a-blackout.md).
Smaller processes take no turns. **The firmer limit was undone** (`692184c`), because two reviewers found that it made
the load gentle just when the servers were busy, and because it had been added after a failure. Since terminals that share a processor still arrive one after another, `blackout` adds 62,500 callers, 15,000 at a time, who replay the
first message of a handshake and hang up. Those exposed [a stall in new leaders](fitness.md#a-handover-cost-too-much).

## What we got wrong

We guessed that running the load's handshakes one after another would be enough. It made the answers prompt, but nearly every dial still expired in the queue. Now a dial's time begins with its first turn, and those that have begun go first.

We also blamed the load for too much. Without the firmer limit, `blackout --full` failed 13,044 payments and held 17 elections. The load ran 2.1 s late, but [the elections were the servers' own fault](reconnecting.md).
