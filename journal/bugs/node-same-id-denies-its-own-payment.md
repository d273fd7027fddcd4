# Node's `sameId` said that a payment's answer and posting were not its own

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** With a leg's account given as a string or a number, the payment committed, but `sameId(id, payment.id)` was false. A consent whose account or token was given so declined everything.

**Cause.** The client takes such values on purpose, but compared them to a `bigint` with `===`.

**Fix.** `newId` and `sameId` read their arguments as every call does, which makes them `bigint`s. `checkConsent` does so for a consent's accounts and tokens, and refuses one that is no whole number as `MALFORMED`. Go's types allow no such slip.

**Test.** "an id is the same whether its anchor was given as a string, a number or a bigint" and "a consent's account and token may be strings or numbers, as those of terms may", in `sdk/node/test/offline.test.ts`.

**Cost.** None.
