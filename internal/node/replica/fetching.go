package replica

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

const (
	// askAgainAfter repeats a request whose chunks were lost or damaged.
	askAgainAfter = 500 * time.Millisecond
	// maxAsks is how often a silent donor is asked, once another view is on offer.
	maxAsks = 4
)

// An offer is Raft's snapshot message.
type offer struct {
	peer.Offer
	from     domain.ServerID
	envelope *peer.Raft
}

func (o *offer) term() uint64  { return o.envelope.Message.GetTerm() }
func (o *offer) index() uint64 { return o.envelope.Message.GetSnapshot().GetMetadata().GetIndex() }

// fetching is a snapshot that is arriving, a burst of chunks at a time.
type fetching struct {
	// taken is the offer whose view is being copied. latest may be a later leader's, of another view.
	taken, latest *offer
	// Invariant (durability): Raft is not shown an offer until arrival is whole and the segments
	// are gathered. Otherwise it would acknowledge an index whose rows this replica lacks.
	arrival *store.Arrival // nil until the first chunk
	whole   bool

	movedAt time.Duration // when a chunk last came
	askAt   time.Duration // the first tick from then on asks
	asks    int           // in vain, while another view was on offer
}

// fetchSnapshot takes an offer, unless Raft can answer without the rows: it is from an old term, or holds nothing new.
func (r *Replica) fetchSnapshot(from domain.ServerID, envelope *peer.Raft) (taken bool) {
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
	f := &fetching{taken: o, latest: o, movedAt: r.Clock.Now()}
	r.snapshots.fetching = f
	r.askForChunks(f)
}

func (r *Replica) askForChunks(f *fetching) {
	if !r.History.Gathered() {
		return
	}
	wanted := &peer.ChunkWanted{Index: f.taken.index(), View: f.taken.View, After: f.after()}
	for _, id := range r.Replicas {
		if id != r.Self {
			r.Network.Send(id, wanted)
		}
	}
	f.askAt = r.Clock.Now() + askAgainAfter
	if f.latest.View != f.taken.View {
		f.asks++
	}
}

func (f *fetching) after() []byte {
	if f.arrival == nil {
		return nil
	}
	return f.arrival.After
}

// receiveChunk takes only the very chunk that comes next, and only if its checksum is right.
func (r *Replica) receiveChunk(from domain.ServerID, m *peer.Chunk) {
	f := r.snapshots.fetching
	if f == nil || f.whole || f.taken.from != from || f.taken.View != m.View || !bytes.Equal(f.after(), m.After) {
		return
	}
	if f.arrival == nil {
		f.arrival = r.Store.Receive()
	}
	if !f.arrival.Add(m.Rows, m.Checksum) {
		return
	}
	f.movedAt = r.Clock.Now()
	f.askAt = f.movedAt + askAgainAfter
	f.asks = 0
	f.whole = m.Last
	if m.Last {
		r.finishFetching(f)
	} else if m.EndsBurst {
		r.askForChunks(f)
	}
}

// finishFetching shows Raft the snapshot as if the present leader had sent it, once that leader has made an offer
// of its own. The rows are those of replicated entries, so any later leader's log agrees with them.
func (r *Replica) finishFetching(f *fetching) {
	r.drain()
	if f.latest.term() < r.raft.BasicStatus().GetTerm() || !r.History.Gathered() {
		return
	}
	if r.current(f.taken.from, f.taken.envelope) && r.current(f.latest.from, f.latest.envelope) { // any of them may have rejoined since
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
	r.snapshots.fetching = nil
	r.dropSnapshots() // any that it offered while it led are of the rows that are about to go
	arrival.Install()
	r.writeSyncMarker()
	r.applied = r.Store.State.Applied()
	r.Machine.Load(r.Store.State)
	r.postponeCampaign()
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
	case now < f.askAt:
	case f.asks >= maxAsks:
		r.startFetching(f.latest)
	default:
		r.askForChunks(f)
	}
}
