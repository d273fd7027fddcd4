package leader

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A shard that has accepted a loss may have forgotten revocations, confinements, inviters and budgets. Its leader asks every
// other shard for them. It serves again when it has all from one that lacks none, or else all from all.

// A recall is how far one other shard has told them.
type recall struct {
	next    domain.TerminalID
	askAt   domain.LeaseTime
	lacking bool // it may have lacked some, as of one of its pages
	done    bool
}

func (l *Leader) recalling() bool { return l.shard.Recalls(l.term) }

// checkRecalled refuses all but the record of what an operator did to a server, for which the whole cluster was asked.
func (l *Leader) checkRecalled(c call.Call) *domain.Problem {
	if !l.recalling() {
		return nil
	}
	if _, done := c.Request.(call.ServerAct); done {
		return nil
	}
	return domain.Refuse(domain.Unavailable, "shard %d has accepted a loss, and waits for another shard to say who is revoked: ask again", l.shard.Self).After(resendAfter).InDoubt()
}

func (l *Leader) tendRecalls(now domain.LeaseTime) {
	if !l.recalling() {
		l.recalls = nil
		return
	}
	if l.recalls == nil {
		l.recalls = make([]recall, l.shard.Topology.Shards())
		l.recalls[l.shard.Self].done = true
	}
	for i := range l.recalls {
		r, to := &l.recalls[i], l.Network.Leader(domain.ShardID(i)).Server
		if !r.done && to != 0 && now >= r.askAt {
			r.askAt = now.Add(time.Second)
			l.Network.Send(to, &peer.SettingsQuery{Term: l.term, First: r.next})
		}
	}
}

func (l *Leader) tellSettings(to domain.ServerID, m *peer.SettingsQuery) {
	l.whenProved(func() {
		whole := !l.recalling() && !l.forgotten() && !l.shard.Catalogue.Dormant()
		l.Network.Send(to, &peer.SettingsReport{SettingsQuery: *m, Page: l.shard.SettingsFrom(m.First), Whole: whole})
	})
}

func (l *Leader) receiveSettings(from domain.ShardID, m *peer.SettingsReport) {
	if l.recalls == nil || m.Term != l.term || l.recalls[from].done || m.First != l.recalls[from].next {
		return
	}
	r, e := &l.recalls[from], &l.next.entry
	*r = recall{next: m.Page.Next, lacking: r.lacking || !m.Whole, done: m.Page.Next == 0}
	e.Recalled = append(e.Recalled, m.Page)
	e.RecalledAll = e.RecalledAll || r.done && !r.lacking || !slices.ContainsFunc(l.recalls, func(r recall) bool { return !r.done })
	l.urgent = true
}
