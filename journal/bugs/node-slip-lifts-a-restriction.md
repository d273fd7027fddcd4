# In Node, a missing or empty value lifted a restriction

**Kind:** a mistake that fails open. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `confine(till, { accounts: [] })` was sent as no restrictions, and so were `{ limit: 0n }`, `{ accounts: undefined }` and `undefined`. `setInviters(undefined)` was sent as the list that lets anyone invite.

**Cause.** The API takes what is missing, empty or zero for none. The command line has `lift` and `clear` for that, and refuses an empty `set`.

**Fix.** Node refuses these as malformed, before it sends anything. `{}`, `{ suspended: false }` and `setInviters([])` still lift, and restrictions that were read from the cluster can be sent back.

**Test.** "what is missing or empty is not taken for the lifting of a restriction", in `sdk/node/test/offline.test.ts`.

**Tried and dropped.** On paper: the same in Go. There an empty slice or a zero is how a field is left out, and `Restrictions` says so.

**Cost.** A caller that wrote `accounts: []` or `limit: 0n` for "any" must leave the field out.
Restrictions that were read can be sent back unchanged. A changed copy is refused if an empty field in it would lift what the terminal has now.
