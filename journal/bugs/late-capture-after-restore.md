# An authorisation could be captured again in a period that was not marked

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L8. An authorisation that was open in the backup was captured two periods after the restore. That period was not marked, though a lost one may have had the capture too.

**Cause.** Closing the gap stops absent ids. It cannot stop an open authorisation, whose yes is binding.

**Fix.** A coordinator that commits a payment from before the restore marks the open period `restored`. api.md gives one rule for paying any marked period.

**Test.** `TestALateCaptureOfAnAuthorisationFromTheBackupMarksItsPeriod`.

**Tried and dropped.** On paper, aborting them, which breaks the binding yes, and holding the period open for up to 30 days.

**Cost.** Periods may be marked for as long as such authorisations stay open.
