package node

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/birth"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A shard judges the calls that it is sent. But some of an operator's calls go to
// one server, whose replica may have been away when the operator was revoked, and
// they must work when no shard has a leader. So that server asks all the replicas.
// A revocation that was confirmed is in the log of a majority of every shard, so
// any majority of any one shard includes a replica that has it.

// An Inquiry finds out whether an operator has been revoked. It belongs to the door's side.
type Inquiry struct {
	machine *Machine
	query   peer.RevocationQuery

	mu      sync.Mutex
	reports map[domain.ReplicaID]*peer.RevocationReport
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
func (n *Machine) Inquire(operator domain.TerminalID, nonce uint64) *Inquiry {
	q := &Inquiry{machine: n, query: peer.RevocationQuery{Nonce: nonce, Operator: operator}, reports: map[domain.ReplicaID]*peer.RevocationReport{}}
	n.inquiries.Store(nonce, q)
	return q
}

// Close stops listening for reports.
func (q *Inquiry) Close() { q.machine.inquiries.Delete(q.query.Nonce) }

// Ask asks the replicas that have yet to report, this machine's among them.
func (q *Inquiry) Ask() {
	for i := range q.machine.Topology.ReplicaCount() {
		if id := domain.ReplicaID(i + 1); !q.heardFrom(id) {
			q.machine.Mesh.SendToReplica(id, &q.query)
		}
	}
	q.machine.Mesh.Flush()
}

func (q *Inquiry) heardFrom(id domain.ReplicaID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.reports[id] != nil
}

// Verdict weighs the reports so far.
func (q *Inquiry) Verdict() Verdict {
	q.mu.Lock()
	defer q.mu.Unlock()
	verdict, topology, allHeard := TooFew, q.machine.Topology.Fixed(), true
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
		allHeard = allHeard && heard == len(replicas)
		switch {
		case sound > len(replicas)/2:
			verdict = Cleared
		case heard > len(replicas)/2:
			verdict = max(verdict, Probably)
		}
	}
	if allHeard {
		return Cleared
	}
	return verdict
}

// hear takes a report on the door's side.
func (n *Machine) hear(from domain.ReplicaID, report *peer.RevocationReport) {
	if open, ok := n.inquiries.Load(report.Nonce); ok {
		q := open.(*Inquiry)
		q.mu.Lock()
		defer q.mu.Unlock()
		q.reports[from] = report
	}
}

const (
	// revocationSlice is how much of the log one step reads for inquiries.
	revocationSlice = 256 << 10
	// maxQueries bounds those that wait for it to be read. An inquiry asks again.
	maxQueries = 1024
)

// loggedRevocations says whom the entries that have yet to be applied would revoke.
// After a restart those include confirmed ones, for as long as the shard has no leader.
//
// Each entry is read once, however often it is asked about. Otherwise: a replica falls behind; an operator
// watches it; each step reads all of its backlog, and applies a slice; it falls ever further behind.
type loggedRevocations struct {
	read    domain.Position              // the last entry that has been read
	revoked map[domain.TerminalID]uint64 // the last index that would revoke each
	queries []query                      // oldest first
}

// A query is answered once the log has been read as far as it went when the query came.
type query struct {
	peer.RevocationQuery
	from    domain.MachineID
	through uint64
	sound   bool // then, since what it has caught up with since may not have been read
}

// receiveQuery belongs to the replica's side, as does all that follows.
func (n *Replica) receiveQuery(from domain.MachineID, m *peer.RevocationQuery) {
	if l := &n.logged; len(l.queries) < maxQueries {
		l.queries = append(l.queries, query{*m, from, n.store.Log.End().Index, n.Raft.Sound() && !n.Shard.Unborn()})
	}
}

// answerQueries reads a slice of the log for them, and reports whether any still waits.
func (n *Replica) answerQueries() (more bool) {
	l := &n.logged
	if len(l.queries) == 0 {
		return false
	}
	n.readRevocations()
	l.queries = slices.DeleteFunc(l.queries, func(q query) bool {
		if l.read.Index < min(q.through, n.store.Log.End().Index) {
			return false
		}
		revoked := n.Machine.Revoked(q.Operator) || l.revoked[q.Operator] != 0
		n.Port.Send(q.from, &peer.RevocationReport{Nonce: q.Nonce, Revoked: revoked, Sound: q.sound})
		n.Port.Hurry(q.from)
		return true
	})
	return len(l.queries) > 0
}

func (n *Replica) readRevocations() {
	l, log := &n.logged, n.store.Log
	applied := max(n.Raft.Status().AppliedIndex, log.Start().Index)
	// If the last entry that was read is still there, so are all before it. If not, a leader has replaced some.
	if term, err := log.Term(l.read.Index); l.read.Index <= applied || err != nil || term != l.read.Term {
		l.read = domain.Position{Index: applied}
		l.revoked = map[domain.TerminalID]uint64{}
	}
	maps.DeleteFunc(l.revoked, func(_ domain.TerminalID, index uint64) bool { return index <= applied })
	if l.read.Index >= log.End().Index {
		return
	}
	entries, err := log.Entries(l.read.Index+1, log.End().Index+1, revocationSlice)
	if err != nil {
		panic(fmt.Sprintf("node: read the log after %d: %v", l.read.Index, err))
	}
	for _, e := range entries {
		l.read = domain.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if len(e.Data) == 0 || birth.IsSeed(e.Data) {
			continue
		}
		for _, c := range n.decode(e.Data).Calls {
			if r, ok := c.Request.(*call.Revoke); ok {
				l.revoked[r.Terminal] = l.read.Index
			}
		}
	}
}
