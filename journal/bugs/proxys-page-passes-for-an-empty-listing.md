# A proxy's page passed for an empty listing, and `recover` dropped the shipped logs

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** A proxy answered the listings of the logs with a page of its own, and status 200. `recover` restored none of the 20 payments that the bucket had.

**Cause.** The S3 client decodes any XML as a listing with no objects. Such a page also passed for a stored log, for a removal, and for a damaged object, which a restore passes over.

**Fix.** `checkForm` refuses a listing with another root element, and an answer to an upload or a removal that has a body. A download that fails its checksum with an unexpected size is damage only if a listing shows that size. Anything else is repeated, and then is an error.

Judging downloads by their content type lost, since tools that copy a place set types of their own.

**Test.** `TestAProxysPageIsNoAnswerOfTheStore`, and `TestNoFailedRequestChangesWhatIsVerified`.

**Cost.** A store must give each upload an ETag. A page of exactly the object's size still passes for damage, as does one that answers the read of a range.
