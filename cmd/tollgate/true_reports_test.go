package main

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestOpeningAClosedAccountDoesNotSayThatItIsOpen(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ open() { tollgate account open $1 --owner 1 --currency EUR --balance $2; }
$ open 7 0 && open 7 0 && open 8 1.00
account 7 is open
account 7 is open
account 8 is open
$ tollgate account close 7 >/dev/null && tollgate account close 8 >/dev/null
$ eventually 'tollgate account show 7 | grep "is closed"'
$ open 7 0
tollgate: refused (account_closed): account 7 is closed for good: open one with another number
[exit 1]
$ open 8 1.00
tollgate: refused (account_closed): account 8 is closing: ...
[exit 1]
$ tollgate account reopen 8 >/dev/null && open 8 1.00
account 8 is open
`)
}

func TestAListOfAuthorisationsThatMayBeCutShortFails(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	payer, terms := localtest.Dial(t, c, "1.1", client.Config{}), client.Transfer(1, 2, 1, "EUR")
	terms.CaptureWithin = time.Hour
	authorise := func(count int) {
		for range count {
			_, err := payer.Pay(t.Context(), payer.NewID(terms), terms)
			noError(t, err)
		}
	}
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
	authorise(199)
	sh.play(`
$ tollgate payment pending --authorised-by 1.1 >list && grep -c "to capture" list
199
`)
	authorise(2)
	sh.play(`
$ tollgate payment pending --authorised-by 1.1 >list
tollgate: shard 0: only its newest 200 are listed, and it may have more
[exit 1]
$ grep -c "to capture" list
200
$ tollgate payment pending >/dev/null && tollgate evidence >/dev/null
`)
}

func TestAListOfEvidenceThatMayBeCutShortFails(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	for number := range 201 {
		liar, terms := localtest.Dial(t, c, fmt.Sprint("1.", number+1), client.Config{}), client.Transfer(1, 2, 1, "EUR")
		id := liar.NewID(terms)
		_, err := liar.Pay(t.Context(), id, terms)
		noError(t, err)
		if _, err := liar.Pay(t.Context(), id, client.Transfer(1, 2, 2, "EUR")); err == nil {
			t.Fatal("other terms were accepted")
		}
		liar.Close()
	}
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate evidence >list
tollgate: shard 0: only its newest 200 are listed, and it may have more
[exit 1]
$ grep -c "^1[.]" list
200
`)
}

func TestARoleThatCannotRepeatRevocationsIsToldWhoCan(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	noError(t, c.WaitReady(t.Context()))
	noError(t, errors.Join(c.WipeDisk(2), c.WipeDisk(3), c.Restart(2, 3)))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate enrol 0.2 --role servers --dir "$TOLLGATE_CLUSTER" >/dev/null
$ echo 7.2 >> "$TOLLGATE_CLUSTER/revoked.txt"
$ eventually 'tollgate status | grep "^server 1: .*LOSE FOR GOOD"'
$ eventually 'tollgate vouch 1 --accept-loss --as 0.2 2>out; grep "may not call Revoke" out'
$ cat out
tollgate: the loss is accepted, but your role may not repeat the folder's revocations, so keep terminals out until an operator with every power has run this command: ...
$ eventually 'tollgate account open 7 --owner 1 --currency EUR'
$ eventually 'tollgate vouch 1 --accept-loss'
$ eventually 'tollgate acts | grep "revoke.*7[.]2"'
`)
}

func TestADrainThatTookEffectIsNoRefusalThoughNobodyTakesOver(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
# On a busy machine, a short timeout may end before the drain is made.
$ for limit in 1s 5s 30s; do tollgate drain 1 --timeout $limit >out 2>&1; code=$?; grep -q "taken the lead" out && break; done
$ cat out; echo $code
server 1 is drained, until --undo or a restart
tollgate: it may still lead its shard: no other server has taken the lead ...
4
`)
}
