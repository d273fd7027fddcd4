# In Node, a missing await lifted a required fee

**Kind:** a mistake that fails open. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `require(1, loadTariff())` and `{ fees: undefined }` lifted the fee. `confine({ member, number: null }, {})` resumed a member, `lease.put(v, undefined)` emptied a value, and a null `refunds`, `fences` or `voteLater` paid outright.

**Cause.** A promise has no fields, and null and undefined were taken for left out.

**Fix.** Every argument is [checked and copied in one place](../client-arguments.md), before its method runs.

**Test.** "… refuses each slip, and sends nothing", for each method, in `sdk/node/test/arguments.test.ts`.
