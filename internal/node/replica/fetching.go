package replica

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// An offer is Raft's snapshot message.
type offer struct {
	peer.Offer
	from     domain.ReplicaID
	envelope *peer.Raft
}

func (o *offer) term() uint64  { return o.envelope.Message.GetTerm() }
func (o *offer) index() uint64 { return o.envelope.Message.GetSnapshot().GetMetadata().GetIndex() }

// fetching is a snapshot that is arriving, a burst at a time.
type fetching struct {
	// taken is the offer whose view is being copied. latest may be a later leader's, of another view.
	taken, latest *offer
	// Invariant (durability): Raft is not shown an offer until arrival is whole and the segments
	// are gathered. Otherwise it would acknowledge an index whose rows this replica lacks.
	arrival *store.Arrival // nil until the first burst
	whole   bool

	movedAt time.Duration // when the donor last answered
}

// fetchSnapshot takes an offer, unless Raft can answer without the rows: it is from an old term, or holds nothing new.
func (r *Replica) fetchSnapshot(from domain.ReplicaID, envelope *peer.Raft) (taken bool) {
	o, status := &offer{from: from, envelope: envelope}, r.raft.BasicStatus()
	if o.term() < status.GetTerm() || o.index() <= status.GetCommit() {
		return false
	}
	if err := codec.Decode(envelope.Message.GetSnapshot().GetData(), &o.Offer); err != nil {
		r.Log.Warn("could not read the offer of a snapshot", "from", from, "error", err)
		return true
	}
	switch f := r.snapshots.fetching; {
	case f == nil || f.arrival == nil:
		r.startFetching(o)
	case o.term() >= f.latest.term():
		f.latest = o
	}
	return true
}

func (r *Replica) startFetching(o *offer) {
	r.stopFetching()
	if err := r.History.Gather(o.Manifest); err != nil {
		r.Log.Warn("could not read a snapshot's list of segments", "from", o.from, "error", err)
		return
	}
	r.Log.Info("fetching a snapshot", "from", o.from, "index", o.index())
	now := r.Clock.Now()
	r.snapshots.fetching = &fetching{taken: o, latest: o, movedAt: now}
	r.snapshots.receiver.Begin(now, o.from, peer.Item{Index: o.index(), View: o.View}, nil)
	r.askForRows(now)
}

// askForRows sends a request if one is due. It goes to every replica, so that each keeps the log that follows the view.
func (r *Replica) askForRows(now time.Duration) {
	if !r.History.Gathered() {
		return
	}
	wanted := r.snapshots.receiver.Ask(now)
	for _, id := range r.Replicas {
		if wanted != nil && id != r.Self {
			r.Network.SendToReplica(id, wanted)
			r.Network.HurryToReplica(id)
		}
	}
}

func (r *Replica) receiveRows(from domain.ReplicaID, m *peer.Piece) {
	f, receiver, now := r.snapshots.fetching, &r.snapshots.receiver, r.Clock.Now()
	wanted := receiver.Receive(now, from, m)
	if f == nil || !wanted {
		return
	}
	f.movedAt = now
	burst, arrived := receiver.Take()
	if !arrived {
		return
	}
	if !burst.Last {
		r.askForRows(now) // so that the donor reads the next burst while this one is written
	}
	if f.arrival == nil {
		f.arrival = r.Store.Receive()
	}
	f.arrival.Add(burst.Bytes)
	f.whole = burst.Last
	if f.whole {
		r.finishFetching(f)
	}
}

// finishFetching shows Raft the snapshot as if the present leader had sent it, once that leader has made an offer
// of its own. The rows are those of replicated entries, so any later leader's log agrees with them.
func (r *Replica) finishFetching(f *fetching) {
	r.drain()
	if f.latest.term() < r.raft.BasicStatus().GetTerm() || !r.History.Gathered() {
		return
	}
	stands := r.current(f.taken.from, f.taken.envelope) && r.current(f.latest.from, f.latest.envelope) // any of them may have rejoined since
	if stands && r.fitsLeader(f.latest.from, f.latest.envelope.Message, f.taken.envelope.At) {
		m := proto.CloneOf(f.latest.envelope.Message)
		m.Snapshot = f.taken.envelope.Message.GetSnapshot()
		_ = r.raft.Step(m) // an error means that Raft ignored the offer
		r.drain()          // which installs it, if Raft still wants it
	}
	r.stopFetching()
}

// installSnapshot replaces the rows and the log with what has arrived. Raft asks for
// that only from within finishFetching, so there is an arrival, and it is whole.
func (r *Replica) installSnapshot() {
	arrival := r.snapshots.fetching.arrival
	r.keepUncompared(r.snapshots.fetching.taken.envelope.Landmarks)
	r.snapshots.fetching = nil
	r.dropSnapshots() // any that it offered while it led are of the rows that are about to go
	arrival.Install()
	r.awaitWrites()
	r.applied = r.Store.State.Applied()
	r.Machine.Load(r.Store.State)
	r.elections.waitingSince = r.Clock.Now()
	r.Log.Info("installed a snapshot", "index", r.applied.Index)
}

// NeedsNoSnapshot reports whether the replica is up to date, and is not about to install one either.
func (r *Replica) NeedsNoSnapshot() bool {
	return r.Sound() && r.snapshots.fetching == nil && r.upToDate()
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

func (r *Replica) tickFetching(now time.Duration) {
	switch f := r.snapshots.fetching; {
	case f == nil:
	case f.taken.index() <= r.raft.BasicStatus().GetCommit() || now-f.movedAt > maxPause:
		r.stopFetching()
	case f.whole:
		r.finishFetching(f)
	case f.latest.View != f.taken.View && r.snapshots.receiver.Failed(now):
		r.startFetching(f.latest)
	default:
		r.askForRows(now)
	}
}
