package node

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/birth"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// copyReportEvery is how often an unborn shard's replicas tell the parent's how far they are. Its leader does after each entry too.
const copyReportEvery = 100 * time.Millisecond

// ErrUnlisted stops a replica whose machine's cluster file lacks a shard that has been born.
var ErrUnlisted = errors.New("the cluster has a shard that this server's cluster file lacks: copy the present file here")

// growth is what a replica does about splits, as a parent and as a child.
type growth struct {
	donor *birth.Donor

	// seeding is nil unless the shard is unborn and has yet to be loaded. The replica's Shard is then an empty one.
	seeding *birth.Seeding
	copier  *birth.Copier // nil unless it leads an unborn shard
	term    uint64        // in which it leads, or 0

	lineage  atomic.Pointer[shard.Lineage]
	reported shard.Progress
	reportAt time.Duration
}

// Unborn reports whether the replica is only a copy of another shard. Any goroutine may call it.
func (n *Replica) Unborn() bool { return n.recovery.Load().unborn }

// HoldsBirth reports whether the replica's rows or log show that its shard has been born, and so may have what no parent has.
func (n *Replica) HoldsBirth() bool {
	return !n.Shard.Unborn() || birth.Logged(n.store, n.Raft.Applied().Index, n.Shard.Progress.Entries)
}

// Lineage returns the shard's. Any goroutine may call it.
func (n *Replica) Lineage() shard.Lineage { return *n.growth.lineage.Load() }

func (n *Replica) birthConfig() birth.Config {
	return birth.Config{Network: n.Port, Store: n.store, Raft: n.Raft, Clock: n.Machine.Clock, Log: n.Log}
}

// loadShard loads no rows that are only part of a seed.
func (n *Replica) loadShard(disk rows.HaltingDisk) {
	g := &n.growth
	g.seeding = nil
	if n.Machine.Topology.ParentsReplicas(n.ShardID) != nil && shard.VersionOf(disk) == 0 {
		g.seeding = new(birth.Seeding)
		disk = rows.Memory{}
	}
	if g.donor != nil {
		g.donor.Forget()
	}
	n.Shard = shard.Load(n.ShardID, n.Machine.Topology, disk)
	g.lineage.Store(new(n.Shard.Lineage()))
	n.mustList(n.Shard.Topology.Shards())

}

func (n *Replica) mustList(shards int) {
	if shards > n.Machine.Topology.ListedShards() {
		panic(rows.Failure{Err: ErrUnlisted})
	}
}

// applyUnborn comes before the applying of each entry to an unborn shard. It reports whether it has done that itself.
func (n *Replica) applyUnborn(data []byte) (applied bool) {
	g := &n.growth
	if g.copier != nil {
		g.copier.Applied(data)
	}
	switch {
	case !birth.IsSeed(data):
		n.loadSeed()
		return false
	case birth.Clears(data):
		n.shipper.Follow()
		n.History.Stop()
		n.Raft.View().Close() // so that nothing is left to be saved
		n.store.State.Clear()
		state{n}.Load(n.store.State)
	default:
		g.seeding.Apply(data)
	}
	return true
}

// loadSeed loads the shard, if the entry before was the last of its seed.
func (n *Replica) loadSeed() {
	if s := n.growth.seeding; s != nil && s.Whole {
		n.Raft.View().Close() // which makes the rows readable
		state{n}.Load(n.store.State)
	}
}

// noteSplit follows the applying of an entry that has one. It reports whether a new leader has taken the old one's place.
func (n *Replica) noteSplit(entry *shard.Entry) (replaced bool) {
	g := &n.growth
	g.lineage.Store(new(n.Shard.Lineage()))
	n.mustList(n.Shard.Topology.Shards())
	n.spreadGrowth()
	if !entry.Bare() || n.Shard.Unborn() {
		return false
	}
	n.Log.Info("split", "shards", n.Shard.Topology.Shards())

	if g.term == 0 {
		return false
	}
	// The old one holds calls for payments and waiters that have left. Doors send all theirs again, as after an election.
	g.copier = nil
	state{n}.Lead(g.term)
	for _, door := range n.Machine.Topology.Machines() {
		n.Port.Send(door, &peer.Divided{})
	}
	return true
}

// spreadGrowth gives no word from a disk that may be of a life that the shard has given up.
func (n *Replica) spreadGrowth() {
	if s := n.Shard; s.Lineage().Count > n.Port.Growth().Shards && n.Raft.Sound() {
		n.Port.NoteGrowth(peer.Growth{Shards: s.Topology.Shards(), Clock: s.IDClock, Cut: s.Cut})
	}
}

// receiveFromKin takes a message between an unborn shard and its parent, and reports whether it was one.
func (n *Replica) receiveFromKin(from domain.ReplicaID, message peer.Message) bool {
	g, topology := &n.growth, n.Shard.Topology
	switch message.(type) {
	case *peer.CopyWanted, *peer.BurstWanted, *peer.CopyReport:
		if int(topology.ShardOf(from)) == topology.Shards() && topology.IsChild(from, n.ShardID) && n.Raft.Sound() {
			g.donor.Receive(n.Shard, from, message, n.leader != nil && n.leader.WantsToSplit())
		}
		if report, ok := message.(*peer.CopyReport); ok && n.leader != nil {
			n.leader.NoteCopy(from, report)
		}
	case *peer.Seed, *peer.Piece, *peer.Applied:
		if g.copier != nil && slices.Contains(topology.ParentsReplicas(n.ShardID), from) {
			g.copier.Receive(from, message)
		}
	default:
		return false
	}
	return topology.ShardOf(from) != n.ShardID
}

// tendGrowth follows each round of Raft's work. It reports whether it has left Raft more.
func (n *Replica) tendGrowth() (proposed bool) {
	g, topology := &n.growth, n.Machine.Topology
	n.mustList(n.Port.Growth().Shards)
	n.spreadGrowth()
	g.donor.Work(n.Shard)
	if !n.Shard.Unborn() {
		return false
	}
	n.loadSeed()
	if g.term != 0 && g.copier == nil {
		g.copier = birth.NewCopier(n.birthConfig(), n.Shard)
	}
	if g.copier != nil {
		n.shipper.Work(n.Shard, n.Raft.Applied().Index)
	}
	n.reportCopy()
	return g.copier != nil && g.copier.Work(n.Shard, n.Port.Leader(topology.Sharding().ParentOf(n.ShardID)).Replica, n.Port.Growth())
}

func (n *Replica) reportCopy() {
	g, now, progress := &n.growth, n.Machine.Clock.Now(), n.Shard.Progress
	if now < g.reportAt && (g.copier == nil || progress == g.reported) {
		return
	}
	report := &peer.CopyReport{Entries: progress.Entries, Checksum: progress.Checksum, Wall: n.Machine.Clock.Wall(),
		Fit: n.Raft.Sound() && n.History.Whole() && n.Shard.Diverged == 0 && !n.shortOfRoom.Load() && !n.Raft.Status().Unwitnessed}
	if g.copier != nil {
		report.Needs = g.copier.Needs()
		report.Fit = report.Fit && n.shipper.Abreast(n.Shard)
	}
	for _, id := range n.Machine.Topology.ParentsReplicas(n.ShardID) {
		if now >= g.reportAt || id == n.Port.Leader(n.Shard.Self).Replica {
			n.Port.SendToReplica(id, report)
			n.Port.HurryToReplica(id)
		}
	}
	g.reported = progress
	if now >= g.reportAt {
		g.reportAt = now + copyReportEvery
	}
}

func (n *Replica) uncopied() (after uint64, kept bool) {
	return n.heldForFallback(n.growth.donor.Needs(n.Shard))
}
