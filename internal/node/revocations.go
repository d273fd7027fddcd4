package node

import (
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A shard judges the calls that it is sent. But some of an operator's calls go to
// one server, whose replica may have been away when the operator was revoked, and
// they must work when no shard has a leader. So that server asks all the replicas.
// A revocation that was confirmed is in the log of a majority of every shard, so
// any majority of any one shard includes a replica that has it.

// An Inquiry finds out whether an operator has been revoked. It belongs to the door's side.
type Inquiry struct {
	node  *Node
	query peer.RevocationQuery

	mu      sync.Mutex
	reports map[domain.ServerID]*peer.RevocationReport
}

// A Verdict is what an Inquiry has found so far.
type Verdict int

// The verdicts, from the least conclusive.
const (
	// TooFew means that no shard has been heard from by a majority.
	TooFew Verdict = iota
	// Probably means that a majority of some shard knows of no revocation, but its disks may have
	// forgotten one. Other servers may yet say better.
	Probably
	// Cleared means that the operator is not revoked, or that no disk in the cluster says so.
	Cleared
	// Revoked means that some replica has applied or logged the revocation.
	Revoked
)

// Inquire starts an inquiry, which the caller must Close. The nonce must be random.
func (n *Node) Inquire(operator domain.TerminalID, nonce uint64) *Inquiry {
	q := &Inquiry{node: n, query: peer.RevocationQuery{Nonce: nonce, Operator: operator}, reports: map[domain.ServerID]*peer.RevocationReport{}}
	n.inquiries.Store(nonce, q)
	return q
}

// Close stops listening for reports.
func (q *Inquiry) Close() { q.node.inquiries.Delete(q.query.Nonce) }

// Ask asks the servers that have yet to report, this one among them.
func (q *Inquiry) Ask() {
	for i := range q.node.Topology.Servers() {
		if id := domain.ServerID(i + 1); !q.heardFrom(id) {
			q.node.Mesh.Send(id, &q.query)
		}
	}
	q.node.Mesh.Flush()
}

func (q *Inquiry) heardFrom(id domain.ServerID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.reports[id] != nil
}

// Verdict weighs the reports so far.
func (q *Inquiry) Verdict() Verdict {
	q.mu.Lock()
	defer q.mu.Unlock()
	verdict, topology := TooFew, q.node.Topology
	for id := range domain.ShardID(topology.Shards()) {
		replicas := topology.Replicas(id)
		heard := 0
		sound := 0
		for _, replica := range replicas {
			report := q.reports[replica]
			if report == nil {
				continue
			}
			if report.Revoked {
				return Revoked
			}
			heard++
			if report.Sound {
				sound++
			}
		}
		switch {
		case sound > len(replicas)/2 || len(q.reports) == topology.Servers():
			verdict = Cleared
		case heard > len(replicas)/2:
			verdict = max(verdict, Probably)
		}
	}
	return verdict
}

// hear takes a message on the door's side, and reports whether it was for an inquiry.
func (n *Node) hear(from domain.ServerID, m peer.Message) bool {
	report, ok := m.(*peer.RevocationReport)
	if !ok {
		return false
	}
	if open, ok := n.inquiries.Load(report.Nonce); ok {
		q := open.(*Inquiry)
		q.mu.Lock()
		defer q.mu.Unlock()
		q.reports[from] = report
	}
	return true
}

// answerInquiry belongs to the replica's side.
func (n *Node) answerInquiry(from domain.ServerID, m *peer.RevocationQuery) {
	revoked := n.Revoked(m.Operator) || n.loggedRevocations()[m.Operator]
	n.Mesh.Send(from, &peer.RevocationReport{Nonce: m.Nonce, Revoked: revoked, Sound: n.Replica.Sound()})
	n.Mesh.Hurry(from)
}

// loggedRevocations returns whom the entries that have yet to be applied would revoke.
// After a restart those include confirmed ones, for as long as the shard has no leader.
func (n *Node) loggedRevocations() map[domain.TerminalID]bool {
	// A log that waits may be long, and is asked about again and again.
	applied, end := n.Replica.Status().AppliedIndex, n.store.Log.End()
	if n.logged.revoked == nil || n.logged.applied != applied || n.logged.end != end {
		n.logged = loggedRevocations{applied, end, map[domain.TerminalID]bool{}}
		n.Replica.ScanUnapplied(func(data []byte) { n.logged.note(n.decode(data)) })
	}
	return n.logged.revoked
}

type loggedRevocations struct {
	// They were read from the entries after applied, through end.
	applied uint64
	end     domain.Position
	revoked map[domain.TerminalID]bool
}

func (l loggedRevocations) note(entry *shard.Entry) {
	for _, c := range entry.Calls {
		if r, ok := c.Request.(*call.Revoke); ok {
			l.revoked[r.Terminal] = true
		}
	}
}
