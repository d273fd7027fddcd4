# A till passes its lowered daily limit by raising a hold for a stranger

**Kind:** security. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P83, P625. The letter of docs/rules.md spares what a hold "has counted", but its exception for reservations exists so that lowering a stolen till's limit works.
**Takes:** a till that holds money for another account of its own member, and then has its limit lowered.

**How it showed.** Expected: `over_limit`, as for a reservation, or for a hold that the till signed with no limit at all.
Got: it held 500.00 under a limit of 500.00. Under one of 10.00 it signs a raise with 0.01 for the payee and 499.99 for a stranger, and captures it. Without the raise the money could only have reached its own member.

**Cause.** `uncountLooser` (internal/shard/commit/counts.go:131) skips every hold but a reservation, since it "can be captured without counting". But a raise may name any other credits (raises.go:115), so such a hold is a reservation too.

**A fix to try:** judge a raise's signer afresh under a tighter limit, at least for credits that its hold lacked.
**Same mistake:** raises-pay-strangers-with-no-fee.

**Test.** [Its script](../../internal/lab/bugs/testdata/raise-passes-a-tills-lowered-limit/run) is expected to fail. Its finder saw it in 3 of 3. The control, a reservation, passed 2 of 2.
