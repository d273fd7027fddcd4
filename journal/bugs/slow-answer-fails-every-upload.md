# An upload that needs over a minute to drain never succeeds, whatever the timeout

**Kind:** hang of backups. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P121 and P464 need uploads to end. internal/server/archive/calls.go says that a call ends "never because it is slow", and allows ten minutes.
**Takes:** a slow or shared link, or a proxy, that takes an upload's bytes at once and needs over 60 s to deliver them.

**How it showed.** Expected: with `timeout=5m`, `tollgate backup` waits 65 s for its 800 kB, and succeeds.
Got: it hangs up after 60 s, and sends the same piece again. A longer run saw that three times in 190 s. It shows no error, only "copied 1 MB of the live state". Servers use the same code (read only).

**Cause.** `openBucket` (internal/server/archive/bucket.go:40) takes the S3 client's default transport, whose `ResponseHeaderTimeout` is one minute. That fires before the place's own watch.

**A fix to try:** set `ResponseHeaderTimeout` to zero, since the watch bounds every call.

**Test.** [Its script](../../internal/lab/bugs/testdata/slow-answer-fails-every-upload/run) is expected to fail. Its finder saw it in 3 of 3. The control, with 50 s, passed 2 of 2.
