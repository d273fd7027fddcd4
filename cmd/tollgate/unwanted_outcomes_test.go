package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestNoAnswerDeniesWhatWasCapturedOfAHold(t *testing.T) {
	playWithTwoMembers(t, `
$ hold=$(tollgate payment new-id 7 --as 2.1)
$ tollgate pay --as 2.1 --id $hold --from 7 --signer 1.1 --to 8 --amount 50.00 --currency EUR --reference order --once-within 1h --capture-within 1h --vote-timeout 5m --no-wait >/dev/null
$ tollgate vote $hold yes --as 1.1 --debit 7:50.00:EUR --capture-within 1h >/dev/null
$ tollgate hold capture $hold --amount 49.00 --as 2.1 >/dev/null 2>&1
$ tollgate void $hold --as 2.1 >/dev/null
$ tollgate payment why $hold --as 1.1 | head -n 1
aborted ... (cancelled): its proposer cancelled it; payments with other ids drew 49.00 EUR on it
$ tollgate payment status $hold --wait --as 1.1 >/dev/null
tollgate: the payment aborted, but payments with other ids drew 49.00 EUR on it
[exit 3]
$ tollgate receipt get $hold --as 1.1 >receipt.json
$ tollgate receipt verify receipt.json --ca "$TOLLGATE_CLUSTER/terminals/1.1/ca.pem" >shown
tollgate: the receipt is genuine, and proves that the hold ended after payments with other ids drew 49.00 EUR on it
[exit 3]
$ grep drawn shown
drawn 49.00 EUR
`)
}

func TestANoThatStopsNothingIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	for _, name := range []string{"1.1", "1.2", "2.1"} {
		localtest.EnrolGateway(t, c, name)
	}
	localtest.Open(t, c, client.AccountRun{First: 7, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 10_000},
		client.AccountRun{First: 8, Count: 1, Owner: 2, Currency: "EUR"})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ ask="--as 2.1 --from 7 --signer 1 --to 8 --amount 5.00 --currency EUR --vote-timeout 5m --no-wait"
$ hold=$(tollgate payment new-id 7 --as 2.1) open=$(tollgate payment new-id 7 --as 2.1)
$ tollgate pay $ask --id $hold --capture-within 1h >/dev/null
$ tollgate vote $hold yes --for-member --as 1.1 --debit 7:5.00:EUR --capture-within 1h >/dev/null
$ tollgate vote $hold no --for-member --as 1.2
authorised ...
tollgate: too late: the payment is authorised, and only member 2 can void it
[exit 1]
$ tollgate pay $ask --id $open --voter 9.9 >/dev/null
$ tollgate vote $open yes --for-member --as 1.1 --debit 7:5.00:EUR --no-wait >/dev/null
$ tollgate vote $open no --for-member --as 1.2 --no-wait
pending ...
tollgate: the payment is pending, and may yet commit if a yes came first. ...
[exit 4]
`)
}

// The interrupt ends the job, and spares the lock from asking for a minute.
func TestALockThatCannotLearnWhetherItsLeaseLastedSaysSo(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
	sh.play(`
$ tollgate lock --as 1.1 job --ttl 1m -- sh -c 'trap "exit 0" TERM; touch began; while :; do sleep 0.05; done 2>/dev/null' 2>said &
$ eventually 'test -e began'
`)
	c.Kill(1)
	sh.play(`
$ kill $! && wait $!
[exit 4]
$ grep 'ended by itself' said
The command ended by itself (exit status 0), but if an operator had ended the lease, another may have run beside it
`)
}
