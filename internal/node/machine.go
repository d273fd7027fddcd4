package node

import (
	"errors"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/leader"
	"github.com/tollgate-clearing/tollgate/internal/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/store"
)

// machine is the node as its replica sees it.
type machine struct{ *Node }

func (n machine) Load(disk rows.Disk) {
	n.cut.Store(nil)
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
	for _, terminal := range n.Shard.NewlyRevoked {
		n.revoke(terminal)
	}
	if n.leader != nil {
		n.leader.Applied(results)
	}
}

func (n machine) revoke(terminal domain.TerminalID) {
	n.revoked.Store(terminal, true)
	n.Terminals.Evict(terminal)
}

func (n machine) Checkpoint(w rows.Writer) { n.Shard.Checkpoint(w) }
func (n machine) Pending() int             { return n.Shard.Pending() }

func (n machine) Lead(term uint64) {
	n.leader = leader.New(leader.Config{Clock: n.Clock, Network: n.Mesh, Limits: n.Limits, Pace: n.Pace, Tally: &n.tally, Log: n.Log}, n.Shard, term)
	n.Mesh.Lead(term)
}

func (n machine) Follow() {
	n.leader = nil
	n.Mesh.Lead(0)
}

// keepCutFor is how long an unread cut stops the disk from dropping old rows.
const keepCutFor = 10 * time.Minute

// A cut is this replica's part of a picture of the whole cluster. Every packet
// on a link carries its sender's cut number, and a shard takes its own part
// before it logs anything from a packet with a higher one. So no part has
// received, or seen acknowledged, what another has yet to send or apply.
type cut struct {
	number uint64
	view   *store.View
	usedAt time.Duration
	reads  int64
}

func (n *Node) keepCut(number uint64) {
	if old := n.cut.Swap(&cut{number: number, view: n.Replica.View(), usedAt: n.Clock.Now()}); old != nil {
		old.view.Close()
	}
}

func (n *Node) expireCut() {
	c := n.cut.Load()
	if c == nil {
		return
	}
	if reads := c.view.Reads.Load(); reads != c.reads {
		c.reads, c.usedAt = reads, n.Clock.Now()
	} else if n.Clock.Now()-c.usedAt > keepCutFor {
		n.cut.Store(nil)
		c.view.Close()
	}
}

// ErrNoCut means that this replica has not applied a cut yet, or no longer keeps it.
var ErrNoCut = errors.New("this replica does not hold that cut")

// Cut returns the rows of a cut, for any goroutine to read. Reading panics with
// a rows.Failure if the replica lets them go; store.Recover makes that an error.
func (n *Node) Cut(number uint64) (*store.View, error) {
	if c := n.cut.Load(); c != nil && c.number == number {
		return c.view, nil
	}
	return nil, ErrNoCut
}
