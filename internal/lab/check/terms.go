package check

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// terms are a payment's terms, read with their defaults.
type terms struct {
	*pb.Terms
	proposer terminal
}

func (t terms) signer(l *pb.Leg) terminal       { return orCaller(l.Signer, t.proposer) }
func (t terms) holder(f *pb.Fence) terminal     { return orCaller(f.Holder, t.proposer) }
func (t terms) resource(f *pb.Fence) resourceID { return newResourceID(f.Resource, t.proposer) }

// voters returns everyone whose yes is needed, the proposer included, in order.
func (t terms) voters() []terminal {
	voters := append(make([]terminal, 0, 8), t.proposer)
	for _, l := range t.GetLegs() {
		if l.Amount < 0 {
			voters = append(voters, t.signer(l))
		}
	}
	for _, f := range t.GetFences() {
		voters = append(voters, t.holder(f))
	}
	for _, v := range t.GetVoters() {
		voters = append(voters, orCaller(v, t.proposer))
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

func (t terms) votesLater() bool { return t.GetVoteLater() || t.captureWithin() != 0 }

// standsIn reports whether a vote is cast for a proposer that votes later.
func (t terms) standsIn(vote *event) bool {
	return t.votesLater() && vote.Terminal.Member() == t.proposer.Member() && len(vote.Request.GetVote().GetDigest()) == 0
}

// same reports whether two sets of terms mean the same. It ignores the timeout, and which terminal of a member sent them.
func (t terms) same(u terms) bool {
	sameRole := func(a, b terminal) bool { return a == b || a == t.proposer && b == u.proposer }
	return t.Terms == u.Terms || t.GetMemo() == u.GetMemo() && bytes.Equal(t.GetDetails(), u.GetDetails()) && t.votesLater() == u.votesLater() && t.captureWithin() == u.captureWithin() && t.GetOnceWithinMs() == u.GetOnceWithinMs() &&
		t.GetReference() == u.GetReference() && proto.Equal(t.GetRefunds(), u.GetRefunds()) && proto.Equal(t.GetDrawsOn(), u.GetDrawsOn()) &&
		slices.EqualFunc(t.GetLegs(), u.GetLegs(), func(a, b *pb.Leg) bool {
			return a.Account == b.Account && a.Amount == b.Amount && a.Currency == b.Currency && sameRole(t.signer(a), u.signer(b))
		}) &&
		slices.EqualFunc(t.GetFences(), u.GetFences(), func(a, b *pb.Fence) bool {
			return t.resource(a) == u.resource(b) && a.Token == b.Token && sameRole(t.holder(a), u.holder(b))
		}) &&
		slices.EqualFunc(t.GetVoters(), u.GetVoters(), func(a, b *pb.Terminal) bool {
			return orCaller(a, t.proposer) == orCaller(b, u.proposer)
		})
}

// fence returns the fence on an account, or nil.
func (t terms) fence(account uint64) *pb.Fence {
	for _, f := range t.GetFences() {
		if f.GetResource().GetAccount() == account {
			return f
		}
	}
	return nil
}

// unbalanced returns a currency whose legs do not sum to zero.
func (t terms) unbalanced() (currency string, found bool) {
	for _, l := range t.GetLegs() {
		var total sum
		for _, m := range t.Legs {
			if m.Currency == l.Currency {
				total = total.plus(sumOf(m.Amount))
			}
		}
		if total != (sum{}) {
			return l.Currency, true
		}
	}
	return "", false
}
