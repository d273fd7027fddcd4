# Servers that were revoked at once were not all revoked

**Kind:** security. **State:** fixed, on one machine. **Found by:** a tester of the operator's tools.

**How it showed.** Four runs of `tollgate authority revoke-server` at once all exited with 0. In 3 runs of 3, one or two of the revocations were missing from `ca.pem`, and those stolen keys were still admitted at the peer port.

**Cause.** Each command read the cluster's folder, changed it and wrote it back, with no lock. So did `rotate`, `retire`, `renew`, `enrol`, `move`, `activate` and `up`. `init --replaces` could copy a folder while one of those changed it, and two of `init` could fill one folder.

**Fix.** `provision.Change` takes an exclusive `flock` on `authority/` before it reads the folder, and keeps it until the command has written. `init --replaces` takes the old folder's.
A request or a certificate is read before the turn, since it may be piped from a command that needs one too. `init` claims a folder by making `authority/`, which only one can.

**Test.** `TestCommandsThatChangeAFolderWaitForTheirTurn` and `TestCommandsAtOnceLoseNoChangeToAFolder` in `cmd/tollgate`; `TestARestoreWaitsForAChangeToTheFolderThatItReplaces` in `provision`.

**Tried and dropped.** On paper, a shared lock for `enrol`. Two enrolments of one terminal could then leave one's key beside the other's certificate.

**Cost.** Commands on one folder no longer run side by side, and one that is suspended holds the others up. So does `activate`, for up to its `--timeout`. Ctrl-C ends the wait, except that of `--replaces`.
The lock is one machine's: it does not order two machines that mount the same folder.
