# A resource named `2027/x` came back as member 2027's `x`

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester's lead.

**How it showed.** A Go program stored such a resource as text or JSON, and read another back. `account:7` came back as that account.

**Cause.** A name with no owner was written bare, whatever it looked like.

**Fix.** A name that would be misread is written `0/2027/x`, which was always read as the caller's own.

**Test.** `TestAResourceSurvivesBeingPrintedAndParsed` in `client`.

**Cost.** None.
