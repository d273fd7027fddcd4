# A takeover dropped what the first place had, if that failed for a few seconds

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The mirror was five payments behind. During `recover --from MIRROR --stopped` the first place failed for 12 s, and then answered and took the mark. The five payments were neither kept nor listed, and nothing said that the place might have more.

**Cause.** A first place that had failed any question passed for one with nothing to copy. The look after the mark found no log that an earlier look had not seen, so nothing was read again. After an hour that look sees no logs at all.

**Fix.** Only a whole copy shows that the first place has no more. The copy is tried if the place has answered anything. If it fails, it is tried again after the mark, and if that works the mirror is read again. Otherwise the report says that the place may have later payments, also if it never answered or seems empty.

Reading again whenever the place had failed a question was not chosen: a place that always refuses one question would then stop every takeover.

**Test.** `TestNoFailedRequestToTheFirstPlaceChangesATakeover` refuses each request in turn. `TestATakeoverKeepsOrNamesWhatAFailingFirstPlaceHas` begins a short outage and a lasting one at each.

**Cost.** A first place that answers and then hangs holds a takeover up for two more attempts. One that is lost for good gets a line in `losses.txt`.
