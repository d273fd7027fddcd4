package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAClosingIsConfirmedOnlyWhenEveryShardHasHeard(t *testing.T) {
	r, topology := newRig(), domain.NewTopology([]domain.ShardID{0, 1, 2})
	here, account := shard.Load(0, topology, rows.Memory{}), domain.AccountID(1)
	for topology.ShardOfAccount(account) != 0 {
		account++
	}
	here.Ledger.Open(account, shardtest.Euros(1, 0), nil, 1, 0)
	r.Leader = New(r.Config, here, 1)
	closing := func(replaces domain.Revision) uint64 {
		return r.ask(call.Call{Caller: shardtest.Operator,
			Request: &call.SetControls{OnAccount: call.OnAccount{Account: account}, Controls: domain.Controls{Closing: true}, Replaces: replaces}}, time.Second)
	}
	hears := func(id domain.ShardID) {
		there := shard.Load(id, topology, rows.Memory{})
		there.Apply(&shard.Entry{Version: here.Version, Batches: []link.Batch{{First: 1, Messages: here.Ends.Unacknowledged(id, 1, 1)}}})
		r.ReceiveFromLeader(domain.ReplicaID(id+1), &peer.Link{Applied: 1, AppliedSum: there.Ends.AppliedSum(0), First: 1, Messages: there.Ends.Unacknowledged(0, 1, 1)})
		r.passInSteps(10 * time.Millisecond)
	}

	first := closing(0)
	r.passInSteps(10 * time.Millisecond)
	hears(1)
	r.passInSteps(time.Second)
	if problem, ok := r.answers[first].(*domain.Problem); !ok || !problem.Unknown {
		t.Fatalf("shard 2 has not heard, and the answer is %+v", r.answers[first])
	}

	r.Leader = New(r.Config, here, 1)
	repeat, afresh := closing(0), closing(1)
	read := r.ask(call.Call{Caller: shardtest.Operator, Request: &call.GetAccount{OnAccount: call.OnAccount{Account: account}}}, time.Second)
	list := r.ask(call.Call{Caller: shardtest.Operator, Request: &call.ListAccounts{Member: 1}}, time.Second)
	r.passInSteps(10 * time.Millisecond)
	if r.answers[repeat] != nil || r.answers[afresh] != nil {
		t.Fatalf("shard 2 has not heard, and the next leader answers %+v and %+v", r.answers[repeat], r.answers[afresh])
	}
	if r.answers[read] != nil || r.answers[list] != nil {
		t.Fatalf("shard 2 has not heard, and reads show %+v and %+v", r.answers[read], r.answers[list])
	}
	hears(2)
	if !r.served(repeat) || !r.served(afresh) || !r.served(read) || !r.served(list) || len(r.onClosing) > 0 {
		t.Errorf("every shard has heard, and the answers are %+v and %+v", r.answers[repeat], r.answers[afresh])
	}
}

func TestAReopeningIsConfirmedOnlyWhenEveryShardHasHeardOfTheClosing(t *testing.T) {
	r, topology := newRig(), domain.NewTopology([]domain.ShardID{0, 1})
	here, account := shard.Load(0, topology, rows.Memory{}), call.OnAccount{Account: 1}
	for topology.ShardOfAccount(account.Account) != 0 {
		account.Account++
	}
	here.Ledger.Open(account.Account, shardtest.Euros(1, 0), nil, 1, 0)
	r.Leader = New(r.Config, here, 1)
	ask := func(request call.Request) uint64 {
		defer r.passInSteps(10 * time.Millisecond)
		return r.ask(call.Call{Caller: shardtest.Operator, Request: request}, time.Second)
	}
	ask(&call.SetControls{OnAccount: account, Controls: domain.Controls{Closing: true}})
	reopening, read := ask(&call.SetControls{OnAccount: account, Replaces: 1}), ask(&call.GetAccount{OnAccount: account})
	if r.answers[reopening] != nil || r.answers[read] != nil {
		t.Fatalf("shard 1 has not heard, and the answers are %+v and %+v", r.answers[reopening], r.answers[read])
	}

	there := shard.Load(1, topology, rows.Memory{})
	there.Apply(&shard.Entry{Version: here.Version, Batches: []link.Batch{{First: 1, Messages: here.Ends.Unacknowledged(1, 1, 1)}}})
	r.ReceiveFromLeader(2, &peer.Link{Applied: 1, AppliedSum: there.Ends.AppliedSum(0), First: 1, Messages: there.Ends.Unacknowledged(0, 1, 1)})
	r.passInSteps(10 * time.Millisecond)
	if !r.served(reopening) || !r.served(read) {
		t.Errorf("shard 1 has heard, and the answers are %+v and %+v", r.answers[reopening], r.answers[read])
	}
}

func TestAChangeOfDelegatesThatWaitsForAClosingEndsInDoubt(t *testing.T) {
	r, topology := newRig(), domain.NewTopology([]domain.ShardID{0, 1})
	here, on := shard.Load(0, topology, rows.Memory{}), call.OnAccount{Account: 1}
	for topology.ShardOfAccount(on.Account) != 0 {
		on.Account++
	}
	here.Ledger.Open(on.Account, shardtest.Euros(1, 0), nil, 1, 0)
	r.Leader = New(r.Config, here, 1)
	r.ask(call.Call{Caller: shardtest.Operator, Request: &call.SetControls{OnAccount: on, Controls: domain.Controls{Closing: true}}}, time.Second)
	r.passInSteps(10 * time.Millisecond)

	change := r.ask(call.Call{Caller: domain.Terminal(1, 1), Request: &call.SetDelegates{OnAccount: on, Delegates: []domain.MemberID{2}}}, time.Second)
	read := r.ask(call.Call{Caller: domain.Terminal(1, 1), Request: &call.GetAccount{OnAccount: on}}, time.Second)
	r.passInSteps(1100 * time.Millisecond)
	for tag, inDoubt := range map[uint64]bool{change: true, read: false} {
		if problem, ok := r.answers[tag].(*domain.Problem); !ok || problem.Unknown != inDoubt {
			t.Errorf("the answer is %+v; want a problem whose doubt is %v", r.answers[tag], inDoubt)
		}
	}
	if len(r.onClosing) > 0 {
		t.Errorf("it still holds %v", r.onClosing)
	}
}

// A closingScene has the leader of two accounts of 1000, and another shard that has yet to hear from it.
type closingScene struct {
	*rig
	accounts []domain.AccountID
	on       call.OnAccount // the first
}

func newClosingScene() closingScene {
	s, topology := closingScene{rig: newRig()}, domain.NewTopology([]domain.ShardID{0, 1})
	here := shard.Load(0, topology, rows.Memory{})
	for id := domain.AccountID(1); len(s.accounts) < 2; id++ {
		if topology.ShardOfAccount(id) == 0 {
			here.Ledger.Open(id, shardtest.Euros(1, 1000), nil, 1, 0)
			s.accounts = append(s.accounts, id)
		}
	}
	s.Leader = New(s.Config, here, 1)
	s.on = call.OnAccount{Account: s.accounts[0]}
	return s
}

func (s closingScene) call(c call.Call) uint64 {
	defer s.passInSteps(10 * time.Millisecond)
	return s.ask(c, time.Second)
}

func (s closingScene) operate(request call.Request) uint64 {
	return s.call(call.Call{Caller: shardtest.Operator, Request: request})
}

// clear has the other shard answer the closing.
func (s closingScene) clear() {
	there := shard.Load(1, s.shard.Topology, rows.Memory{})
	there.Apply(&shard.Entry{Version: s.shard.Version, Batches: []link.Batch{{First: 1, Messages: s.shard.Ends.Unacknowledged(1, 1, 1)}}})
	s.ReceiveFromLeader(2, &peer.Link{Applied: 1, AppliedSum: there.Ends.AppliedSum(0), First: 1, Messages: there.Ends.Unacknowledged(0, 1, 1)})
	s.passInSteps(10 * time.Millisecond)
}

func TestAnAnswerThatWaitedForAClosingHasEveryCredit(t *testing.T) {
	r := newClosingScene()
	closing := r.operate(&call.SetControls{OnAccount: r.on, Controls: domain.Controls{Closing: true}})
	read, list := r.operate(&call.GetAccount{OnAccount: r.on}), r.operate(&call.ListAccounts{Member: 1})
	r.call(shardtest.Transfer(domain.Terminal(1, 1), 1, r.accounts[1], r.accounts[0], 5))
	freeze := r.operate(&call.SetControls{OnAccount: r.on, Controls: domain.Controls{Closing: true, Frozen: true}, Replaces: 1})

	r.clear()
	for name, shown := range map[string]*domain.Account{
		"closing": r.answers[closing].(*domain.Account),
		"freeze":  r.answers[freeze].(*domain.Account),
		"read":    r.answers[read].(*domain.Account),
		"listing": &r.answers[list].(*domain.Accounts).Accounts[0],
	} {
		if !shown.Closing || shown.Balance != domain.SumOf(1005) {
			t.Errorf("the account is closing with 1005, and the %s shows %+v", name, shown)
		}
	}
	if shown := r.answers[closing].(*domain.Account); shown.Frozen || shown.ControlsVersion != 1 {
		t.Errorf("the closing is answered with the controls of a later change: %+v", shown)
	}
}

func TestAnAnswerThatWaitedForAClosingIsNotShownBelowItsFloor(t *testing.T) {
	r := newClosingScene()
	closing := r.operate(&call.SetControls{OnAccount: r.on, Controls: domain.Controls{Closing: true}})
	r.operate(&call.SetControls{OnAccount: r.on, Controls: domain.Controls{Floor: -1000}, Replaces: 1})
	r.call(shardtest.Transfer(domain.Terminal(1, 1), 1, r.accounts[0], r.accounts[1], 1500))

	r.clear()
	if now := r.shard.Ledger.Account(r.accounts[0]); now.Balance != domain.SumOf(-500) {
		t.Fatalf("the reopened account is %+v", now)
	}
	if shown := r.answers[closing].(*domain.Account); shown.Balance != domain.SumOf(1000) {
		t.Errorf("the closing is answered with a state that never was: %+v", shown)
	}
}
