# Under a required fee, a hold that was captured in part could not be raised

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the fixes.

**How it showed.** With a fee the raise was refused as `bad_amount`, and without one it aborted as `requirement_unmet`.

**Cause.** [The first fix](raise-pays-the-fee-twice.md) forbade every other credit after a capture, and the requirement still wanted its fee on the whole debit.

**Fix.** Only an exact repeat of a paid credit is refused, unless it is owed again. If the hold has paid the required fee, a raise owes only the share of what it adds, and no fixed amount.

**Test.** `TestARaiseAfterACaptureOwesARequiredFeeOnlyOnWhatItAdds` and `TestARaiseOwesAllOfAFeeThatItsHoldDidNotPay`.

**Cost.** A hold pays one fixed fee, however often it is raised. `Raise` works out no fee, so a share needs terms that are written by hand, as before a capture.
