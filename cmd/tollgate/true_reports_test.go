package main

import (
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

func TestAListOfAuthorisationsIsWhole(t *testing.T) {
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
	authorise(202)
	sh.play(`
$ tollgate payment pending --authorised-by 1.1 >list
$ grep -c "to capture" list && grep "to capture" list | cut -d" " -f1 | sort -u | grep -c .
401
401
$ tollgate payment pending >/dev/null && tollgate evidence >/dev/null
`)
}

func TestAListOfEvidenceIsWhole(t *testing.T) {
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
$ grep -c "^1[.]" list
201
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

func TestOpeningSeveralAccountsDoesNotCountAClosedOneAsOpen(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ open() { tollgate account open 7 --count "$@" --owner 1 --currency EUR --balance 0; }
$ open 2
2 accounts are open
opening balances: 0.00 EUR in 2 accounts
$ tollgate account close 7 >/dev/null
$ eventually 'tollgate account show 7 | grep "is closed"'
$ open 2
1 account is open, and 1 account is closing or closed, such as 7. The totals are of both.
opening balances: 0.00 EUR in 2 accounts
# The counts of several shards and of several calls are added.
$ open 70000 >/dev/null; for account in {8..15} 70001; do tollgate account close $account >/dev/null; done
$ open 70005 --json
{"closed":10,"open":69995,...}
`)
}

func TestALongSearchIsNotTakenForAnOutage(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	// A member's budget for reading history makes so many statements take twice the timeout.
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2500, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
	sh.play(`
$ tollgate pay --as 1.1 --from 1 --to 2500 --amount 1.00 --currency EUR --reference order-1 &>/dev/null
$ tollgate payment find order-1 --as 1.1 --account $(seq -s, 2500) --timeout 5s | grep -c 'EUR'
2
`)
	c.Freeze(1)
	defer c.Thaw(1)
	sh.play(`
$ tollgate payment find order-1 --as 1.1 --timeout 1s
tollgate: outcome unknown (unavailable): ...
[exit 4]
`)
}
