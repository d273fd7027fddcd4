# After one election, a busy till's invitations were sent again without end

**Kind:** other promise (sound payments abort). **State:** fixed. **Found by:** a tester of [the fix that caused it](returning-voter-misses-open-invitations.md), before any release.

**How it showed.** A till was invited 800 times a second, and thought for 2 s. After an election it got about 515 new invitations a second, for good.

**Cause.** A recall brings all that are open. The copies used up that second's room, and what was then dropped caused the next recall.

**Fix.** Invitations that are sent again have room of their own. While a stream is catching up, its door remembers what it has sent there, and passes on only the rest. So each recall gets further, whether or not the voter votes.

**Test.** `TestAVoterWhoseInvitationsWereDroppedArrivesAgain`.

**Cost.** A stream that is catching up can get twice its invitations a second, and its door keeps a hash of each, up to 131,072.
