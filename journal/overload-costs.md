# Making an overload cheaper

## The problem

Under [the former rules](admission.md#what-lost), once clients held back, the profile of a storm had nearly the same shape as that of the best rate. Refusals, handshakes and the hostile gateway were only a tenth of it,
and the drill still missed its target. To do better, a payment had to cost less in a storm than on a good day. A quarter of a server's time went to reading and writing
single messages, for terminals that were waiting anyway.

## The options

The first table compares variants in the storm alone, with 142,500 payments offered a second, in the order in which they ran. The host was busy for the first five and the ninth, so compare neighbours.
A *patient* client does not send a probe while it has a call outstanding. Each of 4,000 terminals had been spending two refusals a second to learn what its next answer would have told it.

| Variant | Commits a second |
|---|---|
| No change | 27,709 |
| [A queue](admission.md) of 150 ms | 28,612 |
| Patient clients, and slower writes to refused terminals | 28,864 |
| Clients that are holding back send in batches | 34,910 |
| Fenced payments go first | 32,848 |
| Polls get a quarter of a window | 36,210 |
| Patient, batches, fenced first, and 150 ms | 38,692, and later 39,620 |
| No change | 37,275, and last 38,120 |
| Patient, batches, fenced first, and 100 ms | 34,737 |
| Patient, batches and fenced first | 43,529 |
| All of these, with still slower writes | 40,945 |
| Patient, batches, and 200 ms | 42,588 |

Timing could not tell small changes apart, so most of the others were judged by counts and by shares of the profile.

| Change | Result | Kept |
|---|---|---|
| Write to a refused terminal every 40 ms. | 19,600 and 18,400 commits a second became 21,800 and 19,300. At 100 ms it was 21,200. | No longer |
| Make that up to 200 ms, as the retry hint grows. A gateway still waits at most 40 ms. | Writes fell from 21% of the profile to 15%. The full drill kept 0.75 and 0.78. | No longer |
| Pause the reading of a refused terminal. | A terminal sends 13 requests a second, so there is nothing to batch, and each pause costs a timer. Without it, applying entries took 20% of a leader's time, against 18% and 20%. | No |
| Let a busy door read for as long as all its other work took. It had written for 50 ms and then read for 1, admitting 20 requests in one round and 4,000 in the next. | Half as many connections waited to be read. | Yes |
| [Keep recent records in memory](storage.md#looking-up-new-ids), because retries, polls and late votes each read Pebble. | Finding payments fell from 6.5% of a leader's time to 4%. | Yes |
| Make a large checkpoint wait for 48 entries. Each had written all open work, which the next one deleted. | Checkpoints and Pebble fell from about 16% of a server's time to 11%. | Yes |
| Let clients batch for 200 ms (`2062197`). | With this and other variants, `failover` had a p99 of 14 to 20 s in six runs of eight. | No |
| Give polls half a window. | There were no fewer polls. | No |
| Rank a wait for an outcome above new work. | One member could crowd out the others. | No |
| Keep every terminal off the leaders. | The followers became full instead: 22,500 commits a second against 22,900. | No |
| Use a faster sort and compressor for checkpoints. | Their shares of the profile were 4.0% and 3.1% before, and 4.4% and 3.0% after. | No |
| Use larger memtables and rarer checkpoints. | This saved about 4% of a leader's time, but took 150 MiB more and made commits less even. | No |
| [Compact later](late-compaction.md). | It only put the work off. | No |

## The choice

Three changes remain: a busy door's share of time for reading, recent records in memory, and checkpoints that wait.
The batching by clients and the slower writes were kept at first. They went when [admission](admission.md) was redesigned, since a client now sends only what its window allows.

## What we got wrong

- **The whole drill did not confirm the gain, and we claim none.** [The runs](measuring-overload.md) before and after these changes cannot be told apart.
- The slower writes also delayed grants and renewals, so a flood on one shard cost a gateway its leases on another. Those and timeouts are now sent at once.
- The slower writes outlasted the overload, and held waits at 200 to 300 ms for two seconds on servers that were 40% idle. They now end when the queue does.
- The larger checkpoints raised the memory of an open payment from 903 bytes to 1,003. That [is mended](pile-up.md#the-second-round).
