# Choosing another point let the terminals in unasked

**Kind:** security. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A recovery that lost nothing was replaced, before it ran, by one from an older backup. A member that had been suspended since emptied its account.

**Cause.** A folder that was never activated handed on its leave to admit, whatever point came next.

**Fix.** No folder hands that on. Each records the last life that served, and each restore compares its own point with that. Nor does `recover` admit any more because the old data folders are on its machine: they show who was revoked, but not who was suspended.

**Test.** `TestEachRecoveryJudgesItsOwnPoint`.

**Cost.** `recover` waits for `--admit` unless a salvage lost nothing.
