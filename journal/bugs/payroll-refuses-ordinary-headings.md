# A payroll with an ordinary heading or title was refused for the wrong reason

**Kind:** other promise. **State:** fixed. **Found by:** a tester, which was a model.

**How it showed.** Under `Amount (EUR)`, or the title `Payroll for January 15, 2027`, the refusal said that the first cell was no account's number.

**Cause.** No heading could have a currency's code. And a title with digits in two cells passed for a payment, so the headings below it were never looked for.

**Fix.** A heading may name its currency. Only a row that begins with a number ends the search for headings, and a first row that cannot be read is said to be perhaps a title or headings.

**Test.** `TestAPayrollAsPeopleWriteItIsPaidAsACleanOne`.
