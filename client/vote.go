package client

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Ballot is an invitation, and the place for its answer. See [Config.VoteAll].
type Ballot struct {
	Invitation
	Choice Choice
	// Consent names what a Yes may give away, as [Config.Consent] does.
	Consent Consent
	// DeclineCode goes with a No: see [Decline].
	DeclineCode string

	question *question // so that the program may sort its ballots
}

// A Choice answers an invitation.
type Choice uint8

const (
	// Undecided casts no vote. If the invitation comes again, it is put to the program again.
	Undecided Choice = iota
	Yes
	No
)

// A vote is about an id and a digest. An id alone would not do: a restore can lose
// a payment, and its proposer can then give the same id other terms.
type vote struct {
	id             PaymentID
	digest         []byte
	forMember, yes bool
	code           string // of a no
}

func (v *vote) request(wait bool) *pb.Request {
	request := voteRequest(v.id, v.digest, v.yes, wait)
	request.GetVote().ForMember = v.forMember
	request.GetVote().DeclineCode = v.code
	return request
}

// party returns whose vote it is.
func (c *Client) party(forMember bool) Terminal {
	if forMember {
		return Member(c.Self().Member)
	}
	return c.Self()
}

// A question is an invitation that the program has yet to answer.
type question struct {
	Invitation // as it arrived. The program gets a copy, which it may change.
	key        voteKey
	choice     Choice
	code       string   // of a no
	thought    *thought // about its preview, or nil
}

func (q *question) vote(yes bool) vote { return vote{q.ID, q.Digest, q.ForMember, yes, q.code} }

// invited never asks the program twice, for it might answer differently, and a
// terminal that votes both ways is recorded as a liar.
func (c *Client) invited(invitations [][]byte, came time.Time) error {
	var reader invitationReader
	var repeats []vote
	questions := make([]question, 0, len(invitations))
	defer func() { c.questions.add(questions...) }()
	for _, raw := range invitations {
		invitation, asOf, err := reader.read(raw, came)
		if err != nil {
			return err
		}
		q := question{Invitation: invitation, key: keyOf(&invitation)}
		switch choice, known, mayHaveForgotten := c.voteStates.take(q.key, asOf); {
		case choice != Undecided:
			q.code = c.voteStates.codeOf(q.key)
			repeats = append(repeats, q.vote(choice == Yes))
		case known:
		case mayHaveForgotten:
			go c.askIfAwaited(q)
		default:
			if c.cfg.Preview != nil {
				q.thought = c.previews.take(&q.Invitation)
			}
			questions = append(questions, q)
		}
	}
	if len(repeats) > 0 {
		go c.castAll(repeats, false, nil)
	}
	return nil
}

// askIfAwaited asks the cluster whether a payment still waits for this terminal's vote, and only then the program.
func (c *Client) askIfAwaited(q question) {
	ctx, cancel := context.WithDeadline(c.ctx, q.Deadline)
	defer cancel()
	p, err := c.Explain(ctx, q.ID)
	if err == nil && p.State == Pending && p.Detail != nil &&
		bytes.Equal(p.Detail.Digest, q.Digest) && slices.Contains(p.Detail.AwaitedVoters, c.party(q.ForMember)) {
		c.questions.add(q)
	} else {
		c.voteStates.record(q)
	}
}

// askAll puts questions to the program, in order, and no faster than the processors take them.
//
// Otherwise: a gateway is short of processor time; Go runs new goroutines ahead of the thousands that wait; some votes
// stay quick, so the cluster cannot tell that the gateway is behind; the rest time out. journal/voters-that-are-behind.md has the runs.
func (c *Client) askAll(questions []question) {
	if c.cfg.VoteAll != nil {
		for some := range slices.Chunk(questions, maxBatchRequests) {
			go c.answer(some, c.ask(some, c.cfg.VoteAll))
		}
		return
	}
	c.starter.startAll(len(questions), func(i int) func() {
		one := []question{questions[i]}
		q := &one[0]
		q.Invitation = new(invitationReader).clone(q.Invitation) // it may last for minutes, and must not keep its batch in memory
		return func() {
			if q.thought != nil {
				q.Previewed = q.thought.await(q.Deadline)
			}
			c.answer(one, c.ask(one, c.cfg.voteOne))
		}
	})
}

// voteOne is VoteAll, made of Vote and Consent.
func (cfg *Config) voteOne(ctx context.Context, ballots []Ballot) {
	b := &ballots[0]
	yes, err := cfg.Vote(ctx, b.Invitation)
	if yes && err == nil && cfg.Consent != nil {
		b.Consent, err = cfg.Consent(ctx, b.Invitation)
	}
	switch code, declined := errors.AsType[Decline](err); {
	case declined:
		b.Choice = No
		b.DeclineCode = string(code)
	case err != nil:
	case yes:
		b.Choice = Yes
	default:
		b.Choice = No
	}
}

// ask returns the ballots that it has put to the program.
func (c *Client) ask(questions []question, program func(context.Context, []Ballot)) []Ballot {
	var memory invitationReader
	now := time.Now()
	last := now
	ballots := make([]Ballot, 0, len(questions))
	for i := range questions {
		q := &questions[i]
		// A client that is so short of time that it comes to an invitation too late must spend that time on the others.
		if now.After(q.Deadline) {
			continue
		}
		if q.Deadline.After(last) {
			last = q.Deadline
		}
		ballots = append(ballots, Ballot{Invitation: memory.clone(q.Invitation), question: q})
	}
	if len(ballots) > 0 {
		ctx, cancel := context.WithDeadline(c.ctx, last)
		defer cancel()
		program(ctx, ballots)
	}
	return ballots
}

// answer casts the votes in the ballots, and reports the outcomes.
func (c *Client) answer(questions []question, ballots []Ballot) {
	votes, keys, cast := make([]vote, 0, len(ballots)), make([]voteKey, 0, len(ballots)), make([]*Ballot, 0, len(ballots))
	for i := range ballots {
		b := &ballots[i]
		if q := b.question; q != nil && q.choice == Undecided && b.Choice != Undecided {
			q.choice = c.vetted(q, b)
			q.code = codeOf(q, b)
			votes = append(votes, q.vote(q.choice == Yes))
			keys = append(keys, q.key)
			cast = append(cast, b)
		}
	}
	c.voteStates.record(questions...)
	if len(votes) == 0 {
		return
	}
	// A late vote is still sent: its answer is how the voter learns the outcome.
	c.castAll(votes, true, func(i int, p Payment) {
		if p.State != Pending {
			c.cfg.Outcome(cast[i].Invitation, p)
			return
		}
		v := votes[i]
		v.digest = bytes.Clone(v.digest)
		go c.awaitOutcome(v, new(invitationReader).clone(cast[i].Invitation))
	})
	c.voteStates.finish(keys, c.Time())
}

// awaitOutcome goes on with one vote of a batch. Otherwise: a stranger puts a payment that takes minutes into each batch; all stay in memory.
func (c *Client) awaitOutcome(v vote, invitation Invitation) {
	c.castAll([]vote{v}, true, func(_ int, p Payment) { c.cfg.Outcome(invitation, p) })
}

// castAll sends votes, and tells of their answers if the program wants outcomes. A lone vote then follows its payment.
// If a vote is lost, the invitation comes again or the payment times out.
func (c *Client) castAll(votes []vote, wait bool, tell func(int, Payment)) {
	tells := tell != nil && c.cfg.Outcome != nil
	done := func(i int, r Result) {
		if tells && r.Err == nil {
			tell(i, r.Payment)
		}
	}
	c.decideAll(c.ctx, len(votes), done, func(i int, call *call, w *writer) error {
		call.id = votes[i].id
		call.Kind = clientcore.KindOfVote
		call.Follows = tells && len(votes) == 1
		w.vote(&votes[i], wait)
		return call.setWritten(w)
	})
}

// vetted turns a yes that would give away too much into a no.
func (c *Client) vetted(q *question, b *Ballot) Choice {
	if b.Choice != Yes {
		return No
	}
	why := b.Consent.Check(c.party(q.ForMember), q.Terms)
	switch {
	case why == nil:
		return Yes
	case c.cfg.Overruled != nil:
		c.cfg.Overruled(b.Invitation, why)
	default:
		slog.Warn("tollgate: voting no in place of yes; see Config.Consent", "payment", q.ID, "why", why)
	}
	return No
}
