package replica

import (
	"bytes"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// Raft's snapshot message only names a position, and lists the segments of history that go with it.
// The follower copies those first. If that takes long the offer lapses, and the next lists any newer ones.
// It then pulls the rows from the leader's disk, and shows Raft the message once it has them all.
const (
	chunksPerTick = 10 // about 50 MB/s
	// askAgainAfter repeats a request whose chunk was lost or damaged.
	askAgainAfter = 500 * time.Millisecond
	// giveUpAfter ends a transfer that makes no progress. The leader then offers again.
	giveUpAfter = 3 * time.Second
)

// snapshots are the transfers under way: at most one to each other replica, and one to this.
type snapshots struct {
	sending  map[domain.ServerID]*sending
	fetching *fetching // or nil
}

// sending is an offer that stands. Nobody says when a transfer is complete, so
// it stands until the follower has not asked for giveUpAfter.
type sending struct {
	view    *store.View
	askedAt time.Duration
}

// fetching is a snapshot that is arriving, with one chunk asked for at a time.
type fetching struct {
	from domain.ServerID
	// Invariant (durability): Raft is not shown the offer until arrival is whole and the segments
	// are gathered. Otherwise it would acknowledge an index whose rows this replica lacks.
	offer   *peer.Raft
	arrival *store.Arrival // nil until the segments are gathered

	movedAt  time.Duration // when a chunk last came
	askAt    time.Duration // the first tick from then on asks
	asksLeft int           // in this tick
}

func (f *fetching) index() uint64 { return f.offer.Message.GetSnapshot().GetMetadata().GetIndex() }

// describeSnapshot is all that Raft knows of a snapshot: its position, and no rows.
func (r *Replica) describeSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: r.voters(), Term: new(r.applied.Term), Index: new(r.applied.Index)}}
}

// offerSnapshot keeps the rows as they are now for one follower, in place of any earlier offer.
func (r *Replica) offerSnapshot(to domain.ServerID) *raftpb.Snapshot {
	r.stopSending(to)
	view := r.View()
	r.snapshots.sending[to] = &sending{view: view, askedAt: r.Clock.Now()}
	r.Log.Info("offering a snapshot", "to", to, "index", r.applied.Index)
	offer := r.describeSnapshot()
	offer.Data = r.History.Manifest(view)
	return offer
}

func (r *Replica) stopSending(to domain.ServerID) {
	if s := r.snapshots.sending[to]; s != nil {
		s.view.Close()
		delete(r.snapshots.sending, to)
	}
}

func (r *Replica) sendChunk(to domain.ServerID, m *peer.ChunkWanted) {
	if s := r.snapshots.sending[to]; s != nil && s.view.Applied.Index == m.Index {
		s.askedAt = r.Clock.Now()
		chunk := &peer.Chunk{ChunkWanted: *m}
		chunk.Rows, chunk.Checksum, chunk.Last = s.view.Chunk(m.After)
		r.Network.Send(to, chunk)
	}
}

// fetchSnapshot starts pulling an offered snapshot, unless Raft can answer without
// it: the offer is from an old term, or holds nothing new.
func (r *Replica) fetchSnapshot(from domain.ServerID, offer *peer.Raft) (started bool) {
	f, status := &fetching{from: from, offer: offer, movedAt: r.Clock.Now(), asksLeft: chunksPerTick}, r.raft.BasicStatus()
	if offer.Message.GetTerm() < status.GetTerm() || f.index() <= status.GetCommit() {
		return false
	}
	r.stopFetching()
	r.Log.Info("fetching a snapshot", "from", from, "index", f.index())
	if err := r.History.Gather(offer.Message.GetSnapshot().GetData()); err != nil {
		r.Log.Warn("could not read a snapshot's list of segments", "error", err)
		return true
	}
	r.snapshots.fetching = f
	r.askForChunk(f)
	return true
}

func (r *Replica) askForChunk(f *fetching) {
	if !r.History.Gathered() {
		return
	}
	if f.arrival == nil {
		f.arrival = r.Store.Receive()
	}
	f.asksLeft--
	f.askAt = r.Clock.Now() + askAgainAfter
	r.Network.Send(f.from, &peer.ChunkWanted{Index: f.index(), After: f.arrival.After})
}

// receiveChunk takes only the very chunk that comes next, and only if its checksum is right.
func (r *Replica) receiveChunk(from domain.ServerID, m *peer.Chunk) {
	f := r.snapshots.fetching
	if f == nil || f.arrival == nil || f.from != from || f.index() != m.Index || !bytes.Equal(f.arrival.After, m.After) || !f.arrival.Add(m.Rows, m.Checksum) {
		return
	}
	f.movedAt = r.Clock.Now()
	f.askAt = 0
	if m.Last {
		r.drain()
		if r.current(from, f.offer) && r.History.Gathered() { // either end may have rejoined since the offer
			_ = r.raft.Step(f.offer.Message) // an error means that Raft ignored the offer
			r.drain()                        // which installs it, if Raft still wants it
		}
		r.stopFetching()
	} else if f.asksLeft > 0 {
		r.askForChunk(f)
	}
}

// installSnapshot replaces the rows and the log with what has arrived. Raft asks for
// that only from within receiveChunk, so there is an arrival, and it is whole.
func (r *Replica) installSnapshot(snapshot *raftpb.Snapshot) {
	arrival := r.snapshots.fetching.arrival
	r.snapshots.fetching = nil
	r.dropSnapshots() // any that it offered while it led are of the rows that are about to go
	arrival.Install()
	r.writeSyncMarker()
	r.applied = r.Store.State.Applied()
	r.Machine.Load(r.Store.State)
	r.postponeCampaign()
	r.Log.Info("installed a snapshot", "index", snapshot.GetMetadata().GetIndex())
}

func (r *Replica) stopFetching() {
	f := r.snapshots.fetching
	r.snapshots.fetching = nil
	if f != nil && f.arrival != nil {
		if err := f.arrival.Discard(); err != nil {
			r.Log.Warn("could not discard half a snapshot", "error", err)
		}
	}
}

// dropSnapshots ends every transfer, both ways.
func (r *Replica) dropSnapshots() {
	r.stopFetching()
	for _, id := range r.Replicas {
		r.stopSending(id)
	}
}

// tickSnapshots ends the transfers that have stalled, and keeps the fetch to its pace.
func (r *Replica) tickSnapshots(now time.Duration) {
	for _, id := range r.Replicas {
		if s := r.snapshots.sending[id]; s != nil && now-s.askedAt > giveUpAfter {
			r.stopSending(id)
			r.raft.ReportSnapshot(uint64(id), raft.SnapshotFailure) // ignored if it has succeeded
		}
	}
	switch f := r.snapshots.fetching; {
	case f == nil:
	case now-f.movedAt > giveUpAfter:
		r.stopFetching()
	default:
		f.asksLeft = chunksPerTick
		if now >= f.askAt {
			r.askForChunk(f)
		}
	}
}
