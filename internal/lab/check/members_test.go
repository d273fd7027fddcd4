package check

import (
	"testing"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestMembersAsVoters(t *testing.T) {
	bank, sibling := &pb.Terminal{Member: bob.Member}, &pb.Terminal{Member: bob.Member, Number: 2}
	forMember := func(vote *pb.Request) *pb.Request {
		vote.GetVote().ForMember = true
		return vote
	}
	runPlants(t, []plant{
		{"a gateway's own yes is taken for its member's", EveryYes, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bank)), pending)
			s.do(bob, either(s, forMember(s.vote(true, digest)), s.vote(true, digest)), committed)
		}},
		{"a member's yes is taken for its gateway's own", EveryYes, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.do(bob, either(s, s.vote(true, digest), forMember(s.vote(true, digest))), committed)
		}},
		{"another member's gateway is invited", OnlyTheParties, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bank)), pending)
			s.Invited(either(s, sibling, carol), &pb.Invitation{Id: s.id, Terms: transfer(1, 2, 10, bank), Digest: []byte(digest), ForMember: true})
		}},
		{"a sibling's yes undoes the first no", NoMeansNo, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bank, carol)), pending)
			first, second := either(s, true, false), either(s, false, true)
			s.do(bob, forMember(s.vote(first, digest)), pending)
			s.do(sibling, forMember(s.vote(second, digest)), pending)
			s.do(carol, s.vote(true, digest), committed)
		}},
		{"a sibling's no undoes the first yes", Binding, func(s *story) {
			byTheSibling := told(pb.State_STATE_ABORTED, pb.Code_CODE_DECLINED)
			byTheSibling.GetPayment().Culprit = sibling
			s.do(alice, s.pay(transfer(1, 2, 10, bank, carol)), pending)
			s.do(bob, forMember(s.vote(true, digest)), either(s, unknown, pending))
			s.do(sibling, forMember(s.vote(false, digest)), byTheSibling)
		}},
		{"a confined gateway casts the yes", Confined, func(s *story) {
			confinement := &pb.SetConfinementRequest{Terminal: sibling, Restrictions: &pb.Restrictions{ReceiveOnly: true}}
			s.do(operator, &pb.Request{Body: &pb.Request_SetConfinement{SetConfinement: confinement}}, &pb.Response{Body: &pb.Response_Confinement{Confinement: &pb.Confinement{}}})
			s.do(alice, s.pay(transfer(1, 2, 10, bank)), pending)
			s.do(either(s, bob, sibling), forMember(s.vote(true, digest)), committed)
		}},
	})
}
