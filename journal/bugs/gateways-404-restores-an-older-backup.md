# A proxy's 404 made `recover` restore an older backup

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** A proxy answered one read of the newest backup with its own 404. `recover` restored the backup before, without the ten payments between them, and did not say why.

**Cause.** The S3 client makes up the code `NoSuchKey` for any 404. That was taken for the store's word.

**Fix.** An object is missing only if the answer has S3's own form. Any other 404 is repeated, and then is an error.

**Test.** `TestARequestThatFailsOnceIsRepeated`.

**Cost.** A store that sends no body with its 404 gets an error where a missing object would have been passed over.
