# A witness that was down kept the first life of a shard that had begun again

**Kind:** hang. **State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** An unborn shard [began again](unborn-child-that-loses-its-disks-blocks-growth.md), and was born, while one witness was down. That witness then refused the shard until an operator removed its records.

**Cause.** A witness gave up a life only while the shard was still unborn.

**Fix.** Its record notes that it has seen the life only unborn. Such a record gives way to a leader or candidate of another life at any time.

**Test.** `TestAWitnessThatWasDownUntilTheBirthFollowsTheNewStart`.

**Cost.** One field in the witness's page, from version 3. Until an upgrade is finished, the runbook's step is still needed.
