# The waits of a rotation passed although a server lacked the new authority

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** An operator with a copy of the credentials ran `keys --until copied` after step 1, and it succeeded at once.

**Cause.** It compared the servers with the operator's own `ca.pem`, which is as old as theirs until step 2.

**Fix.** The commands that change `ca.pem` print its version. The wait needs that in `--version`, or the authority's folder to read it from. It also fails while any server has a later version than another.

**Test.** `TestTheWaitsOfARotationWaitForAnOperatorWithItsOwnFolder`.

**Cost.** One more flag, which an operator without the authority's folder must give.
