# The Java bank waited for ever for the rest of an answer

**Kind:** hang. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A door went dark after an answer's headers. The gateway never polled again.

**Cause.** In Java 17 a request's timeout ends at the headers.

**Fix.** The 3 s cover the whole exchange.

**Test.** [Its reproduction](../../internal/lab/bugs/README.md), which CI runs.

**Cost.** None.
