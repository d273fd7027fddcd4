# A voter heard nothing once three more of its processes had come and gone

**Kind:** hang. **State:** fixed. **Found by:** a tester of the core.

**How it showed.** A voter listened at one server. Three more processes with its certificate listened at three others for a second, and closed. The next four payments that needed it all timed out, with no fault.

**Cause.** A leader kept only a terminal's three latest places. The first was forgotten, and its door had no reason to report it again.

**Fix.** A leader keeps every place of a terminal, and still sends to three at most: the newest, but those at doors that it can hear before those at silent ones.
When such a terminal leaves a door, or a door of its three restarts, its open invitations are sent again. On real processes, the four payments then committed.

**Test.** `TestTheOnlyListenerLeftIsInvited` in `internal/node/leader`.

**Cost.** A terminal that listens at more than three servers takes four bytes for each of the rest, and an entry in a second map. No format changed.
An invitation that went to three doors which then all fell silent was at first [not sent again to a fourth](invitation-misses-the-fourth-door.md).
