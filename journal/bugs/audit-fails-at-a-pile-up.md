# An audit could not finish while open payments credited very many accounts

**Kind:** other (P107). **State:** fixed. **Found by:** a tester of the fix for [audit-passes-a-held-link](audit-passes-a-held-link.md).

**How it showed.** With 300,000 payments to different accounts waiting for votes, the audit of a sound cluster exited with 4, and had summed nothing.

**Cause.** That fix lists those accounts in a shard's summary, which then passed gRPC's limit of 4 MiB on an answer.

**Fix.** The connections of audits and backups take answers of any size. They go only to the cluster's own servers. The tester's case then passed.

**Test.** `TestTheSummaryOfAPileUpCanBeRead` in `internal/ops/cut`.

**Tried and dropped.** Nothing.

**Cost.** The summary is still one message, which a server builds whole. It took 4.8 MB for 300,000 accounts.
