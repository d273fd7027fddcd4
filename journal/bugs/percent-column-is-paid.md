# A payroll's column of percentages was paid as money

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of payrolls.

**How it showed.** Under `Account,Amount (%),Bonus`, shares of 62.50 and 37.50 were paid as euros.

**Cause.** A heading was read by its letters, and only currencies' signs were checked. [The first fix](payroll-takes-a-currency-for-a-reference.md) refused a list of signs that scale a number, which lacked others, such as the Arabic `٪`.

**Fix.** A heading of an amount, a balance or a floor may have only letters, spaces, brackets, plain punctuation and a currency's sign. With any other it is refused by name.

**Test.** `TestAHeadingOfMoneyWithAnUnknownSignIsRefused`.

**Cost.** A heading such as `Amount #` must be changed.
