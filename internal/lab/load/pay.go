package load

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// pay makes the planned payment. The common kind needs no goroutine.
func (t *terminal) pay(op *operation) {
	planned := t.host.plan.Payment(op.Number)
	op.proposal = t.host.proposal(&planned, op)
	if op.lie == workload.Honest && !planned.Leased {
		op.line.Decide(t.host.plan.Patience, op.proposal, func(a loadclient.Answer) {
			t.decided(op, a)
			op.finish()
		})
		return
	}
	leased := planned.Leased
	op.spawn(func() {
		request := op.proposal.Decode().GetPay()
		if !leased {
			t.propose(op, request)
			return
		}
		op.Leased = t.underLease(op, &pb.Resource{Account: request.Terms.Legs[0].Account}, func(fence *pb.Fence) {
			op.Acquiring = t.host.now() - op.Sent
			request.Terms.Fences = []*pb.Fence{fence}
			t.propose(op, request)
		}) - op.Due
	})
}

// decided ends a payment's operation.
func (t *terminal) decided(op *operation, a loadclient.Answer) {
	switch a.State() {
	case pb.State_STATE_COMMITTED:
		op.end(Succeeded)
		t.latest.Store(&op.proposal)
	case pb.State_STATE_ABORTED:
		op.end(Failed)
		t.latest.Store(&op.proposal)
	default:
		op.end(resultOf(a))
	}
}

// awaitDecision sends a request, waits for the outcome and ends the operation.
func (t *terminal) awaitDecision(op *operation, request loadclient.Request) {
	done := make(chan struct{})
	op.line.Decide(t.host.plan.Patience, request, func(a loadclient.Answer) {
		t.decided(op, a)
		close(done)
	})
	<-done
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
	if h.plan.Previews {
		think = max(think-t.thoughtFor(invitation.Key()), 0)
	}
	h.agenda.After(think, func() { t.send(vote) })
}

// previewLasts is as in the Go client.
const previewLasts = 2 * time.Second

func (t *terminal) previewed(preview loadclient.Invitation) {
	key := preview.Key()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.thinkingSince == nil {
		t.thinkingSince = map[[16]byte]time.Duration{}
	}
	t.thinkingSince[key] = t.host.now()
	t.host.agenda.After(previewLasts, func() { t.thoughtFor(key) })
}

// thoughtFor forgets a preview, and returns how long ago it came, or 0.
func (t *terminal) thoughtFor(key [16]byte) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	since, shown := t.thinkingSince[key]
	if !shown {
		return 0
	}
	delete(t.thinkingSince, key)
	return t.host.now() - since
}

// send is for a request whose answer matters only to the history.
func (t *terminal) send(request loadclient.Request) {
	if l := t.line.Load(); l != nil {
		l.Call(request, func(loadclient.Answer) {})
	}
}

// proposal gives another id each time, so a payment calls it once.
func (h *Host) proposal(planned *workload.Payment, op *operation) loadclient.Request {
	name := func(p workload.Party) recording.Terminal { return recording.Terminal(h.plan.Size.Terminal(p)) }
	legs, voters := make([]loadclient.Leg, 0, 8), make([]recording.Terminal, 0, 8)
	for _, l := range planned.Legs() {
		leg := loadclient.Leg{Account: uint64(l.Account), Amount: l.Amount}
		if l.Amount < 0 && l.Signer != planned.Proposer {
			leg.Signer = name(l.Signer)
		}
		legs = append(legs, leg)
	}
	for _, voter := range planned.Voters() {
		if !planned.Signs(voter) {
			voters = append(voters, name(voter))
		}
	}
	proposal := loadclient.Proposal{
		Proposer: name(planned.Proposer), Anchor: uint64(planned.Anchor()), Time: op.line.Time(), Key: workload.Key(planned.Number, h.origin.Add(op.Due)),
		Currency: workload.Currency, Legs: legs, Voters: voters, VoteTimeoutMS: millis(h.plan.Voters.Timeout),
	}
	return proposal.Request()
}

func millis(d time.Duration) uint32 { return uint32(d.Milliseconds()) }

func payRequest(request *pb.PayRequest) loadclient.Request {
	return loadclient.Encode(&pb.Request{Body: &pb.Request_Pay{Pay: request}})
}

func statusRequest(id *pb.PaymentId) loadclient.Request {
	return loadclient.Encode(&pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id}}})
}
