# A payroll in "Kuwaiti Dinar" or "NZ dollars" was paid in the payer's currency

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** An ignored column said `Saudi Riyal (SAR)` or `UK pounds`, or a title said `HK dollars` or `$US`, and the file was paid.

**Cause.** A cell counted only if every word of it was known, and a word before "dollars" that was not known was passed over. So each gap in the lists let money through.

**Fix.** An unknown word now counts against the file. A cell counts if it ends with a currency, and any word with a capital before a currency's name may be its country. Two capitals are looked up as a region. The third column of a file with no headings is judged as an ignored one is.

**What is left.** A currency that is given only by a name that is not listed, such as "Ghana cedi" with no code, is not seen.

**Test.** `TestAPayrollThatMentionsAnotherCurrencyIsRefused` and `TestOneCountrysDollarIsNotAnothers`.

**Cost.** A title such as "Payroll Dollars" is refused, with its words named.
