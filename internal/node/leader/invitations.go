package leader

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/presence"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// This file sends invitations and notices to where terminals listen, and sees when they may have gone astray.

// voters is a leader's soft state about those who vote.
type voters struct {
	again    reinvitations
	members  memberVoters
	backlogs map[domain.TerminalID]*backlog
	arrears  map[domain.TerminalID]*arrears
	sweepAt  domain.LeaseTime // those two

	// Which doors were silent when it last looked, and when to look again.
	silentDoors map[domain.MachineID]bool
	lookAt      domain.LeaseTime
	doors       [presence.MaxDoors]domain.MachineID // scratch space
}

// initVoters invites again whoever is awaited, since the last leader may not have.
func (l *Leader) initVoters() {
	l.again = reinvitations{reinviting: map[domain.TerminalID]*reinvitation{}, rosters: map[domain.MemberID]*roster{}}
	l.members = memberVoters{askings: map[seat]*asking{}, gateways: map[domain.TerminalID]*gateway{}}
	l.backlogs = map[domain.TerminalID]*backlog{}
	l.arrears = map[domain.TerminalID]*arrears{}
	l.silentDoors = map[domain.MachineID]bool{}
	for _, voter := range l.shard.Coordinator.Awaited() {
		l.inviteAgain(voter)
	}
	l.queueReinvitations()
}

func (l *Leader) tendVoters(now domain.LeaseTime) {
	l.askPastSilentGateways(now)
	if now >= l.lookAt {
		l.lookAt = now.Add(tickEvery)
		l.followSilence()
		l.members.previewed.age(now)
		l.reviewBacklogs(now)
	}
}

// noteVote is for every vote that arrives. The payment is nil unless the vote is on its way to the log.
func (l *Leader) noteVote(caller domain.TerminalID, vote *call.Vote, p *commit.Payment) {
	if vote.ForMember {
		l.gatewayVoted(caller, p)
	}
	if party := vote.Party(caller); p != nil && party != p.Terms.Proposer && vote.Digest != (domain.Digest{}) {
		if l.cameAtTheLastMoment(p) {
			l.noteLateVote(party, p.ID.Member())
		} else {
			delete(l.arrears, party)
			l.timeVote(p, party)
		}
	}
}

// notifyParties tells an outcome to the parties that have no call waiting for it. Those that have are chained to held.
func (l *Leader) notifyParties(p *commit.Payment, outcome *domain.Payment, held *ask) {
	for i, party := range p.Parties() {
		var copies int64
		if party.WholeMember() {
			copies = l.notifyMember(seat{p, party}, outcome, held)
		} else if p.Reason != domain.Lost && !held.hasCaller(party) { // a notice could only say "aborted"
			copies = l.notify(party, outcome)
		}
		if i > 0 {
			l.Tally.Messages += copies
		}
	}
}

func (a *ask) hasCaller(terminal domain.TerminalID) bool {
	for a != nil && a.call.Caller != terminal {
		a = a.next
	}
	return a != nil
}

// doorsOf is good until it is next called.
func (l *Leader) doorsOf(terminal domain.TerminalID) []domain.MachineID {
	return l.Presence.Doors(l.doors[:0], terminal, l.hears)
}

func (l *Leader) inviteAll(p *commit.Payment) {
	if p.Final() {
		return
	}
	l.meter.Add(p.Terms.Proposer, admission.Invitations, len(p.Parties())-1)
	for _, voter := range p.Parties()[1:] {
		if voter.WholeMember() {
			l.beginAsking(seat{p, voter})
		}
		l.invite(p, voter)
	}
}

// invite returns how many copies it sent.
func (l *Leader) invite(p *commit.Payment, voter domain.TerminalID) int {
	if voter.WholeMember() {
		return l.inviteMember(seat{p, voter})
	}
	return l.sendInvitation(p, voter, false)
}

func (l *Leader) sendInvitation(p *commit.Payment, to domain.TerminalID, forMember bool) (copies int) {
	doors := l.doorsOf(to)
	for _, door := range doors {
		if l.turnsAway(to, door) {
			continue
		}
		l.Tally.Messages++
		m := &l.out.invite
		*m = peer.Invite{To: to, Invitation: l.shard.Coordinator.Invitation(p)}
		m.Invitation.AsOf = l.shard.IDClock
		m.Invitation.ForMember = forMember
		l.Network.Send(door, m)
	}
	return len(doors)
}

// notify returns how many copies it sent.
func (l *Leader) notify(to domain.TerminalID, outcome *domain.Payment) (copies int64) {
	for _, door := range l.doorsOf(to) {
		if !l.turnsAway(to, door) {
			l.out.notice = peer.Notice{To: to, Payment: *outcome}
			l.Network.Send(door, &l.out.notice)
			copies++
		}
	}
	return copies
}

// turnsAway reports whether a terminal has been revoked, and if so tells a door that still has it.
func (l *Leader) turnsAway(terminal domain.TerminalID, door domain.MachineID) bool {
	revoked := l.shard.IsRevoked(terminal)
	if revoked {
		l.Network.Send(door, &peer.Revoked{Terminal: terminal})
	}
	return revoked
}

// receivePresence takes news that the machine's table has already.
func (l *Leader) receivePresence(door domain.MachineID, m *peer.Presence) {
	if m.Afresh {
		l.doorsChanged([]domain.MachineID{door})
	}
	for _, terminal := range m.Departed {
		l.gatewayMoved(terminal)
		if l.awaits(terminal) && l.Presence.Crowded(terminal) {
			l.inviteAgain(terminal)
		}
	}
	for _, terminal := range m.Arrived {
		l.gatewayMoved(terminal)
		if !l.turnsAway(terminal, door) {
			l.inviteAgain(terminal)
		}
	}
	for _, gateway := range m.ForMembers {
		l.inviteAgain(gateway.Member().Party())
	}
	l.queueReinvitations()
}

func (l *Leader) awaits(voter domain.TerminalID) bool {
	return l.shard.Coordinator.Invitations(voter) > 0
}

func (l *Leader) followSilence() {
	var changed []domain.MachineID
	for _, door := range l.shard.Topology.Machines() {
		if silent := !l.hears(door); silent != l.silentDoors[door] {
			l.silentDoors[door] = silent
			changed = append(changed, door)
		}
	}
	if len(changed) > 0 {
		l.doorsChanged(changed)
		l.queueReinvitations()
	}
}

// doorsChanged is for doors that have fallen silent, come back or restarted. It invites again those who have a choice of doors or gateways.
// Otherwise: an invitation goes to three doors whose site has just died; the voter listens at a fourth, and never hears of it.
func (l *Leader) doorsChanged(doors []domain.MachineID) {
	for _, voter := range l.Presence.CrowdedAt(doors, l.awaits) {
		l.inviteAgain(voter)
	}
	for _, member := range l.Presence.Members() {
		l.inviteAgain(member.Party())
	}
}
