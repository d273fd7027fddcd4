# `--until 0001-01-01` was taken for no bound

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `account statement` and `payment find` read that date as an open end, and so would give every posting where none is in the range.

**Cause.** It is Go's zero time, which the client takes for none.

**Fix.** The command line moves that one instant on by a nanosecond. The client already keeps other dates before 1970 from being taken for none.

**Test.** `TestADateThatIsGivenIsNeverTakenForNone`.

**Tried and dropped.** Nothing.

**Cost.** None.
