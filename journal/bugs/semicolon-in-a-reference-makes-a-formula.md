# A semicolon in a reference put a formula in the payee's statement

**Kind:** security. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** LibreOffice ran the middle of `x;=1000+337;`.

**Cause.** Only a reference's start was guarded, and CSV needs no quotes round a semicolon.

**Fix.** Such a reference is quoted. For spreadsheets that split only at semicolons, an apostrophe also comes between a semicolon and what could begin a formula.

**Test.** `TestAReferenceStaysOneCellOfText` in `cmd/tollgate`.

**Cost.** A program that reads references back must take off an apostrophe after a semicolon too.
