# A till passes its lowered daily limit by raising a hold for a stranger

**Kind:** security. **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P83, P625. The letter of docs/rules.md spares what a hold "has counted", but its exception for reservations exists so that lowering a stolen till's limit works.
**Takes:** a till that holds money for another account of its own member, and then has its limit lowered.

**How it showed.** Expected: `over_limit`, as for a reservation, or for a hold that the till signed with no limit at all.
Got: it held 500.00 under a limit of 500.00. Under one of 10.00 it signs a raise with 0.01 for the payee and 499.99 for a stranger, and captures it. Without the raise the money could only have reached its own member.

**Cause.** `uncountLooser` (internal/shard/commit/counts.go:131) skips every hold but a reservation, since it "can be captured without counting". But a raise may name any other credits (raises.go:115), so such a hold is a reservation too.

**Fix.** From version 4 the coordinator tells the payer's shard how much of the hold's money a raise gives to other accounts than it was held for. As far as that counted under a looser limit, it must fit the present one (`recountRedirected`).
It goes by amounts and not by names, or a till would name each accomplice with a cent beforehand. A raise aborts as `not_held` if a capture meanwhile pays a credit that it was spared for.

**An option that lost.** Treat every raised hold as a reservation, and give its count back. If the raise then aborts, the hold can still be captured, and the till has its allowance twice.

**Cost.** One number in a raise's row and in its prepare. A raise that moves money between credits, and is pending when the upgrade finishes, aborts as `not_held`, and its hold stands.

**Test.** `TestWhatARaiseRedirectsCountsUnderALoweredLimit` and the two after it, and `TestNoRaiseGetsRoundAFeeOrALimit`, which must find this hole under version 3's rules.
