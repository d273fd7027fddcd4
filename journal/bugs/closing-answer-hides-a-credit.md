# An answer showed an account as closing, without a credit that it had taken

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester of the fix for [abort-shows-a-closing-early](abort-shows-a-closing-early.md).

**How it showed.** One of two shards was paused while an account on the other was set to close, and a payment of 5 credited it. The answers to the change and to a read
then showed it as closing with 1000 and nothing incoming. The next read had 1005. An owner who paid out what was shown would leave money behind.

**Cause.** An answer that waited for every shard was a copy of the account from when its call was applied, although credits go on until the last shard has answered.

**Fix.** When the wait ends, a read or a listing is made again. The answer to a change takes the amounts afresh, and keeps the controls and delegates that the change made.

**Test.** `TestAnAnswerThatWaitedForAClosingHasEveryCredit`.

**Cost.** A read that waited is made twice.
