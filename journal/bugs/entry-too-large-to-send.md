# Link messages could make a log entry that no follower would take

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Fifteen links each sent a new leader 4,096 large prepares. It made one entry of 68 MB, which is more than a packet may have.

**Cause.** A link's window counted messages, and a leader put all that had arrived into its next entry.

**Fix.** A window also ends at 1 MiB. An entry takes 512 KiB of messages, and the rest wait for the next entries, in their order of arrival. The windows bound what waits, so links need take no turns.

**Test.** `TestFullLinksDoNotMakeAnEntryTooLargeToSend`, which also checks that the later entries bring every message once and in order; `TestALinksWindowIsBoundedInBytes`.

**Cost.** A link whose messages average over 256 bytes has fewer of them under way.
