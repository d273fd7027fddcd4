# A suspended terminal is not told that its id is ahead

**Kind:** broken promise (P32). **State:** fixed. **Found by:** the outside check, in each of seeds 101 to 103.

**How it showed.** A suspended terminal proposed a payment whose id was an hour ahead. It was refused as `suspended`, where docs/api.md promises `id_ahead`. Nothing was started or recorded.

**Cause.** The fix of [suspended-till-kills-ids](suspended-till-kills-ids.md) refuses a suspended terminal's new id before the coordinator looks at its time.

**Fix.** `wouldKillID` leaves an id that is ahead to the coordinator, which refuses it and records nothing.

**Test.** `TestAnIDThatIsAheadIsRefusedAsSuchWhoeverSendsIt` in `internal/shard`.

**Tried and dropped.** Nothing.

**Cost.** A rule of version 1 changed.
