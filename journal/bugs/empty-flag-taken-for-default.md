# `pay --voter ""` committed with no voter

**Kind:** wrong answer (lead L13). **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** A script whose variable was not set paid without the vote that it asked for. Likewise `--cluster ""` chose the current context, and `--as ""` the operator.

**Cause.** An empty list or text looked the same as a flag that was left out.

**Fix.** `makeFlagsStrict` refuses an empty value for every flag but five: a memo, a reference and a cursor may be empty, and an empty id or key fails by itself.

**Test.** `TestAnEmptyFlagIsNotTakenForItsDefault`, and the transcript bad-input.txt.

**Cost.** A script that gave an empty value to mean the default must leave the flag out.
