# Node's payAll of a long list stopped the whole client

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A list of 500,000 held the event loop for 11.7 s, and a lease ran out.

**Cause.** [An earlier fix](pay-all-sends-terms-changed-after-the-call.md) checked and encoded every proposal before the first await. Only copying them then still took seconds.

**Fix.** It [copies into flat arrays](../keeping-leases.md#node-keeps-its-event-loop-free), and checks each proposal at its turn. If even that would lose a lease, it sends nothing, and refuses the list as `TOO_LARGE`.

**Test.** [Its script](../../internal/lab/bugs/README.md), and "payAll sends nothing of a list whose copy would lose a lease" in `sdk/node/test/leases.test.ts`.
