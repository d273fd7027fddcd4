# A terminal that was named twice could get another certificate's key

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the operators' tools.

**How it showed.** With ranges that overlapped, 24 to 41 folders of 500 could not connect.

**Cause.** Two goroutines issued to one folder.

**Fix.** `enrol` and `renew` drop repeats.

**Test.** `TestATerminalThatIsNamedTwiceIsEnrolledOnce` in `cmd/tollgate`.

**Cost.** None.
