# Node's payAll of a long list stopped the whole client

**Kind:** other promise. **State:** partly fixed. **Found by:** a tester of the clients.

**How it showed.** A list of 500,000 held the event loop for 11.7 s, and a lease ran out.

**Cause.** [An earlier fix](pay-all-sends-terms-changed-after-the-call.md) checked and encoded every proposal before the first await.

**Fix.** It only copies them then, and encodes each as it begins.

**Test.** "payAll encodes only the start of a long list before it lets renewals and votes through" in the Node client. The tester's script keeps its lease.

**What is left.** The copy takes about 10 µs for each proposal. A million held the event loop for 11.9 s, and lost a lease that `62de3b6`'s client kept. [Its script](../../internal/lab/bugs/README.md) is expected to fail.
