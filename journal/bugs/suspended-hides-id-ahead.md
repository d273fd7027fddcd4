# A suspended terminal is not told that its id is ahead

**Kind:** broken promise (P32). **State:** open. **Found by:** the outside check, in each of seeds 101 to 103.

**How it showed.** A suspended terminal proposed a payment whose id was an hour ahead. It was refused as `suspended`, where docs/api.md promises `id_ahead`. Nothing was started or recorded.

**Cause.** The fix of [suspended-till-kills-ids](suspended-till-kills-ids.md) refuses a suspended terminal's new id before the coordinator looks at its time.

**Fix.** None yet, since it was found too late for a whole run of CI. `wouldKillID` should leave an id that is ahead to the coordinator, which refuses it and records nothing.

**Test.** `TestAnIDThatIsAheadIsRefusedAsSuchWhoeverSendsIt`, which is expected to fail.

**Tried and dropped.** Nothing.

**Cost.** None.
