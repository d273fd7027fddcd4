# A confinement aborted a signed debit that waited for a lease

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A till signed a debit of a leased account, and was then confined. When the lease ended, the payment aborted as `confined`.

**Cause.** The signer was judged when the debit was held.

**Fix.** From version 3 it is judged when the debit arrives. Daily limits, freezes and a suspension of the account's owner still apply when it is held.

**Test.** The story `tills-limits`.

**Cost.** One byte in each saved part.
