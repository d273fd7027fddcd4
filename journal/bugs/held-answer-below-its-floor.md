# An answer that had waited for a closing showed a state that never was

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester of the fix for [closing-answer-hides-a-credit](closing-answer-hides-a-credit.md).

**How it showed.** While a shard was paused, an account of 1000 was set to close, opened again with an overdraft, and debited 1500. The first call was answered with a floor of 0 and a balance of -500.

**Cause.** That fix gave the answer its own controls and the latest amounts, whatever the controls had become.

**Fix.** It takes the amounts afresh only if both it and the account are closing, when both floors are 0. Otherwise it stays as it was when its call was applied.

**Test.** `TestAnAnswerThatWaitedForAClosingIsNotShownBelowItsFloor` in `internal/node/leader`.

**Tried and dropped.** Nothing.

**Cost.** None.
