# `pay --to 00001000` paid account 512

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** The payment committed, to a stranger. `--owner 012` gave an account to member 10, and `--generation 010` meant 8. The examples did the same.

**Cause.** The flag packages read a leading zero as octal. Arguments and files were always decimal.

**Fix.** `makeFlagsStrict` walks the whole tree of commands and makes every integer flag decimal, so a new flag cannot be forgotten. The examples parse their own numbers.

**Test.** `TestEveryIntegerFlagIsDecimal` and `TestLeadingZerosNameOneNumberEverywhere`.

**Cost.** Flags no longer take `0x10` or `1_000`.
