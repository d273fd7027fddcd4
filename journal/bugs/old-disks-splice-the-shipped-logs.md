# Two histories were joined in the shipped logs

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** Every disk went back by 15 s while the place was away, and the logs outgrew the lost ones. `status` and `backup verify` were content, and `recover` panicked: lease time ran back.

**Cause.** Logs may overlap, and are joined by their counts and clocks. The new history's first log began before the fork, and ended beyond the old one's end.

**Fix.** A leader [ships nothing until it has compared](all-disks-go-back.md) the place's last entry with its own of that count. If its log no longer has that one, what it ships begins later, and joins nothing.

**Test.** `TestALogThatHasOutgrownTheLostOneIsNotJoinedToIt`.

**Tried and dropped.** On paper: a sum in each `Point`. It would change rows and sealed segments, and an entry's date in nanoseconds tells as much.

**Cost.** As for that fix.
