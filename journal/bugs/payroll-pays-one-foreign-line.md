# One line in `US$` among references was paid in euros

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes to payrolls.

**How it showed.** In a file with no headings, a third cell of `US$`, `£` or `RUB` passed if most others were references.

**Cause.** [A fix](payroll-column-hides-its-currency.md) judged that column as an ignored one, where such a cell counts only among other currencies.

**Fix.** With no headings, a cell that is only a currency counts by itself, unless it is a surname too.

**Test.** `TestOneLineAmongOthersCanNameACurrency`.

**Cost.** None.
