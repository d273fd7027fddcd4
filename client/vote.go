package client

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// voteMemory is how long a finished vote is remembered. A repeat that is delayed for longer is recognised by its date.
const voteMemory = 10 * time.Second

// voteStates tracks the invitations that the client is answering or has answered. The
// cluster bounds how many are open. Finished ones are forgotten after voteMemory.
type voteStates struct {
	mu sync.Mutex
	of map[voteKey]voteState
	// Invariant: no invitation to a forgotten vote is dated after forgottenTo, which is in the cluster's time.
	forgottenTo uint64
}

// A voteKey names what a vote is about. An id alone does not: a restore can lose a payment,
// and its proposer can then give the same id other terms.
type voteKey struct {
	id        PaymentID
	digest    string
	forMember bool
}

func (k voteKey) request(yes, wait bool) *pb.Request {
	request := voteRequest(k.id, []byte(k.digest), yes, wait)
	request.GetVote().ForMember = k.forMember
	return request
}

// party returns whose vote it is.
func (c *Client) party(forMember bool) Terminal {
	if forMember {
		return Member(c.Self().Member)
	}
	return c.Self()
}

type voteState uint8

const (
	thinking voteState = iota + 1
	votedYes
	votedNo
)

// take returns a vote's state. If it has none, take returns zero and sets it to thinking.
func (vs *voteStates) take(key voteKey) voteState {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if vs.of == nil {
		vs.of = map[voteKey]voteState{}
	}
	b, known := vs.of[key]
	if !known {
		vs.of[key] = thinking
	}
	return b
}

func (vs *voteStates) mark(key voteKey, yes bool) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.of[key] = votedNo
	if yes {
		vs.of[key] = votedYes
	}
}

func (vs *voteStates) forget(key voteKey) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	delete(vs.of, key)
}

// finish forgets, after voteMemory, a vote whose answer came at a time of the cluster's.
// Its invitations are all dated before that, but for the little by which servers' clocks differ.
func (vs *voteStates) finish(key voteKey, answeredAt uint64) {
	const margin = uint64(voteMemory / 2 / time.Millisecond)
	time.AfterFunc(voteMemory, func() {
		vs.mu.Lock()
		defer vs.mu.Unlock()
		delete(vs.of, key)
		vs.forgottenTo = max(vs.forgottenTo, answeredAt+margin)
	})
}

// mayHaveForgotten reports whether an invitation with this date may be to a vote that was cast and forgotten.
func (vs *voteStates) mayHaveForgotten(asOf uint64) bool {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	return asOf != 0 && asOf <= vs.forgottenTo
}

// invited never asks the handler twice, for it might answer differently, and a
// terminal that votes both ways is recorded as a liar.
func (c *Client) invited(m *pb.Invitation) {
	if c.cfg.Vote == nil {
		return
	}
	id, now := idFrom(m.Id), time.Now()
	key := voteKey{id, string(m.Digest), m.ForMember}
	switch b := c.voteStates.take(key); b {
	case thinking:
	case votedYes, votedNo:
		vote := key.request(b == votedYes, false)
		go func() { _, _ = c.Do(c.ctx, vote) }() // if the vote is lost, the invitation comes again or the payment times out
	default:
		deadline := now.Add(time.Duration(m.RemainingMs) * time.Millisecond)
		c.starter.start(func() {
			c.participate(key, Invitation{ID: id, Terms: termsFrom(m.Terms), Digest: []byte(key.digest), Deadline: deadline, ForMember: m.ForMember}, m)
		})
	}
}

// stillAwaited asks the cluster whether a payment still waits for this terminal's vote.
func (c *Client) stillAwaited(key voteKey) bool {
	p, err := c.Explain(c.ctx, key.id)
	if err != nil || p.State != Pending || p.Detail == nil {
		return false
	}
	return string(p.Detail.Digest) == key.digest && slices.Contains(p.Detail.AwaitedVoters, c.party(key.forMember))
}

func (c *Client) participate(key voteKey, invitation Invitation, m *pb.Invitation) {
	// A client that is so short of time that it comes to an invitation too late must spend that time on the others.
	if time.Now().After(invitation.Deadline) || c.voteStates.mayHaveForgotten(m.AsOf) && !c.stillAwaited(key) {
		c.voteStates.forget(key)
		return
	}
	ctx, cancel := context.WithDeadline(c.ctx, invitation.Deadline)
	yes, err := c.chooseVote(ctx, invitation, m.Terms)
	cancel()
	if err != nil {
		c.voteStates.forget(key)
		return
	}
	c.voteStates.mark(key, yes)
	defer func() { c.voteStates.finish(key, c.Time()) }()

	// A late vote is still sent: its answer is how the voter learns the outcome.
	vote := key.request(yes, true)
	if c.cfg.Outcome == nil {
		_, _ = c.Do(c.ctx, vote) // if the vote is lost, the invitation comes again or the payment times out
	} else if p, err := c.decide(c.ctx, key.id, vote); err == nil {
		c.cfg.Outcome(invitation, p)
	}
}

// chooseVote asks the application, and turns a yes that would give away too much into a no.
// It judges the terms as they arrived, since the application may change its copy.
func (c *Client) chooseVote(ctx context.Context, invitation Invitation, terms *pb.Terms) (yes bool, err error) {
	yes, err = c.cfg.Vote(ctx, invitation)
	if !yes || err != nil {
		return false, err
	}
	var consent Consent
	if c.cfg.Consent != nil {
		consent, err = c.cfg.Consent(ctx, invitation)
		if err != nil {
			return false, err
		}
	}
	why := consent.Check(c.party(invitation.ForMember), termsFrom(terms))
	switch {
	case why == nil:
	case c.cfg.Overruled != nil:
		c.cfg.Overruled(invitation, why)
	default:
		slog.Warn("tollgate: voting no in place of yes; see Config.Consent", "payment", invitation.ID, "why", why)
	}
	return why == nil, nil
}
