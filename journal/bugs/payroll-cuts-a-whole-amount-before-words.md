# The line `2,1,250 USD net` paid 1.00

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** With `--unit major`, the rest became the reference.

**Cause.** [Two](payroll-cuts-an-amount-before-a-word.md) [fixes](payroll-cuts-an-amount-before-other-words.md) had each listed some words that may follow the end of an amount.

**Fix.** The number with which the next cell begins may be the end of the amount, whatever words follow it. A date or a code, such as `15/01`, is no number.

**Test.** `TestAnAmountIsNotCutBeforeItsCurrency`. It had let `100,1,250 hours` pass, which is now refused.

**Cost.** A whole amount before a reference such as `12 High Street` is refused, until it is written with its decimals.
