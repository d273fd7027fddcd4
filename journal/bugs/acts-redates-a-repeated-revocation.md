# `acts` gave a repeated revocation only its later time

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operators' record.

**How it showed.** A terminal was revoked while shard 0 was down, and again when it was back. The first line vanished from `tollgate acts`.

**Cause.** Like records of different shards were joined however far apart they were, under the time of the lowest shard.

**Fix.** Records are joined in order of time, only within a minute, and under the earliest time.

**Test.** `TestARepeatedCallKeepsTheTimeOfItsFirstRecord`.

**Cost.** A call that takes over a minute to reach every shard is listed twice.
