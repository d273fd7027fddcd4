# A stranger's authorisation can keep an account from closing for 30 days

**Kind:** security (minor). **State:** fixed, for an account that opts out. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L21. An authorisation named another member's empty account as a further credit. That account stayed closing.

**Cause.** A closed account never gets money, and an authorisation can always be captured with the legs that were agreed. So the closing must wait for it.

**Fix.** An owner can [guard the account](../guards.md), and its shard then refuses to prepare such a credit. An account that is not guarded is as it was.

**Tried and dropped.** Having each shard reject an authorisation's further credit unless the proposer's member may use that account. The test then passed, but the story `authorisations` failed at its first payment:
a shop's authorisation that pays the network a fee is just such a credit, and [the recipe](../../docs/recipes.md#hold-money-now-and-take-it-later) promises it. Nothing that a shard knows tells a fee from a nuisance.

Once the authorisation is given, no fix is possible. If the account closes, a later capture must fail, or leave a fixed credit unpaid, or pay a closed account, and the API promises that none of those happens.
Ending only those whose payer and payee are one member would pass the test, and stop nobody who has an accomplice. Nor can a shard tell beforehand: a fee's account and a victim's differ in nothing that it stores, so any rule that refuses one refuses the other.
A shorter time for such authorisations would break the 30 days that a sale with a fee is promised. That left a new setting.

**Test.** `TestAStrangersAuthorisationDoesNotKeepAnAccountFromClosing` in `internal/shard`, which gained one line in which the owner opts out. Also the story `guards`, `TestAGuardOutlastsARestore` and the simulator's rule `guards`.

**Cost.** None.
