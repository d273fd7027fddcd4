# A doubled slash in a prefix hid the backups

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** `backup` to `s3://ledger/prod//yearly` succeeded, and `backup verify` found nothing there. With such an archive, one revocation made the servers write thousands of objects.

**Cause.** Uploads and reads cleaned the prefix, and listings did not. A server entered a revocation again, with no pause, until a listing showed it.

**Fix.** The prefix is cleaned once, when the place is opened, so objects that are there already are found. A server whose listing lacks what it has just stored reports that, and waits.

**Test.** `TestADoubledSlashInAPrefixMeansOne`.

**Cost.** None.
