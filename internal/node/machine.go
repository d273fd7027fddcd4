package node

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/leader"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// machine is the node as its replica sees it.
type machine struct{ *Node }

func (n machine) Load(disk rows.HaltingDisk) {
	n.cuts.drop(func(*cut) bool { return true })
	n.mustApply("this replica's data", shard.VersionOf(disk))
	n.Shard = shard.Load(n.Topology.ShardOfServer(n.Self), n.Topology, disk)
	n.deposits = leader.NewDeposits(n.Shard, &n.Limits)
	n.Mesh.Raise(n.Shard.Version)
	n.recallIDTime(n.Shard.Catalogue.IDClock, n.Shard.Now.Wall)
	n.History.Load()
	n.revoke(n.Shard.Revoked())
	n.publishRecovery()
}

func (n machine) Apply(data []byte) {
	var entry *shard.Entry
	if n.leader != nil {
		entry = n.leader.Oldest()
		n.leader.NoteReplicated()
	} else {
		entry = n.decode(data)
	}
	raises := entry.Version > n.Shard.Version // as the first entry of all does
	if raises {
		n.raise(entry.Version)
	}
	if entry.Cut > n.Shard.Cut {
		n.keepCut(entry.Cut)
	}
	diverged, keptOut := n.Shard.Diverged, n.Shard.Catalogue.KeepsOut
	results := n.Shard.Apply(entry)
	n.recallIDTime(entry.IDClock, entry.Wall) // after a restart, the log may be all that remembers it
	n.stall.waiting = false
	if n.Shard.Diverged != diverged {
		n.Log.Error(n.divergence())
	}
	if len(n.Shard.NewlyRevoked) > 0 || raises || keptOut != n.Shard.Catalogue.KeepsOut {
		n.revoke(n.Shard.NewlyRevoked)
	}
	if keptOut != n.Shard.Catalogue.KeepsOut { // or a power cut would shut the earlier operators out just when one must vouch
		n.Replica.SaveSoon()
	}
	n.publishRecovery()
	if n.leader != nil {
		n.leader.Applied(results)
		n.applied = true
	} else {
		n.deposits.Follow(entry, results, n.Clock.Now())
	}
}

func (n *Node) decode(data []byte) *shard.Entry {
	entry := new(shard.Entry)
	err := codec.Decode(data, entry)
	n.mustApply("the log", entry.Version) // first, since an entry that is too new is not damaged
	if err != nil {
		panic(rows.Failure{Err: fmt.Errorf("a log entry: %w", err)})
	}
	return entry
}

// mustApply stops the replica unless its release has a version's rules.
func (n *Node) mustApply(what string, v version.Number) {
	if err := n.Release.Check(what, v); err != nil {
		panic(rows.Failure{Err: err})
	}
}

// raise is called just before the first entry of a version is applied.
func (n machine) raise(to version.Number) {
	n.Mesh.Raise(to)
	if n.Shard.Version != 0 {
		n.Log.Info("upgrading", "from", n.Shard.Version, "to", to)
		n.formerVersion = n.Shard.Version
		n.Replica.SaveSoon()
	}
}

func (n machine) revoke(terminals []domain.TerminalID) {
	for _, terminal := range terminals {
		n.Bar(terminal)
	}
	if n.NoteRevoked != nil && n.Shard.Version != 0 { // an empty disk knows nothing
		n.NoteRevoked(terminals, !n.Shard.Catalogue.KeepsOut)
	}
}

// publishRecovery lets other goroutines read it. An empty disk knows of no restore, and so admits nobody from before one.
func (n machine) publishRecovery() {
	k := &n.Shard.Catalogue
	n.life.Store(uint32(k.Lives.Current()))
	n.activated.Store(len(k.Lives) > 0 && !k.AwaitsActivation)
	n.admitsAll.Store(len(k.Lives) > 0 && !k.KeepsOut)
}

func (n machine) Checkpoint(w rows.Writer) { n.Shard.Checkpoint(w) }
func (n machine) Pending() int             { return n.Shard.Pending() }

func (n machine) Activated() domain.Generation {
	if k := &n.Shard.Catalogue; !k.AwaitsActivation {
		return k.Lives.Current().BeforeLosses()
	}
	return 0
}

func (n machine) Lead(term uint64) {
	n.leader = leader.New(leader.Config{Clock: n.Clock, Suspended: n.Suspended, OtherClocks: n.Replica.OtherClocks, OtherClocksAtMost: n.Replica.OtherClocksAtMost, Network: n.Mesh,
		Newest: n.Release.Newest, Limits: n.Limits, Pace: n.Pace, Threads: n.Threads, Tally: &n.tally, Deposits: n.deposits, Trace: n.Trace, Log: n.Log,
		Slow: n.Replica.MajorityIsSlow, LeftToHistory: n.readHistoryToo}, n.Shard, term)
	n.Mesh.Lead(term)
}

// readHistoryToo has a slow shard's leader answer a call that it has left to history. The first answer wins.
// The follower that the door asks will have just begun to sync the next entry.
func (n machine) readHistoryToo(door domain.ServerID, m *peer.HistoryAsk) {
	if n.Replica.MajorityIsSlow() {
		n.History.Ask(door, m)
	}
}

func (n machine) Follow() {
	n.leader = nil
	n.batch = batch{}
	n.shipper.Follow()
	n.Mesh.Lead(0)
}
