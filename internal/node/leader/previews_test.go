package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

type recipients map[domain.PaymentID]domain.TerminalID

// previewingBank has gateways that both want previews.
func previewingBank() (b *bank, shown, invited recipients) {
	b, shown, invited = newBank(), recipients{}, recipients{}
	for _, gateway := range gateways {
		here := []domain.TerminalID{gateway}
		b.hear(doorOf(gateway), &peer.Presence{Arrived: here, ForMembers: here, Previews: here})
	}
	b.pass(tickEvery)
	b.invited = func(m *peer.Invite) {
		if m.Invitation.ForMember && m.Invitation.Preview() {
			shown[m.Invitation.ID] = m.To
		} else if m.Invitation.ForMember {
			invited[m.Invitation.ID] = m.To
		}
	}
	return b, shown, invited
}

func TestPreviewsAreSharedAmongGatewaysAndEachIsFollowedByItsInvitation(t *testing.T) {
	b, shown, invited := previewingBank()
	for key := range uint64(40) {
		b.ask(shardtest.Transfer(hostile, 1+key, 1, 2, 1, honest.Member().Party()), time.Second)
	}
	b.pass(10 * time.Millisecond)
	shares := map[domain.TerminalID]int{}
	for id, gateway := range shown {
		shares[gateway]++
		if invited[id] != gateway {
			t.Errorf("%v was shown %v, and %v was invited", gateway, id, invited[id])
		}
	}
	if shares[gateways[0]] != 20 || shares[gateways[1]] != 20 {
		t.Errorf("they were shown %v", shares)
	}
}

func TestAGatewayThatMayNotVoteIsShownNothing(t *testing.T) {
	b, shown, _ := previewingBank()
	b.ask(call.Call{Caller: gateways[0], Request: &call.SetInviters{Members: []domain.MemberID{999}}}, time.Second)
	b.pass(tickEvery)
	for range 6 {
		if pay := b.propose(); shown[pay.ID] != gateways[1] {
			t.Fatalf("%v was shown the payment", shown[pay.ID])
		}
	}
}

// The cancel is in the same entry, so the proposal is shown and nobody is ever invited.
func TestAPreviewThatLeadsToNothingStopsCountingAgainstItsGateway(t *testing.T) {
	b, shown, invited := previewingBank()
	pay := shardtest.Transfer(hostile, 1, 1, 2, 1, honest.Member().Party())
	id := pay.Request.(*call.Pay).ID
	b.ask(call.Call{Caller: hostile, Request: &call.Cancel{ID: id}}, time.Second)
	b.ask(pay, time.Second)
	b.pass(10 * time.Millisecond)
	if shown[id] == 0 || invited[id] != 0 {
		t.Fatalf("%v was shown it, and %v was invited", shown[id], invited[id])
	}
	for range 50 {
		b.pass(tickEvery)
	}
	if open := b.members.gateways[shown[id]].open; open != 0 {
		t.Errorf("%d invitations count as open", open)
	}
}
