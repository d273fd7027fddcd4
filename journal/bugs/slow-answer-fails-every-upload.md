# An upload that needed over a minute to drain never succeeded, whatever the timeout

**Kind:** hang of backups. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** With `timeout=5m`, a proxy took 65 s to pass an upload on. `tollgate backup` hung up after 60 s, and sent the same piece again and again.

**Cause.** The S3 client's transport waits one minute for an answer's header. That fired before the place's own watch.

**Fix.** It now waits for as long as the watch can: the place's timeout, and ten minutes. It keeps a limit because requests for credentials use it too.

**Test.** `TestOnlyThePlacesTimeoutEndsAnUpload`.

**Cost.** None.
