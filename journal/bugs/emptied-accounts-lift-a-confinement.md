# Taking a till's last account away lets it use them all

**Kind:** security. journal/bugs/node-slip-lifts-a-restriction.md admits it. **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P83, in its intent. Go's comments do say that an empty list is no restriction.
**Takes:** plain use, in Go or Node: read a till's restrictions, remove an account that is its last, and send them back.

**How it showed.** Expected: a refusal, or a till that may debit nothing.
Got: the call succeeds, `confinement show` says "not confined", and the till pays from an account that it never had.

**Cause.** an empty list means "any" (`MayUse`, internal/base/domain/confinement.go:38), and Go's `Confine` (client/controls.go:94) checks nothing. Node's check passes over whatever was read from the cluster, and any copy of that (sdk/node/src/client.ts:787).

**Fix.** Only a request with `lift` frees a terminal of its accounts, its limit or its daily limit. From version 4 each shard refuses any other that would, so JSON and gRPC are covered too. `receive_only` is never refused, and [a suspension keeps them](suspended-till-loses-its-bounds.md).
An account's daily limit of zero and an empty list of inviters had the same fault, and the door refuses those without `lift`. Go has `Loosen`, `LiftDailyLimit` and `LiftInviters`, and Node `liftInviters`.
Node's `confine` and `confinement set` can tell an empty value from one that is left out. They refuse the first, and send `lift` for the second.

**An option that lost.** Refuse only a Go slice that is empty and not nil. A filter that appends to a nil slice gives nil, and protobuf cannot tell the two apart.

**Cost.** It changes the API. A program that lifts one of these must say so, and an earlier release's client cannot. CHANGELOG.md has the step.

**Test.** `TestAConfinementThatKeepsItsBoundsDropsNone`, `TestAConfinementKeepsItsBoundsUnlessItLiftsThemOrOnlyReceives`, `TestOnlyARequestThatSaysSoLiftsALimitOrAListOfInviters`, `TestOnlyLoosenAsksToLiftAConfinement` and `TestConfinementSetRefusesAnEmptyAccountOrLimit`.
