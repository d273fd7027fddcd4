# A stranger's authorisation can keep an account from closing for 30 days

**Kind:** security (minor). **State:** open.

**How it showed.** Lead L21. An authorisation named another member's empty account as a further credit. That account stayed closing.

**Cause.** A closed account never gets money, and an authorisation can always be captured with the legs that were agreed. So the closing must wait for it.

**Fix.** None. Aborting the authorisation would let a closing undo a binding yes. Asking the account's owner to agree to further credits would need a new setting. Meanwhile the account takes no new credit, and can be emptied.

**Test.** `TestAStrangersAuthorisationDoesNotKeepAnAccountFromClosing` in `internal/shard` is expected to fail.

**Cost.** None.
