# Taking a till's last account away lets it use them all

**Kind:** security. journal/bugs/node-slip-lifts-a-restriction.md admits it. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P83, in its intent. Go's comments do say that an empty list is no restriction.
**Takes:** plain use, in Go or Node: read a till's restrictions, remove an account that is its last, and send them back.

**How it showed.** Expected: a refusal, or a till that may debit nothing.
Got: the call succeeds, `confinement show` says "not confined", and the till pays from an account that it never had.

**Cause.** an empty list means "any" (`MayUse`, internal/base/domain/confinement.go:38), and Go's `Confine` (client/controls.go:94) checks nothing. Node's check passes over whatever was read from the cluster, and any copy of that (sdk/node/src/client.ts:787).

**A fix to try:** let only a call of its own lift a restriction. Or refuse a list that is empty but present: in Go it is not nil, and Node can leave the field out of what it returns. The script accepts a refusal or a till that stays confined.
**Same mistake:** a limit that is lowered to zero (read only).

**Test.** [Its script](../../internal/lab/bugs/testdata/emptied-accounts-lift-a-confinement/run) is expected to fail. Its finder saw it in 3 of 3, in both clients. The control, which leaves one account, passed 2 of 2.
