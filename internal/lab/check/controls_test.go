package check

import (
	"testing"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func control(r *pb.SetControlsRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_SetControls{SetControls: r}}
}

func (s *story) confine(who *pb.Terminal, to *pb.Restrictions) {
	s.do(operator, &pb.Request{Body: &pb.Request_SetConfinement{SetConfinement: &pb.SetConfinementRequest{Terminal: who, Restrictions: to}}},
		&pb.Response{Body: &pb.Response_Confinement{Confinement: &pb.Confinement{}}})
}

func closedWith(amount int) *pb.Response {
	response := balance(amount, 0)
	response.GetAccount().Closed = true
	return response
}

func TestControls(t *testing.T) {
	freeze := control(&pb.SetControlsRequest{Account: 1, Frozen: true})
	forbade := told(pb.State_STATE_ABORTED, pb.Code_CODE_CONFINED)
	runPlants(t, []plant{
		{"a frozen account is debited", Frozen, func(s *story) {
			s.do(operator, freeze, either(s, unknown, balance(100, 0)))
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
		}},
		{"a freeze is undone by an attempt that was refused", Frozen, func(s *story) {
			s.do(operator, freeze, balance(100, 0))
			s.do(operator, control(&pb.SetControlsRequest{Account: 1, Replaces: 1}), either(s, unknown, shed))
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
		}},
		{"only what was held before a freeze can be taken", Frozen, func(s *story) {
			if !s.planted {
				s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			}
			s.do(operator, freeze, balance(100, 0))
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.do(bob, s.vote(true, digest), committed)
		}},
		{"an overdraft goes beyond a floor that was lowered", Floor, func(s *story) {
			s.do(operator, control(&pb.SetControlsRequest{Account: 1, Floor: -50}), balance(100, 0))
			s.do(alice, s.pay(transfer(1, 2, either[int64](s, 150, 151))), committed)
		}},
		{"an overdraft is used after it was withdrawn", Floor, func(s *story) {
			s.do(operator, control(&pb.SetControlsRequest{Account: 1, Floor: -50}), balance(100, 0))
			s.do(operator, control(&pb.SetControlsRequest{Account: 1, Replaces: 1}), either(s, unknown, balance(100, 0)))
			s.do(alice, s.pay(transfer(1, 2, 150)), committed)
		}},
		{"an overdraft is used before it was allowed", Floor, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, either[int64](s, 100, 150))), committed)
			s.do(operator, control(&pb.SetControlsRequest{Account: 1, Floor: -50}), unknown)
		}},
		{"a credit that was on its way lands in a closed account", Closed, func(s *story) {
			s.Opened(&pb.AccountRun{First: 4, Count: 1, Owner: 2, Currency: "EUR"})
			answer := s.begin(alice, s.pay(transfer(1, 4, 10)))
			s.do(bob, accountRequest(4), either(s, balance(0, 0), closedWith(0)))
			answer(committed)
			s.final(accountRequest(4), balance(10, 0))
		}},
		{"a closed account is paid, and nobody looks", Closed, func(s *story) {
			s.Opened(&pb.AccountRun{First: 4, Count: 1, Owner: 2, Currency: "EUR"})
			s.do(bob, accountRequest(4), closedWith(0))
			s.do(alice, s.pay(transfer(1, 4, 10)), either(s, told(pb.State_STATE_ABORTED, pb.Code_CODE_ACCOUNT_CLOSED), committed))
		}},
		{"an account is closed with money in it", Closed, func(s *story) {
			s.do(bob, accountRequest(2), either(s, balance(100, 0), closedWith(100)))
		}},
		{"a terminal that only receives signs as a voter", Confined, func(s *story) {
			s.confine(bob, &pb.Restrictions{ReceiveOnly: true})
			terms := transfer(2, 1, 10)
			terms.Legs[0].Signer = bob
			s.do(alice, s.pay(terms), pending)
			s.do(bob, s.vote(true, digest), either(s, forbade, committed))
		}},
		{"a limit is split over two legs", Confined, func(s *story) {
			s.Opened(&pb.AccountRun{First: 4, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 100})
			s.confine(alice, &pb.Restrictions{Limit: either[int64](s, 20, 19), Currency: "EUR"})
			s.do(alice, s.pay(&pb.Terms{Legs: append(transfer(1, 2, 10).Legs, transfer(4, 3, 10).Legs...)}), committed)
		}},
		{"a terminal debits an account that is not on its list", Confined, func(s *story) {
			s.confine(alice, &pb.Restrictions{Accounts: []uint64{either[uint64](s, 1, 4)}})
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
		}},
		{"a suspended member votes", Confined, func(s *story) {
			s.confine(&pb.Terminal{Member: 2}, &pb.Restrictions{Suspended: true})
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.do(bob, s.vote(true, digest), either(s, forbade, committed))
		}},
	})
}
