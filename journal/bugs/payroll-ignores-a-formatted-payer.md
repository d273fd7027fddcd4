# Another payer's payroll was paid, if a spreadsheet had formatted its From column

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** With `--from 7`, a file whose `From` was `8,008` or `1.23457E+11` on every line was paid out of account 7.

**Cause.** `CheckPayer` read the cell with no decimal mark, and took a cell that it could not read for one that named no payer.

**Fix.** It reads the cell as it does an account, without a leading `'` or `#`, or a remark in brackets. One that looks like a number and cannot be read is refused. A name or a date still says nothing.

**Test.** `TestAPayerIsReadHoweverItIsFormatted`.

**Cost.** None.
