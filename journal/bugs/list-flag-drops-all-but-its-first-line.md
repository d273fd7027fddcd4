# A list flag dropped all but its first line

**Kind:** wrong answer (P3). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A script gave `--voter "$(cat voters)"`, with one on each line. The payment committed without the second, who would have voted no.
With `backup --encrypt-to`, the second key could not restore the backup.

**Cause.** pflag reads a list as one record of CSV, and ignores the rest.

**Fix.** `makeFlagsStrict` refuses a value of several lines for every list flag of every command.
The examples' `-servers` and `TOLLGATE_SERVERS` are not read so. They drop nothing: a line break makes an address that cannot be dialled.

**Test.** `TestNoListFlagDropsALine`, and the transcript bad-input.txt.

**Tried and dropped.** Nothing.

**Cost.** Such a script must join its lines with commas, or repeat the flag.
