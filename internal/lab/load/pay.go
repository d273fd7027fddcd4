package load

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// pay makes the planned payment. The common kind needs no goroutine.
func (t *terminal) pay(op *operation) {
	planned := t.host.plan.Payment(op.Number)
	request := t.host.payRequest(&planned, op)
	if op.lie == workload.Honest && !planned.Leased {
		t.decide(op, request.Id, payRequest(request), op.finish)
		return
	}
	leased := planned.Leased
	op.spawn(func() {
		if !leased {
			t.propose(op, request)
			return
		}
		op.Leased = t.underLease(op, &pb.Resource{Account: request.Terms.Legs[0].Account}, func(fence *pb.Fence) {
			request.Terms.Fences = []*pb.Fence{fence}
			t.propose(op, request)
		}) - op.Due
	})
}

// decide sends a request, waits for the outcome, ends the operation and calls done.
func (t *terminal) decide(op *operation, id *pb.PaymentId, request loadclient.Request, done func()) {
	op.line.Decide(t.host.plan.Patience, request, func(a loadclient.Answer) {
		switch a.State() {
		case pb.State_STATE_COMMITTED:
			op.end(Succeeded)
			t.latest.Store(id)
		case pb.State_STATE_ABORTED:
			op.end(Failed)
			t.latest.Store(id)
		default:
			op.end(resultOf(a))
		}
		done()
	})
}

// awaitDecision is decide for a caller that can wait.
func (t *terminal) awaitDecision(op *operation, id *pb.PaymentId, request loadclient.Request) {
	decided := make(chan struct{})
	t.decide(op, id, request, func() { close(decided) })
	<-decided
}

// invited thinks and then votes. The plan fixes both, so an invitation that
// comes twice gets the same answer with nothing remembered.
func (t *terminal) invited(invitation loadclient.Invitation) {
	h := t.host
	think, yes := h.plan.Vote(workload.Number(invitation.Key()), t.party)
	if lie := t.behaviour(); lie != workload.Honest {
		t.voteFalsely(lie, invitation, think, yes)
		return
	}
	vote := invitation.Vote(yes)
	h.agenda.After(think, func() { t.send(vote) })
}

// send is for a request whose answer matters only to the history.
func (t *terminal) send(request loadclient.Request) {
	if l := t.line.Load(); l != nil {
		l.Call(request, func(loadclient.Answer) {})
	}
}

func (h *Host) payRequest(planned *workload.Payment, op *operation) *pb.PayRequest {
	size, legs := &h.plan.Size, make([]pb.Leg, len(planned.Legs()))
	terms := &pb.Terms{Legs: make([]*pb.Leg, len(legs)), VoteTimeoutMs: millis(h.plan.Voters.Timeout)}
	for i, planLeg := range planned.Legs() {
		leg := &legs[i]
		leg.Account = uint64(planLeg.Account)
		leg.Amount = planLeg.Amount
		leg.Currency = workload.Currency
		if leg.Amount < 0 && planLeg.Signer != planned.Proposer {
			leg.Signer = wireName(size.Terminal(planLeg.Signer))
		}
		terms.Legs[i] = leg
	}
	for _, voter := range planned.Voters() {
		if !planned.Signs(voter) {
			terms.Voters = append(terms.Voters, wireName(size.Terminal(voter)))
		}
	}
	return &pb.PayRequest{Id: h.paymentID(planned.Proposer, planned.Anchor(), planned.Number, op), Terms: terms, Wait: true}
}

// paymentID gives another id each time, so a payment calls it once.
func (h *Host) paymentID(proposer workload.Party, anchor domain.AccountID, n uint64, op *operation) *pb.PaymentId {
	key := workload.Key(n, h.origin.Add(op.Due))
	return &pb.PaymentId{Proposer: wireName(h.plan.Size.Terminal(proposer)), Anchor: uint64(anchor), Time: op.line.Time(), Key: key[:]}
}

func wireName(id domain.TerminalID) *pb.Terminal {
	return &pb.Terminal{Member: uint32(id.Member()), Number: id.Number()}
}

func millis(d time.Duration) uint32 { return uint32(d.Milliseconds()) }

func payRequest(request *pb.PayRequest) loadclient.Request {
	return loadclient.Encode(&pb.Request{Body: &pb.Request_Pay{Pay: request}})
}

func statusRequest(id *pb.PaymentId) loadclient.Request {
	return loadclient.Encode(&pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id}}})
}
