# A takeover from a mirror that could only be read dropped what the first place had

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The mirror stopped, and five more payments were shipped. `recover --from MIRROR` could read both places, and write to only the first. It restored the mirror's point, and did not name the first place.

**Cause.** Catching the mirror up failed, with a warning. The restore then began again from a copy of the mirror's point, and that warning was dropped.

**Fix.** The copy is made from the first place, if its point is no earlier. The new servers read only the copy, so they do not depend on that region. If that fails, the mirror's point is copied, and the report keeps the warning.

**Test.** `TestATakeoverFromAMirrorThatIsOnlyReadKeepsOrNamesWhatTheFirstPlaceHas`.

**Cost.** Such a takeover applies the first place's logs, which takes longer than the mirror's few.
