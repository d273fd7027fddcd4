# While a closing waited for a shard, no guard, delegate, limit or floor could be changed

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the accounts' controls.

**How it showed.** With another shard down, an account was set to close. `account guard`, `delegates`, `limit` and `floor` were then never sent.

**Cause.** Each first read the account, and a plain read waits for a closing. [The fix for freezes](freeze-waits-for-a-closing.md) had reached only one of the Go client's callers.

**Fix.** Every change of an account goes through one function, which reads with `to_change`, as Node's did. The commands learn the currency in the same way.

**Test.** `TestAClosingAccountsSettingsChangeWhileAShardIsCutOff`.

**Cost.** None.
