# A payroll that the second release had half paid was refused

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the fix for [payroll-rewrites-references](payroll-rewrites-references.md).

**How it showed.** A reference was too long as written, or a line looked like a total. To mend either would have changed the record's hash.

**Cause.** The new checks came before the record was read.

**Fix.** Those two stop only a payroll that has not begun.

**Test.** `TestAPayrollOfTheSecondReleaseIsNeitherJoinedNorRefused` in `cmd/tollgate`.

**Cost.** None.
