# A payroll in dollars was paid in euros

**Kind:** wrong answer (P124). **State:** fixed. **Found by:** a tester, which was a model.

**How it showed.** With no headings, `100,2500.00,USD` was paid in euros, with the reference `USD`. So were dollars under `Currency code`, percentages under `Amount (%)`, and `100,20,50` as 20.00.

**Cause.** A column was judged by its place, or by its heading's letters, and whatever was not known was ignored.

**Fix.** [A column is used for what it is, or refused by name](../amounts.md#files). A payroll that has begun goes on with its lines as they were read then.

The first fix still paid in euros under `# amounts in USD`, `Currency: TRY` or a column of `US Dollar`, and paid `Amount` beside a different `Net pay`. Those are refused too.

**Test.** `TestAColumnIsUsedForWhatItIsOrRefusedByName`, `TestAPayrollThatSaysItMeansSomethingElseIsRefused` and `TestAPayrollThatWasBegunKeepsItsLinesAsTheyWereRead`.
