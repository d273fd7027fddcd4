# A payroll that was titled "(RUB)" was paid in euros

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** So was one with the comment `# All amounts are RON`, or a column of `USD - US Dollar` or `Swiss franc`. The command exited with 0.

**Cause.** Fourteen codes that are also words counted in a title only after "in" or "currency". A cell counted only if it was one label, and half of its column was too. Few names of currencies were known.

**Fix.** One function, `labelsIn`, finds the currencies in a title, a cell, a reference with no heading and the end of a cut amount. Every code in capitals counts, but for ALL and TOP before another word. A cell counts if it says nothing else, and one with a code needs no others beside it. A second tester then got [more names](payroll-pays-u-s-dollars-as-canadian.md) past it. Only common English names are known.

**Test.** `TestAPayrollThatMentionsAnotherCurrencyIsRefused`.

**Cost.** A title such as `BOB SMITH`, or a column of initials with `AMD` in it, is refused with a message that names it.
