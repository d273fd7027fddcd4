package commit

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// A step stands for a message between the coordinator and the participant of one shard. It goes by the same
// rules, but it points to its payment, which points to its parts. So nothing is built, copied or looked up.
//
// Steps wait until the command that made them is done. Otherwise: a lease ends, and recalls
// a payment; the abort unpins the lease, in the middle of its ending.
type step struct {
	kind    stepKind
	items   items
	payment *Payment
	answer  *stepAnswer // of a prepared, a rejected or a screened step
}

// A stepAnswer is apart from its step, which is then small enough for registers.
type stepAnswer struct {
	reason  domain.Code
	account domain.AccountID
	bound   []domain.MemberID
}

// plainYes is the answer for nearly every part.
var plainYes = new(stepAnswer)

// There is a kind of step for each message about a payment.
type stepKind uint8

const (
	prepareStep stepKind = iota
	preparedStep
	rejectedStep
	screenedStep
	decisionStep
	settledStep
	drawnStep // which ends a hold that its draws have used up or replaced
)

// Steps returns how many steps have yet to be taken.
func (e *Env) Steps() int { return len(e.steps) }

// TakeSteps takes, in order, all that the shard's coordinator and participant have asked of each other. The period is the open one.
func (s *Participant) TakeSteps(period domain.Period) {
	for i := 0; i < len(s.steps); i++ { // a step may add more
		switch next := s.steps[i]; next.kind {
		case prepareStep:
			p := s.spare.Get()
			p.payment = next.payment
			next.payment.describe(&p.Prepare, next.items, nil)
			s.prepare(p)
		case preparedStep:
			s.coordinator.prepared(next.payment, next.items, next.answer.bound)
		case rejectedStep:
			s.coordinator.rejected(next.payment, next.answer.reason, next.answer.account)
		case screenedStep:
			s.coordinator.screened(next.payment, next.answer.account, next.answer.bound[0])
		case decisionStep:
			keptPins := s.finish(s.coordinator.decision(next.payment, s.Self, next.items), next.payment.parts, period)
			if !keptPins {
				s.forgetOwn(next.payment)
			}
		case drawnStep:
			s.coordinator.endDrawnHold(next.payment)
		case settledStep:
			s.forgetOwn(next.payment)
		}
	}
	clear(s.steps)
	s.steps = s.steps[:0]
}

func (s *Participant) forgetOwn(payment *Payment) {
	s.forget(payment.parts)
	payment.parts = nil
}

// askToPrepare, sendDecision and saySettled are all that a coordinator tells participants.

func (c *Coordinator) askToPrepare(p *Payment, shard domain.ShardID, part items) {
	if shard == c.Self {
		c.steps = append(c.steps, step{kind: prepareStep, payment: p, items: part})
		return
	}
	p.describe(&c.out.prepare, part, c.out.legs[:0])
	c.Links.Send(shard, &c.out.prepare)
}

func (c *Coordinator) sendDecision(p *Payment, shard domain.ShardID, part items) {
	if shard == c.Self {
		c.steps = append(c.steps, step{kind: decisionStep, payment: p, items: part})
		return
	}
	p.owed = append(p.owed, c.tell(p, shard, part))
}

func (c *Coordinator) saySettled(p *Payment, shard domain.ShardID) {
	if shard == c.Self {
		c.steps = append(c.steps, step{kind: settledStep, payment: p})
		return
	}
	c.Links.Send(shard, &Settled{p.ID})
}

// answerIfPrepared and reject are all that a participant tells coordinators.

func (s *Participant) answerIfPrepared(p *part) {
	switch {
	case p.held != 1<<len(p.Legs)-1:
	case p.payment != nil:
		answer := plainYes
		if bound := s.bound(p); bound != nil {
			answer = &stepAnswer{bound: bound}
		}
		s.steps = append(s.steps, step{kind: preparedStep, payment: p.payment, items: p.Items, answer: answer})
	default:
		bound := s.bound(p)
		s.Links.Send(s.Topology.ShardOfAccount(p.ID.Anchor), &Prepared{p.ID, p.Items, bound, s.required(p, bound)})
	}
}

func (s *Participant) reject(p *part, reason domain.Code, account domain.AccountID) {
	if p.payment != nil {
		s.steps = append(s.steps, step{kind: rejectedStep, payment: p.payment, answer: &stepAnswer{reason: reason, account: account}})
		return
	}
	s.Links.Send(s.Topology.ShardOfAccount(p.ID.Anchor), &PrepareRejected{p.ID, reason, account})
}
