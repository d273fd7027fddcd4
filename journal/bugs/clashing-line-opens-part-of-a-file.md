# A line that clashed with an account opened thousands of the file's others

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** One row of 10,000 named another member's account. 5,904 accounts were opened, and the outcome was called unknown.

**Cause.** A long list is several calls, and the servers checked each alone.

**Fix.** `OpenAccounts` takes `runs_to_check`. The Go client has every call of a long list checked before it makes any.

**Test.** `TestALineThatClashesOpensNothingOfALongFile` in `cmd/tollgate`.

**Cost.** A long list is checked twice, which was not timed. Another operator's opening between the check and the calls can still stop it part way.
