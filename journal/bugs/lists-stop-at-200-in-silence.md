# Two lists stopped at 200 for each shard, and did not say so

**Kind:** success that was not earned. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `payment pending --authorised-by` and `evidence` showed 200 of each shard. An operator could not find the rest of what a thief had authorised.

**Cause.** A survey had a limit, and no way to read on.

**Fix.** A terminal's authorisations come in pages, in the order of their ids, so none is skipped when others are captured meanwhile. The evidence comes whole, since a shard keeps at most 1,024 pieces. A cluster before version 3 cannot do either, so the commands then fail if a list may be cut short.

**Test.** `TestAListOfAuthorisationsIsWhole`, `TestAListOfEvidenceIsWhole` and `TestAListOfAuthorisationsThatMayBeCutShortFails`. `holders` lists only the longest queues, and now says when there may be more: `TestAListOfQueuesThatIsCutShortSaysSo`.

**Cost.** Three new fields in version 3's messages, and in the API. Each page looks at all of the shard's open payments.
