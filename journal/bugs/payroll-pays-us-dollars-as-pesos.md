# A payroll "in US dollars" was paid in pesos

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** So was one in Swedish kronor from an account in DKK, and one in yen from an account in CNY.

**Cause.** A word stood for a sign, and so for every currency with that sign. The country before it was dropped.

**Fix.** Each word has its list of codes. After a country, it stands only for that country's.

**Test.** `TestOneCountrysDollarIsNotAnothers`.

**Cost.** None.
