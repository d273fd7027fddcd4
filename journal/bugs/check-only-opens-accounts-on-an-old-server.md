# On an older server, the check of a long file opened its accounts

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [clashing-line-opens-part-of-a-file](clashing-line-opens-part-of-a-file.md).

**How it showed.** 5,904 accounts were opened, and the command said that it was refused.

**Cause.** The check was a flag beside the runs, and the second release ignores a field that it does not know.

**Fix.** The runs to check have a field of their own, so such a server is given none to open.

**Test.** [Its reproduction](../../internal/lab/bugs/README.md), which CI runs.

**Cost.** With such a server a long list is not checked first, and a clash is reported as unknown, as it was before.
