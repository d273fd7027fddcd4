# The role `servers` was told to accept a loss again, which could not help

**Kind:** a remedy that cannot work. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `vouch --accept-loss` accepted the loss, could not repeat the folder's revocations, and said "run this again". Each run ended in the same way.

**Cause.** That role may vouch, and may not revoke. The command gave one remedy for every failure.

**Fix.** It now says to keep terminals out until an operator with every power has run the command. The role still cannot revoke, so [the time until then](accepted-loss-readmits-the-revoked.md) may be longer.

**Test.** TestARoleThatCannotRepeatRevocationsIsToldWhoCan (removed with `--accept-loss`).

**Tried and dropped.** On paper: letting that role revoke, which would let it bar any terminal for ever.

**Cost.** None.
