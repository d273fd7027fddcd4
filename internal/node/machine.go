package node

import (
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/leader"
	"github.com/tollgate-clearing/tollgate/internal/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// machine is the node as its replica sees it.
type machine struct{ *Node }

func (n machine) Load(disk rows.HaltingDisk) {
	n.cuts.drop(func(*cut) bool { return true })
	n.Shard = shard.Load(n.Topology.ShardOfServer(n.Self), n.Topology, disk)
	for _, terminal := range n.Shard.Revoked() {
		n.revoke(terminal)
	}
}

func (n machine) Apply(data []byte) {
	var entry *shard.Entry
	if n.leader != nil {
		entry = n.leader.Oldest()
	} else {
		entry = new(shard.Entry)
		rows.Decode([]byte("log entry"), data, entry)
	}
	if entry.Cut > n.Shard.Cut {
		n.keepCut(entry.Cut)
	}
	results := n.Shard.Apply(entry)
	n.stall.waiting = false
	for _, terminal := range n.Shard.NewlyRevoked {
		n.revoke(terminal)
	}
	if n.leader != nil {
		n.leader.Applied(results)
		n.applied = true
	}
}

func (n machine) revoke(terminal domain.TerminalID) {
	n.revoked.Store(terminal, true)
	n.Terminals.Evict(terminal)
}

func (n machine) Checkpoint(w rows.Writer) { n.Shard.Checkpoint(w) }
func (n machine) Pending() int             { return n.Shard.Pending() }

func (n machine) Lead(term uint64) {
	n.leader = leader.New(leader.Config{Clock: n.Clock, OtherClocks: n.Replica.OtherClocks, Network: n.Mesh,
		Limits: n.Limits, Pace: n.Pace, Tally: &n.tally, Log: n.Log}, n.Shard, term)
	n.Mesh.Lead(term)
}

func (n machine) Follow() {
	n.leader = nil
	n.Mesh.Lead(0)
}
