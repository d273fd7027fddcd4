package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Raft's snapshot message is only an offer: it names a view of the leader's rows, and lists the segments
// of history that go with it. The follower copies those first. If that takes long the offer lapses, and the
// next lists any newer ones. It then pulls the rows, and shows Raft the message once it has them all.
// This file is the donor's side, and fetching.go the follower's.
const (
	// offerAgainAfter is how long a leader waits for a request.
	offerAgainAfter = 3 * time.Second
	// maxPause is how long a copy that has begun may stand still, and yet go on.
	maxPause = time.Minute
)

// snapshots are the transfers under way: at most one to each other replica, and one to this.
type snapshots struct {
	sending  map[domain.ReplicaID]*sending
	fetching *fetching // or nil
	offers   uint64    // that this process has made
	donor    *copier.Donor
	receiver copier.Receiver
}

// sending is a view that is kept for a follower, whether or not this replica still leads.
type sending struct {
	view *store.View
	// id tells apart views at one index, which differ if sealed rows were deleted in between.
	id       uint64
	snapshot *raftpb.Snapshot

	offeredAt, askedAt time.Duration
	begun              bool
	failure            atomic.Pointer[error] // of a read
}

// describeSnapshot is all that Raft knows of a snapshot: its position, and no rows.
func (r *Replica) describeSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: r.voters(), Term: new(r.applied.Term), Index: new(r.applied.Index)}}
}

// offerSnapshot offers the view that a follower has begun to copy, if the log still follows on from it, or else the rows as they are now.
func (r *Replica) offerSnapshot(to domain.ReplicaID) *raftpb.Snapshot {
	s := r.snapshots.sending[to]
	if s == nil || !s.begun || s.view.Applied.Index < r.Store.Log.Start().Index {
		r.stopSending(to)
		r.snapshots.offers++
		s = &sending{view: r.View(), id: r.readiness.life + r.snapshots.offers, snapshot: r.describeSnapshot()}
		s.snapshot.Data = codec.Append(nil, &peer.Offer{View: s.id, Manifest: r.History.Manifest(s.view)})
		r.snapshots.sending[to] = s
	}
	s.offeredAt = r.Clock.Now()
	r.Log.Info("offering a snapshot", "to", to, "index", s.view.Applied.Index)
	return s.snapshot
}

func (r *Replica) stopSending(to domain.ReplicaID) {
	if s := r.snapshots.sending[to]; s != nil {
		s.view.Close()
		delete(r.snapshots.sending, to)
	}
}

// sendRows takes a request, which every replica is sent. Each keeps the log that
// follows the view, since it may be leading when the copy ends. Only the donor answers.
func (r *Replica) sendRows(to domain.ReplicaID, m *peer.BurstWanted) {
	now := r.Clock.Now()
	r.others[to].copies = m.Item.Index
	r.others[to].copiesUntil = now + maxPause
	s := r.snapshots.sending[to]
	if s == nil || s.id != m.Item.View {
		return
	}
	s.askedAt = now
	s.begun = true
	r.snapshots.donor.Answer(to, m, s.read)
}

// read is a copier.Source. It does not run on the replica's goroutine.
func (s *sending) read(after []byte, size int) (burst copier.Burst, err error) {
	defer func() {
		if err != nil && !errors.Is(err, store.ErrViewClosed) {
			s.failure.Store(new(err))
		}
	}()
	defer store.Recover(&err)
	burst.Bytes, burst.Next, burst.Last = s.view.After(after, size)
	return burst, nil
}

// dropSnapshots ends every transfer, both ways.
func (r *Replica) dropSnapshots() {
	r.stopFetching()
	for _, id := range r.Replicas {
		r.stopSending(id)
	}
}

// tickSnapshots has Raft offer again to a follower that does not ask, and lets go of views that are no longer wanted.
func (r *Replica) tickSnapshots(now time.Duration) {
	for _, id := range r.Replicas {
		s := r.snapshots.sending[id]
		if s == nil {
			continue
		}
		if err := s.failure.Load(); err != nil {
			panic(rows.Failure{Err: *err})
		}
		silent := now-max(s.offeredAt, s.askedAt) > offerAgainAfter
		installed := r.leading != 0 && r.progress(id).Match >= s.view.Applied.Index
		if silent || installed {
			r.raft.ReportSnapshot(uint64(id), raft.SnapshotFailure) // ignored if the follower has gone on to the log
		}
		abandoned := s.begun && now-s.askedAt > maxPause
		if abandoned {
			s.begun = false // so that the next offer is a new one
		}
		if installed || silent && !s.begun {
			r.stopSending(id)
		}
	}
	r.tickFetching(now)
}

// needs returns the index after which another replica is known to need the log.
func (r *Replica) needs(id domain.ReplicaID) (index uint64, known bool) {
	if s := r.snapshots.sending[id]; s != nil {
		index, known = s.view.Applied.Index, true
	}
	if o := r.others[id]; o != nil && r.Clock.Now() < o.copiesUntil && (!known || o.copies < index) { // it may give that copy up for ours
		index, known = o.copies, true
	}
	if r.leading != 0 && r.answers(id) {
		index, known = max(index, r.progress(id).Match), true
	}
	return index, known
}
