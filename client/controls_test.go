package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestATerminalCanBeConfinedWhileAShardIsDown(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR", OpeningBalance: opening})
	topology := domain.NewTopology([]domain.ShardID{0, 1})
	var up []uint64
	for account := range domain.AccountID(20) {
		if topology.ShardOfAccount(account+1) == 0 {
			up = append(up, uint64(account+1))
		}
	}
	office, till := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Dial(t, c, "1.2", client.Config{})
	c.Kill(2)

	receiveOnly := client.Restrictions{ReceiveOnly: true}
	attempt, abandon := context.WithCancel(t.Context())
	defer abandon()
	result := make(chan error, 1)
	go func() {
		_, err := office.Confine(attempt, till.Self(), receiveOnly)
		result <- err
	}()
	patient, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for theft := client.Transfer(up[0], up[1], 1, "EUR"); ; time.Sleep(50 * time.Millisecond) {
		p, err := till.Pay(patient, till.NewID(theft), theft)
		if err != nil {
			t.Fatal("the shard that is up never stopped the till:", err)
		}
		if p.Reason == client.Confined {
			break
		}
	}
	abandon()
	if err := <-result; !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("a change that reached one shard of two gave %v", err)
	}

	if err := c.Restart(2); err != nil {
		t.Fatal(err)
	}
	if set, err := office.Confine(patient, till.Self(), receiveOnly); err != nil || set.Partial || !set.ReceiveOnly {
		t.Fatal(set, err)
	}
}

// A stolen till confines terminals that do not exist. It is revoked, and an operator lifts every one of those
// confinements and revokes the numbers. The member must then be able to suspend a real till again, and so must others.
func TestTheRoomForConfinementsCanBeFreed(t *testing.T) {
	limits := domain.DefaultLimits()
	limits.Shard.Confinements = 64
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Limits: &limits})
	operator := localtest.Operator(t, c)
	steal := func(member uint32) (taken uint32) {
		till := client.Terminal{Member: member, Number: 9}
		thief := localtest.Dial(t, c, till.String(), client.Config{})
		for ; taken < 100; taken++ {
			if _, err := thief.Confine(t.Context(), client.Terminal{Member: member, Number: 1_000_000 + taken}, client.Restrictions{Suspended: true}); err != nil {
				break
			}
		}
		thief.Close()
		if err := operator.Revoke(t.Context(), till); err != nil {
			t.Fatal(err)
		}
		for n := range taken {
			phantom := client.Terminal{Member: member, Number: 1_000_000 + n}
			if _, err := operator.Confine(t.Context(), phantom, client.Restrictions{}); err != nil {
				t.Fatal(err)
			}
			if err := operator.Revoke(t.Context(), phantom); err != nil {
				t.Fatal(err)
			}
		}
		return taken
	}
	suspendATill := func(member uint32) error {
		office := localtest.Dial(t, c, client.Terminal{Member: member, Number: 1}.String(), client.Config{})
		till := client.Terminal{Member: member, Number: 2}
		localtest.Enrol(t, c, till.String())
		_, err := office.Confine(t.Context(), till, client.Restrictions{Suspended: true})
		return err
	}

	shares := []uint32{steal(1)}
	if err := suspendATill(1); err != nil {
		t.Errorf("after one theft that took %v and was cleaned up, the member cannot suspend a till: %v", shares, err)
	}
	for member := range uint32(6) {
		shares = append(shares, steal(2+member))
	}
	if err := suspendATill(99); err != nil {
		t.Errorf("after thefts that took %v and were cleaned up, a member that has confined nothing cannot suspend a till: %v", shares, err)
	}
}

// The two shards are cut off from each other for a moment, in which the closing is confirmed and then a new payment is proposed.
func TestNoCreditIsProposedAndCommittedAfterAClosingWasConfirmed(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Partitionable: true})
	var onShard [2]uint64
	for a := uint64(1); onShard[0] == 0 || onShard[1] == 0; a++ {
		onShard[c.Topology.ShardOfAccount(domain.AccountID(a))] = a
	}
	payee, from := onShard[0], onShard[1]
	localtest.Open(t, c, client.AccountRun{First: from, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1000},
		client.AccountRun{First: payee, Count: 1, Owner: 2, Currency: "EUR"})
	at := func(server int, folder string) *client.Client {
		credentials, err := client.LoadCredentials(folder)
		if err != nil {
			t.Fatal(err)
		}
		connected, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors()[server-1 : server], OnlyThese: true, TLS: credentials})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(connected.Close)
		return connected
	}
	operator, payer := at(1, c.OperatorDir()), at(2, localtest.Enrol(t, c, "1.1"))
	terms := client.Transfer(from, payee, 10, "EUR")
	for range 5 { // so that shard 1 learns that the payee takes credits
		if p, err := payer.Pay(t.Context(), payer.NewID(terms), terms); !p.Committed() {
			t.Fatalf("the payment is %+v, with error %v", p, err)
		}
		time.Sleep(50 * time.Millisecond)
	}

	c.Partition(1, 2)
	heal := time.AfterFunc(700*time.Millisecond, c.Heal)
	defer heal.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	account, err := operator.CloseAccount(ctx, payee)
	if err != nil || !account.Closing {
		t.Fatalf("the account is %+v, with error %v", account, err)
	}
	p, err := payer.Pay(ctx, payer.NewID(terms), terms)
	if p.Reason != client.AccountClosed {
		after, _ := operator.Account(ctx, payee)
		t.Errorf("a payment that was made after the closing was confirmed is %v (error %v), and the balance went from %v to %v", p.State, err, account.Balance, after.Balance)
	}
}

// No change of the controls is confirmed during the cut, so the test watches what becomes of payments.
func TestAClosingAccountCanBeFrozenWhileAShardIsCutOff(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Partitionable: true})
	var here []uint64
	for a := uint64(1); len(here) < 2; a++ {
		if c.Topology.ShardOfAccount(domain.AccountID(a)) == 0 {
			here = append(here, a)
			localtest.Open(t, c, client.AccountRun{First: a, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000})
		}
	}
	account, other := here[0], here[1]
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dial := func(folder string) *client.Client {
		credentials, err := client.LoadCredentials(folder)
		if err != nil {
			t.Fatal(err)
		}
		connected, err := client.Dial(ctx, client.Config{Servers: c.Config.Doors()[:1], OnlyThese: true, TLS: credentials})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(connected.Close)
		return connected
	}
	operator, till := dial(c.OperatorDir()), dial(localtest.Enrol(t, c, "1.1"))
	// begin starts a change, and returns what the call comes to.
	begin := func(call func(context.Context, uint64) (client.Account, error)) <-chan error {
		ended := make(chan error, 1)
		go func() {
			_, err := call(ctx, account)
			ended <- err
		}()
		return ended
	}

	c.Partition(1, 2)
	begin(operator.CloseAccount)
	read := &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account, ToChange: true}}}
	for ; ; time.Sleep(20 * time.Millisecond) {
		response, err := operator.Do(ctx, read)
		if err != nil {
			t.Fatalf("the closing never began: %v", err)
		}
		if response.GetAccount().Closing {
			break
		}
	}
	freeze := begin(operator.Freeze)
	for terms := client.Transfer(account, other, 1, "EUR"); ; time.Sleep(20 * time.Millisecond) {
		p, err := till.Pay(ctx, till.NewID(terms), terms)
		if err != nil {
			t.Fatalf("no payment ended for the freeze: %v", err)
		}
		if p.Reason == client.AccountFrozen {
			break
		}
	}
	c.Heal()
	if err := <-freeze; err != nil {
		t.Fatal(err)
	}
	if got, err := operator.Account(ctx, account); err != nil || !got.Frozen || !got.Closing {
		t.Errorf("the account is %+v, with error %v", got, err)
	}
}
