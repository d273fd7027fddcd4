# A revocation does not stop the capture of a thief's authorisations

**Kind:** two promises that contradict each other. **State:** a limit, and not fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A stolen terminal signed an accomplice's authorisation, and was revoked. The accomplice captured it. security.md said that no undecided payment of a revoked terminal's could commit.

**Cause.** api.md and protocol.md promise that an authorised yes is binding, whatever happens to the payer. Both cannot hold.

**Fix.** This is no fix: the capture still commits. The binding yes is kept, or any payer could withdraw one by reporting a theft. security.md now says so, and gives the steps that stop a capture. They could not be followed on a busy cluster, since `tollgate payment pending` lists only the 200 payments nearest their deadlines. So it has a new flag, `--authorised-by`, and `Survey` a new field.

**Test.** `TestAnOperatorCanFindAndStopWhatAThiefAuthorised` in `internal/lab/attack` follows those steps. `TestAnAuthorisationOutlastsItsSignersRevocation`, beside it, pins the binding yes.

**Cost.** One field in the operators' API. Such a survey looks at every open payment, and is charged for that. Suspending a payee stops all of that member's business.
