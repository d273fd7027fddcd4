# A payroll was refused for the name LI YUAN, or the date 15-Jan-2027

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fixes to payrolls.

**How it showed.** So were the titles "in euros and cents" and "Thousand Oaks office". Nothing was paid.

**Cause.** [Three](payroll-column-hides-its-currency.md) [new](payroll-cuts-a-whole-amount-before-words.md) [checks](payroll-in-euro-cents-is-paid-in-euros.md) went too far.

**Fix.** Two capitals before a surname do not make one cell count by itself. A day before a month and a year is no number. "And cents" scales nothing, and "thousand" does only after "in" or a bracket.

**Test.** `TestOneLineAmongOthersCanNameACurrency`, `TestAnAmountIsNotCutBeforeItsCurrency` and `TestATitleThatScalesTheAmountsIsRefused`.

**Cost.** None.
