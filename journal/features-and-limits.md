# Each feature beside its limit

**The problem.** Payments by gateways have been tuned for a long time. Nobody had timed a bank's file of accounts, a long payroll, or payments through Node, gRPC or JSON. The old timing of the rest no longer ran to its end.

`go run . features` in compare/ times them all. These are single runs at `6e45a7a5`, before the changes below, on an idle machine of 32 cores, with two shards of three servers.
*Small* is 1,000 accounts and as many payments, and *large* is a million. Go and Node use frames. The times of Node and the command line include starting, about 220 and 35 ms.

| Feature | Small | Large | A plain limit | Large, over the limit |
|---|---|---|---|---|
| Payments a second, one at a time: Go; Node; gRPC; JSON | | 266; 260; 304; 314 | 650 to 1,300: one or two [bare chains](handoffs.md#beside-the-bare-chain) each | 2 to 5 |
| The same, 50 at a time | | 8,113; 7,549; 8,327; 8,069 | 50 times that | 4 to 9 |
| In bulk, Go | | 154,939 | 400,000: two shards' budgets for a member | 2.6 |
| In bulk, Node | | 25,024 | Go's rate | **6.2** |
| Opening a range of accounts, ms: Go; gRPC; command | 7; 7; 50 | 797; 994; 1,081 | Not computed | |
| Opening scattered accounts from a file, ms | 92 | 28,554 | Opening a range | **26** |
| A payroll, ms. The large one has 200,000 lines | 271 | 13,081 | 1,300, at Go's rate in bulk | **10** |
| The same payroll again, ms | 159 | 18,420 | The same | **14** |
| Listing accounts, a second | 71,769 | 29,484 | 31,250: a member's budget | 1.1 |
| A statement's postings a second: Go; Node; gRPC; JSON; command | 35,836; 20,926; 36,224; 26,477; 23,173 | 43,251; 35,947; 43,542; 33,115; 35,075 | 40,000: a member's budget | 0.9 to 1.2 |
| The feed's, likewise | 114,450; 54,940; 126,668; 57,204; 61,594 | 269,236; 194,442; 315,712; 113,788; 94,447 | 320,000: that budget on two shards | 1 to 3.4 |
| Reading a settlement, ms: Go; gRPC; JSON | 3.5; 4; 2.9 | 3.6; 3.6; 3.1 | 0.8: one chain | 4 |
| Closing a period, ms: Go; gRPC | 12; 6 | 26; 21 | Not computed | |
| `backup`; `export`, ms | 168; 64 | 1,742; 2,140 | Not computed. Each is one pass over the data | |
| `audit`; `audit --full`, ms | 164; 215 | 2,584; 8,593 | One pass, as `backup` | 1.5; 4.9 |
| From a backup: `init`; one server's `restore`, ms | 57; 51 | 581; 566 | Likewise | 0.3 |
| From shipped logs, likewise | 4,164; 72 | 12,187; 2,052 | 4,000 to see that the old cluster has stopped, and 7,500 in which it made those payments | 1.1 |

The gRPC stream and voting were not timed. Several limits are budgets, which an operator can raise, and not the hardware's.

## What was changed

Three runs each, in turn, on an idle machine of 32 cores, with two shards and no compiler's profile. They ran `account open --file`, `pay --file` and `sdk/node/bench/pays.ts` against `tollgate up`.

| | `6e45a7a5` | `25e09125` | The limit |
|---|---|---|---|
| Opening 500,000 scattered accounts, s | 15.2, 14.2, 17.8 | 2.8, 2.7, 3.1 | 0.5 |
| A payroll of 200,000 lines, s | 12.4, 13.5, 16.4 | 4.5, 5.2, 6.2 | 1.3 |
| Node's payments a second, in bulk | 26,291, 21,403, 22,699 | 36,772, 38,646, 29,187 | 155,000 |
| Its processor time for each, µs | 49, 63, 63 | 36, 35, 46 | Go's 2.9 |

All three are still four to six times their limits. The changes were timed only together there. What each gains by itself is from busy cores, below.

**Reading a file.** I expected the servers to be the cost of the worst gap, and three quarters of it was the reader of CSV, at about 35 µs a line. It split the file four times, searched every line for headings under each wrong separator, and ran several regular expressions on each cell.
Now it splits once for each separator that the file has, and a cheap test comes before each pattern. `BenchmarkLongFiles` gives 3 to 8 µs a line on busy cores. The old and new readers gave the same lines and errors for 30,024 random files, of which 3,367 were accepted.

**Every shard kept the whole file.** A door sent each request whole to every shard, which logged it and kept it for ever as an act. So the cost was the file's size times the shards. A request of 256 or more single accounts is now dealt out.
With 100,000 accounts and 16 shards, on four busy cores, the servers took 1.3 s of processor time in place of 7.3, and a backup 1.9 MB in place of 7.7. The price is that `tollgate acts` shows such a request once for each shard.
A request that has any longer run stays whole, since that run would show in several shards' lines and could be counted twice.

**A payroll's ids all have one time.** A shard keeps 98,304 ids in memory for each 256 ms, so every later line was looked up on the disk, by every replica. The last range to fill may now have eight times as many, in 16 MB.
A longer payroll still goes to the disk, as does one that takes over about 16 s on a shard that has other payments. Spreading the ids over time would cure both, but what a restore calls lost depends on an id's time.

**Each step of a draw decoded its whole remittance,** which was nearly a third of the time of applying a payroll. It now reads only the hold's id. This and the last change were not timed apart.

**Node** drew randomness for each id, made two buffers for each request in a batch, and checked each bulk payment twice. What is left is spread thinly over the garbage collector and the protobuf library. A hand-written encoder, as the Go client has, was not tried.

## What is left

- **A repeat of a settled payment takes about 50 µs on each replica,** against about 10 for a new one. `store.getRow` seeks twice in Pebble, walks an extent's blocks in order, and opens the file again. That is most of a payroll's second run.
- **Callers that wait for each answer are held by the beat,** whichever interface they use.
- **JSON takes a connection for each call that is under way,** and a gateway has 64 at a door. Beyond that the oldest is closed, and its call fails. A pool must be bounded: Go's, with only 50 callers, dialled more.

## Tried by someone else

Lists that are dealt out by shard were opened on real servers, and no account was lost or opened twice.

- At version 3, with one server of `71c58930`, 3,000 accounts were opened and repeated, and that release's `audit --full` passed. A list with one conflict opened nothing.
- Twelve lists of 2,000 were opened while two shards became six.
- After a restore to before a list, `later.jsonl` named all its 3,001 accounts. Each line has only one shard's part, which the manual did not say.
- A shard whose part is empty records an act with no runs. That is only untidy.
