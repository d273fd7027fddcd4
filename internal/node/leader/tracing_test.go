package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A linkedNetwork keeps what a leader sends the other shard, and its replies.
type linkedNetwork struct {
	rigNetwork
	links   []*peer.Link
	replies []*peer.Reply
}

func (*linkedNetwork) Leader(s domain.ShardID) peer.Leader {
	return peer.Leader{Replica: domain.ReplicaID(s + 1), Term: 1}
}

func (n *linkedNetwork) SendToReplica(_ domain.ReplicaID, message peer.Message) { n.Send(0, message) }

func (n *linkedNetwork) Send(_ domain.MachineID, message peer.Message) {
	switch m := message.(type) {
	case *peer.Link:
		n.links = append(n.links, m)
	case *peer.Reply:
		n.replies = append(n.replies, new(*m))
	}
}

func TestEachStageOfAPaymentIsTimed(t *testing.T) {
	clock, topology := newRig(), domain.NewTopology([]domain.ShardID{0, 1})
	newLeader := func(id domain.ShardID, owner domain.MemberID) (*Leader, domain.AccountID) {
		s, account := shard.Load(id, topology, rows.Memory{}), domain.AccountID(1)
		for topology.ShardOfAccount(account) != id {
			account++
		}
		s.Ledger.Open(account, shardtest.Euros(owner, 1e6), nil, 1, 0)
		config := clock.Config
		config.Network = &linkedNetwork{rigNetwork: rigNetwork{clock}}
		config.Trace = new(trace.Recorder)
		return New(config, s, 1), account
	}
	here, ours := newLeader(0, 1)
	there, theirs := newLeader(1, 2)

	const ms = time.Millisecond
	// log has what has arrived wait, be replicated, and be applied, which takes 1 ms.
	log := func(l *Leader, queued, replicating time.Duration) {
		clock.time += queued
		entry := l.Propose()
		clock.time += replicating
		l.NoteReplicated()
		results := l.shard.Apply(entry)
		clock.time += ms
		l.Applied(results)
		l.Tend()
	}
	ask := func(c call.Call) {
		here.NoteArrival(clock.time)
		here.Receive(1, &peer.Ask{Term: 1, Hold: time.Second, Call: c})
	}
	carry := func(from, to *Leader, onTheWay, unread time.Duration) {
		clock.time += onTheWay
		to.NoteArrival(clock.time)
		clock.time += unread
		network := from.Network.(*linkedNetwork)
		for _, m := range network.links {
			to.ReceiveFromLeader(domain.ReplicaID(from.shard.Self+1), m)
		}
		network.links = nil
	}

	// The other shard's debit is asked for only once its signer has voted.
	c, witness := shardtest.Transfer(hostile, 1, ours, theirs, 5), domain.Terminal(3, 1)
	pay := c.Request.(*call.Pay)
	pay.Wait = true
	pay.Terms.Voters = []domain.TerminalID{witness}
	pay.Terms.Legs = []domain.Leg{{Account: ours, Amount: 5, Currency: pay.Terms.Legs[0].Currency},
		{Account: theirs, Amount: -5, Currency: pay.Terms.Legs[0].Currency, Signer: honest}}
	clock.time = time.Second
	ask(c)
	log(here, 2*ms, 3*ms)
	for _, voter := range []domain.TerminalID{witness, honest} {
		clock.time += 100 * ms
		ask(call.Call{Caller: voter, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}})
		log(here, 4*ms, 5*ms)
	}
	carry(here, there, 10*ms, 0)
	log(there, ms, ms)
	carry(there, here, 10*ms, 0)
	log(here, ms, ms)
	carry(here, there, 2*ms, 0)
	log(there, ms, ms)
	carry(there, here, 2*ms, 8*ms)

	var want trace.Payment
	copy(want.Stages[trace.Queue:], []time.Duration{2 * ms, 3 * ms, ms, 210 * ms, 4 * ms, 6 * ms, 26 * ms, 7 * ms, 8 * ms})
	want.Stages[trace.Leader] = 57 * ms
	got := here.Trace.Slowest(clock.time)
	if len(got) != 1 || got[0].Stages != want.Stages || got[0].Voter != honest || !slices.Equal(got[0].Shards, []domain.ShardID{1}) {
		t.Errorf("the trace is %v, and its stages should be %v", got, want.Stages)
	}
	replies := here.Network.(*linkedNetwork).replies
	if held := replies[len(replies)-1].Held; held != 267*ms {
		t.Errorf("the door is told that the proposal was held for %v", held)
	}
	if here.tracer.open+here.following.len() > 0 {
		t.Error("the payment's times are still kept")
	}
}

func TestAnAbortedPaymentLeavesNoTrace(t *testing.T) {
	r := newRig()
	r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
	r.pass(time.Millisecond)
	r.pass(time.Minute)
	if slowest := r.Trace.Slowest(r.time); r.Tally.Aborted != 1 || r.tracer.open+r.following.len()+len(slowest) > 0 {
		t.Errorf("after %d aborts, it keeps %v and %v", r.Tally.Aborted, r.tracer.open, slowest)
	}
}

// Authorisations stay open for days. However many there are, ordinary payments must go on being timed.
func TestOpenAuthorisationsDoNotStopPaymentsBeingTimed(t *testing.T) {
	r := newRig()
	r.shard.Ledger.Open(3, shardtest.Euros(1, 0), nil, 1, 0)
	timed := func() uint64 { return r.Trace.Histograms()["leader"].Count }
	n := uint64(0)
	pay := func(count int, captureWithin time.Duration) {
		for range count {
			n++
			c := shardtest.Transfer(hostile, n, 1, 3, 1)
			terms := &c.Request.(*call.Pay).Terms
			terms.CaptureWithin, terms.VoteLater = captureWithin, captureWithin > 0
			r.ask(c, time.Second)
			r.pass(time.Millisecond)
		}
	}
	pay(100, 0)
	before := timed()
	pay(40_000, domain.MaxCaptureWithin)
	pay(100, 0)
	if timed() == before {
		t.Errorf("%d of 100 payments were timed, and with %d authorisations open none of 100 is", before, r.shard.Coordinator.Authorisations())
	}
}
