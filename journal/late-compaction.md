# Not putting compaction off

## The problem

Pebble's compaction took 5% to 13% of a server's time in a storm, and almost none while the drill measured the best rate, because the store was younger then. It looked like the largest cost left to remove.

## The options

One option was to stop compacting until an overload ends. That would move the work into the recovery, which has less time to spare, so it was not built.

The other was to let twice as many of Pebble's files overlap before compacting (`ec5074d`). Both settings ran side by side, on one shard at 20,000 payments a second.

| | As it is | Twice as many |
|---|---|---|
| MiB compacted in 2 minutes | 620 | 127 |
| MiB compacted in 8 minutes | 2,705 | 2,479 |
| The longest compaction | 0.5 s | 2.2 s |
| The p99 with keys that are not in time order | 138 ms | 300 ms |

## The choice

The setting stays as it was. The change would have helped a drill of 20 s, and nobody else.

## What we got wrong

After two minutes it seemed that four fifths of the work had gone. It had only been delayed, and a longer run was needed to show that.
