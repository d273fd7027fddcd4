package main

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func twoShardsWithAccounts(t *testing.T) (*localcluster.Cluster, *shell) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Enrol(t, c, "1-3.1")
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 8, Owner: 1, Delegates: []uint32{2, 3}, Currency: "EUR", OpeningBalance: 1000})
	return c, newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
}

func TestAnOperatorFindsACostlyMemberAndCutsItsBudget(t *testing.T) {
	t.Parallel()
	c, sh := twoShardsWithAccounts(t)
	// These never get past the door.
	flooder := localtest.Dial(t, c, "9.5", client.Config{})
	for range 50 {
		if _, err := flooder.Do(t.Context(), &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{}}}); !errors.Is(err, client.Malformed) {
			t.Fatal(err)
		}
	}
	sh.play(`
$ pay() { tollgate pay --from 1 --to 2 --currency EUR "$@"; }
$ pay --as 1.1 --amount 0.01 &>/dev/null; pay --as 2.1 --amount 99.00 &>/dev/null
[exit 3]
$ tollgate top --by kept-bytes | awk '{ print $1 }'
MEMBER
2
TERMINAL
2.1
$ tollgate top --limit 1 --json
{"members":[{"member":9,"work":0,"refused":...,"kept_bytes":0,"invitations":0}],"terminals":[{"member":9,"terminal":5,"work":0,...}]}
$ tollgate status --json | grep -c 'member_refused_per_second{member=."9."}":[1-9]'
1
$ tollgate budget set default --payments 5000 >/dev/null; tollgate budget set total --other-work 9000 >/dev/null
$ tollgate budget set 2 --other-work 300 >/dev/null
$ tollgate budget set 2 --terminal-kept-bytes 1
FOR PAYMENTS OTHER WORK KEPT BYTES BY A TERMINAL BY A GATEWAY
default 5000* ...
total - 9000* ... - -
2 5000 300* ... 1* ...
$ pay --as 2.1 --amount 99.00 &>/dev/null
[exit 3]
$ pay --as 2.1 --amount 99.00 --timeout 2s 2>&1 | grep -c 'ask an operator for a larger budget'
1
$ pay --as 1.1 --amount 0.01 &>/dev/null
$ tollgate budget clear 2 | awk '{ print $1 }' | xargs
FOR default total
$ pay --as 2.1 --amount 0.01 &>/dev/null
$ tollgate acts | tail -n 2
20... 0.1 set_budget for=2 other_work=300 replaces=1 terminal_kept_bytes=1
20... 0.1 set_budget for=2 replaces=2
$ tollgate budget set 2 --payments 0
tollgate: --payments is 0: ...
[exit 1]
$ tollgate budget clear everyone
tollgate: refused (malformed): there is no such budget: ...
[exit 1]
$ tollgate top --as 1.1
tollgate: refused (not_permitted): ...
[exit 1]
`)
}

func TestABudgetThatReachedOneShardIsShownAndMended(t *testing.T) {
	t.Parallel()
	c, sh := twoShardsWithAccounts(t)
	c.Kill(2)
	ctx, cancel := context.WithCancel(t.Context())
	operator, failed := localtest.Operator(t, c), make(chan error)
	go func() { failed <- operator.SetBudget(ctx, client.MemberBudget(2), client.Budget{Payments: 10}) }()
	localtest.Eventually(t, func(ctx context.Context) error {
		budgets, err := operator.Budgets(ctx)
		if err == nil && (budgets.Of("2").InEffect.Payments != 10 || len(budgets.SilentShards) != 1) {
			return fmt.Errorf("the budgets are still %+v", budgets)
		}
		return err
	})
	cancel()
	if err := <-failed; !errors.Is(err, client.ErrUnknown) {
		t.Errorf("got %v, want an unknown fate", err)
	}
	c.Kill(1) // and with it any attempt that its door still holds
	for _, id := range []domain.MachineID{1, 2} {
		noError(t, c.Restart(id))
	}
	sh.play(`
$ eventually 'tollgate budget 2>&1 | grep "last change to budget 2 did not reach every shard"'
$ tollgate budget set 2 --payments 20 2>&1 | grep -v ^default
FOR ...
total ...
2 20* ...
`)
	_, err := c.Operate(2).SetBudget(t.Context(), &pb.SetBudgetRequest{Scope: "2", Budget: &pb.Budget{Payments: 10}})
	budgets, readErr := operator.Budgets(t.Context())
	noError(t, readErr)
	if b := budgets.Of("2"); err == nil || b.Partial || b.InEffect.Payments != 20 {
		t.Errorf("a late copy of the first change got %v, and left %+v", err, b)
	}
}

func TestATerminalSaysWhoMayInviteIt(t *testing.T) {
	t.Parallel()
	_, sh := twoShardsWithAccounts(t)
	sh.play(`
$ invite() { for from in 1 2 3 4 5 6 7; do tollgate pay --as $1 --from $from --to 8 --amount 0.01 --currency EUR --voter 1.1 --no-wait 2>&1; done; }
$ tollgate inviters --as 1.1
anyone may invite 1.1
$ tollgate inviters set 4 3 --as 1.1
only these members may invite 1.1: 3, 4
$ invite 2.1 | grep -c 'refused (not_permitted): 1.1 takes no invitations from member 2: '
7
$ invite 3.1 | grep -c pending
7
$ tollgate inviters --as 1.1 --json
{"members":[3,4],"version":1}
$ tollgate inviters clear --as 1.1
anyone may invite 1.1
$ invite 2.1 | grep -c pending
7
`)
}
