# A till's older reservation let it pass its daily limit

**Kind:** security. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A till reserved 1,000.00, and was then confined to 10.00 a day. It paid all of it to a payee of its choice.

**Cause.** Whatever a hold covered was taken to have counted already, if it had the same signer.

**Fix.** From version 3 a draw is spared only what has counted for its signer, under a limit that was no looser.

**Test.** The story `tills-limits`.

**Cost.** Each count keeps its limit. A till cannot raise a hold from before its confinement unless the new total fits its day.
