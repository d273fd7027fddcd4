# A further capture's receipt names the payer as signer of words that it never saw

**Kind:** security (low: no more money moves than was authorised). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P74, "the true outcome, terms", with P3. No page says that a capture's memo and reference are the payee's alone.
**Takes:** plain use, by a hostile payee.

**How it showed.** Expected: a refusal, the hold's own words, or a receipt that says who wrote them.
Got: a guest signs 500.00 as "Refundable deposit", for booking-1. The hotel captures 400.00 as "Damage admitted", for booking-2. The guest is not asked. `receipt verify` passes, and shows `signer 1.1` with the new words. Only its line `draws on` differs from a payment that the guest signed.

**Cause.** `admitDraw` (internal/shard/commit/draws.go:77) compares a capture's signer, voters and credits with the hold's, but not its memo or reference. `draw` then gives it all the hold's yeses.

**A fix to try:** put the hold's memo and reference in the receipt, or have `receipt verify` say that the payer was not asked. Or require the hold's words. The script accepts each.

**Test.** [Its script](../../internal/lab/bugs/testdata/capture-rewrites-what-the-payer-signed/run) is expected to fail. Its finder saw it in 3 of 3. The control, with the hold's words, passed 2 of 2.
