# A transfer of a negative amount took money from its payee

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `Transfer(7, 8, -2500, "EUR")` committed, and account 8 had 25.00 less.

**Cause.** Both clients negated the amount and checked nothing. The cluster saw sound legs.

**Fix.** Node throws `BAD_AMOUNT`. Go gives legs of zero, which are refused as that.

**Test.** `TestANegativeAmountMovesNothing`, and "the functions that make terms and write ids refuse each slip" in `sdk/node/test/arguments.test.ts`.
