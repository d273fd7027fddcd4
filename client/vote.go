package client

import (
	"context"
	"log/slog"
	"sync"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// voteMemory is how long a finished ballot is kept, so that an invitation
// that was delayed on its way is still known for a repeat.
const voteMemory = 10 * time.Second

// ballots are the invitations that the client has taken up. The cluster bounds
// how many are open; finished ones are forgotten as new ones come.
type voteStates struct {
	mu       sync.Mutex
	of       map[PaymentID]voteState
	finished []finishedVote // oldest first
}

type voteState uint8

const (
	thinking voteState = iota + 1
	votedYes
	votedNo
)

type finishedVote struct {
	id PaymentID
	at time.Time
}

// take returns the ballot as it was, and opens one if there was none.
func (bs *voteStates) take(id PaymentID, now time.Time) voteState {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for len(bs.finished) > 0 && now.Sub(bs.finished[0].at) > voteMemory {
		delete(bs.of, bs.finished[0].id)
		bs.finished = bs.finished[1:]
	}
	if bs.of == nil {
		bs.of = map[PaymentID]voteState{}
	}
	b, known := bs.of[id]
	if !known {
		bs.of[id] = thinking
	}
	return b
}

func (bs *voteStates) mark(id PaymentID, yes bool) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.of[id] = votedNo
	if yes {
		bs.of[id] = votedYes
	}
}

func (bs *voteStates) abandon(id PaymentID) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	delete(bs.of, id)
}

func (bs *voteStates) finish(id PaymentID) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.finished = append(bs.finished, finishedVote{id, time.Now()})
}

// invited never asks the handler twice, for it might answer differently, and a
// terminal that votes both ways is recorded as a liar.
func (c *Client) invited(m *pb.Invitation) {
	if c.cfg.Vote == nil {
		return
	}
	id, now := idFrom(m.Id), time.Now()
	switch b := c.voteStates.take(id, now); b {
	case thinking:
	case votedYes, votedNo:
		go c.Do(c.ctx, voteRequest(id, m.Digest, b == votedYes, false))
	default:
		deadline := now.Add(time.Duration(m.RemainingMs) * time.Millisecond)
		go c.participate(Invitation{ID: id, Terms: termsFrom(m.Terms), Digest: m.Digest, Deadline: deadline}, m.Terms)
	}
}

func (c *Client) participate(invitation Invitation, terms *pb.Terms) {
	id := invitation.ID
	ctx, cancel := context.WithDeadline(c.ctx, invitation.Deadline)
	yes, err := c.chooseVote(ctx, invitation, terms)
	cancel()
	if err != nil {
		c.voteStates.abandon(id)
		return
	}
	c.voteStates.mark(id, yes)
	defer c.voteStates.finish(id)

	// A late vote is still sent: its answer is how the voter learns the outcome.
	if c.cfg.Outcome == nil {
		c.Do(c.ctx, voteRequest(id, invitation.Digest, yes, true))
	} else if p, err := c.decide(c.ctx, id, voteRequest(id, invitation.Digest, yes, true)); err == nil {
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
	why := consent.Check(c.Self(), termsFrom(terms))
	switch {
	case why == nil:
	case c.cfg.Overruled != nil:
		c.cfg.Overruled(invitation, why)
	default:
		slog.Warn("tollgate: voting no in place of yes; see Config.Consent", "payment", invitation.ID, "why", why)
	}
	return why == nil, nil
}
