# A further capture's receipt names the payer as signer of words that it never saw

**Kind:** security (low: no more money moves than was authorised). **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P74, "the true outcome, terms", with P3. No page says that a capture's memo and reference are the payee's alone.
**Takes:** plain use, by a hostile payee.

**How it showed.** Expected: a refusal, the hold's own words, or a receipt that says who wrote them.
Got: a guest signs 500.00 as "Refundable deposit", for booking-1. The hotel captures 400.00 as "Damage admitted", for booking-2. The guest is not asked. `receipt verify` passes, and shows `signer 1.1` with the new words. Only its line `draws on` differs from a payment that the guest signed.

**Cause.** `admitDraw` (internal/shard/commit/draws.go:77) compares a capture's signer, voters and credits with the hold's, but not its memo or reference. `draw` then gives it all the hold's yeses.

**Fix.** A proof lists the parties that were not asked: `Proof.NotAsked` in Go, and `notAsked` in Node. `receipt verify` does not show them as signers or voters, and says that they agreed only to the hold.
The checkers know a further capture by its times, since it is decided as it is proposed. So this holds for receipts that were signed by earlier releases, which a hostile payee would have kept.

**Options that lost.** Require the hold's words: that breaks a shop which gives each parcel its own reference, and leaves the old captures. Take the signer out of the statement: its terms would no longer be the payment's.

**Cost.** A checker that someone else has written must add the step that docs/api.md now gives. The statement's own terms still name the hold's signer.

**Test.** `TestAFurtherCapturesProofSaysWhoWasNotAsked`, `TestAProofNamesNoSignerOrVoterThatWasNotAsked`, and Node's "a receipt is checked offline".
