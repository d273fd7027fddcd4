# The Go client's comment on `StatementBetween` was out of date

**Kind:** wrong document. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L40. The comment promised an unbroken run of postings after a clock was set back. The server gives exactly those whose dates are in the range, as docs/api.md says.

**Cause.** The rule had changed, and the comment had not.

**Fix.** The comment now says what the server does.

**Test.** A comment has none. `TestARangeOfDatesHasExactlyItsPostingsWhateverClocksDid` pins the rule.

**Cost.** None.
