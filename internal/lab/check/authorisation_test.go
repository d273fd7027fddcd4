package check

import (
	"testing"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var authorised = told(pb.State_STATE_AUTHORISED, 0)

// askForAuthorisation has alice ask to hold 50 of bob's for a minute, of which 2 is carol's fee.
func (s *story) askForAuthorisation() {
	terms := &pb.Terms{CaptureWithinMs: 60_000, Legs: []*pb.Leg{
		{Account: 2, Amount: -50, Currency: "EUR", Signer: bob}, {Account: 1, Amount: 48, Currency: "EUR"}, {Account: 3, Amount: 2, Currency: "EUR"},
	}}
	s.do(alice, s.pay(terms), pending)
}

func (s *story) authorise() {
	s.askForAuthorisation()
	s.do(bob, s.vote(true, digest), authorised)
}

func (s *story) capture(amount int64) *pb.Request {
	vote := &pb.VoteRequest{Id: s.id, Yes: true}
	if amount != 0 {
		vote.Amount = &amount
	}
	return &pb.Request{Body: &pb.Request_Vote{Vote: vote}}
}

func captured(amount int64) *pb.Response {
	return &pb.Response{Body: &pb.Response_Payment{Payment: &pb.Payment{State: pb.State_STATE_COMMITTED, Captured: amount}}}
}

func TestAuthorisations(t *testing.T) {
	till := &pb.Terminal{Member: alice.Member, Number: 2}
	runPlants(t, []plant{
		{"it is authorised without the payer", EveryYes, func(s *story) {
			s.askForAuthorisation()
			s.do(alice, s.status(), either(s, pending, authorised))
		}},
		{"the payer takes its yes back", Binding, func(s *story) {
			s.authorise()
			s.do(bob, s.vote(false, digest), either(s, forbidden, declined))
		}},
		{"it times out early", Binding, func(s *story) {
			s.authorise()
			s.wait(either(s, time.Minute, 30*time.Second))
			s.do(till, s.capture(0), timedOut)
		}},
		{"it is pending again", Remembered, func(s *story) {
			s.authorise()
			s.do(alice, s.status(), either(s, authorised, pending))
		}},
		{"it is never ended", Decided, func(s *story) {
			s.authorise()
			s.do(till, s.cancel(), unknown)
			s.final(s.status(), either(s, cancelled, authorised))
		}},
		{"all is taken, though only part was asked for", Captured, func(s *story) {
			s.authorise()
			s.do(till, s.capture(30), unknown)
			s.do(alice, s.status(), captured(either[int64](s, 30, 50)))
		}},
		{"too little is taken to pay the fee", Captured, func(s *story) {
			s.authorise()
			s.do(till, s.capture(1), either(s, refusal(pb.Code_CODE_BAD_AMOUNT), captured(1)))
		}},
		{"a second till is told that it captured", Captured, func(s *story) {
			s.authorise()
			s.do(alice, s.capture(30), captured(30))
			s.do(till, s.capture(0), either(s, refusal(pb.Code_CODE_ID_REUSED), captured(30)))
		}},
		{"a partial capture comes out of the fee", Balance, func(s *story) {
			s.authorise()
			s.do(till, s.capture(49), captured(49))
			s.final(accountRequest(1), balance(either(s, 147, 148), 0))
			s.final(accountRequest(2), balance(51, 0))
			s.final(accountRequest(3), balance(either(s, 102, 101), 0))
		}},
	})
}

// next gives the story another payment, and returns the last one's id.
func (s *story) next() *pb.PaymentId {
	last := s.id
	s.id = &pb.PaymentId{Proposer: last.Proposer, Anchor: last.Anchor, Key: last.Key, Time: last.Time + 1}
	return last
}

func moving(from, to uint64, amount int64, signer *pb.Terminal) []*pb.Leg {
	return []*pb.Leg{{Account: from, Amount: -amount, Currency: "EUR", Signer: signer}, {Account: to, Amount: amount, Currency: "EUR"}}
}

func TestRefundsAndDraws(t *testing.T) {
	refund := func(s *story, to uint64, amount int64) {
		s.authorise()
		s.do(alice, s.capture(40), captured(40))
		sale := s.next()
		s.do(alice, s.pay(&pb.Terms{Legs: moving(1, 2, 30, nil), Refunds: sale}), committed)
		s.next()
		s.do(alice, s.pay(&pb.Terms{Legs: moving(1, to, amount, nil), Refunds: sale}), committed)
	}
	draw := func(s *story, to uint64, amount int64) {
		hold := s.next()
		s.do(alice, s.pay(&pb.Terms{Legs: moving(2, to, amount, bob), DrawsOn: hold}), committed)
		s.id = hold
	}
	runPlants(t, []plant{
		{"refunds exceed what was captured", Refunded, func(s *story) { refund(s, 2, either[int64](s, 10, 11)) }},
		{"a refund goes to a third account", Refunded, func(s *story) { refund(s, either[uint64](s, 2, 3), 1) }},
		{"a capture exceeds its hold", Drawn, func(s *story) {
			s.authorise()
			draw(s, 1, either[int64](s, 50, 51))
		}},
		{"a hold ends with money left", Drawn, func(s *story) {
			s.authorise()
			draw(s, 1, either[int64](s, 50, 49))
			s.do(alice, s.status(), told(pb.State_STATE_ABORTED, pb.Code_CODE_DRAWN))
		}},
		{"a capture draws on a hold that has ended", Drawn, func(s *story) {
			s.authorise()
			void := func() { s.do(alice, s.cancel(), told(pb.State_STATE_ABORTED, pb.Code_CODE_CANCELLED)) }
			capture := func() { draw(s, 1, 10) }
			either(s, capture, void)()
			either(s, void, capture)()
		}},
		{"a capture pays an account that the payer never saw", EveryYes, func(s *story) {
			s.authorise()
			draw(s, either[uint64](s, 1, 4), 10)
		}},
		{"a capture's hold was never agreed to", EveryYes, func(s *story) {
			either(s, s.authorise, s.askForAuthorisation)()
			draw(s, 1, 10)
		}},
	})
}
