# A column of pounds was paid in euros

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A payroll with the heading `Amount (£)` was paid from an account in euros. A file of accounts did the same.

**Cause.** A heading was read by its letters alone.

**Fix.** A currency sign in an amount's heading must be that currency's. A tester found that this missed Excel's plain CSV, so a heading that is not UTF-8 is read as Windows-1252. A payroll that is already partly sent goes on.

**Test.** `TestAHeadingsCurrencySignMustBeThePayers` in `cmd/tollgate`.

**Cost.** A sign that Unicode's tables do not give for the currency must be removed from the heading.
