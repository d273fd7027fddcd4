# A slow listing was taken for a silent one

**Kind:** hang. **State:** fixed. **Found by:** a tester of [the fix that caused it](stalled-listing-ends-backups.md).

**How it showed.** Over a link of 256 kbit/s, `recover` and `backup verify` failed on a sound place with "no answer for 10s".

**Cause.** Only an object counted as a listing's progress, and the S3 client yields none until it has a whole page.

**Fix.** The bytes of the answer count too.

**Test.** `TestAPageThatComesSlowlyIsNotSilence`.

**Cost.** None.
