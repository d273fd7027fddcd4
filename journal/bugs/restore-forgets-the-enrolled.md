# After a restore, a rotation shut out every terminal from before it

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** `renew --terminals` renewed none of the earlier terminals, `authority retire` did not object, and they were then refused for good. A limited operator could be enrolled again with every power.

**Cause.** The only list of the enrolled is the folder's `terminals/`, and the new folder kept the authority without it.

**Fix.** The new folder gets a copy before it takes over. If the old folder is lost, it gets a file `UNLISTED`, and both commands fail until the operator has put the terminals in and deleted that. With a new authority nothing is copied.

**Test.** `TestARotationAfterARestoreKeepsThoseEnrolledBeforeIt` and `TestARotationDoesNotEndWhileSomeOfTheEnrolledAreUnknown`.

**Cost.** `init --restore` writes and syncs every enrolled terminal's files.
