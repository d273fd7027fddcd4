# A payroll in "U.S. dollars" was paid in Canadian ones

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes to payrolls.

**How it showed.** So were `US $`, `dollars (US)` and `Jamaican dollars`. From an account in euros, so were `South African rand` and a column of `BRL - Brazilian Real`.

**Cause.** [The first fix](payroll-pays-roubles-as-euros.md) read initials as words, and passed over a country that it did not know. One unknown word hid a cell's code.

**Fix.** Initials lose their dots. A word that looks like a country, and is not known to be the payer's, makes a shared name foreign. A code that is followed by a dash or a bracket counts whatever comes next. No list of names is whole, so the manual promises only the common ones.

**Test.** `TestOneCountrysDollarIsNotAnothers`, `TestAPayrollThatMentionsAnotherCurrencyIsRefused`.

**Cost.** A title of "Jamaican dollars" is refused even for an account in them, with a message that names it.
