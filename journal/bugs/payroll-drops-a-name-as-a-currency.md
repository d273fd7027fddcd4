# A payroll paid "Li Yuan" with no reference

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** In a file with no headings, from an account in CNY, the third cell was taken for the currency and dropped.

**Cause.** [An earlier fix](payroll-pays-u-s-dollars-as-canadian.md) let any word stand before the name of a currency that only one country has. The same test decided what to drop.

**Fix.** Only the exact code or sign is dropped. Any word is kept as the reference.

**Test.** `TestANameThatIsAlsoACurrencysIsKeptAsTheReference`.

**Cost.** A third column of `euros` becomes each payment's reference.
