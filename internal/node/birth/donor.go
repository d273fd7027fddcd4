package birth

import (
	"log/slog"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	// maxApplied bounds the entries in one answer.
	maxApplied = 256 << 10
	// keepFor is how long a view, and the log, are kept for a child that has fallen silent.
	keepFor = time.Minute
)

// Raft is a replica's, as either side uses it.
type Raft interface {
	View() *store.View
	Applied() domain.Position
	CanPropose() bool
	Propose(entry []byte)
}

// Config is what either side needs.
type Config struct {
	Network copier.Network
	Store   *store.Store
	Raft    Raft
	Clock   domain.Clock
	Log     *slog.Logger
}

// A Donor is one of a parent's replicas, as its next child sees it.
type Donor struct {
	Config
	rows *copier.Donor

	view *store.View // or nil
	seed peer.Seed

	// asker waits for the entries that follow after, unless it is 0.
	asker domain.ReplicaID
	after uint64

	needed  uint64 // the log after so many entries, or 0
	heardAt time.Duration
}

// NewDonor returns one that keeps nothing until it is asked.
func NewDonor(cfg Config) *Donor {
	return &Donor{Config: cfg, rows: &copier.Donor{Network: cfg.Network, Go: cfg.Store.Scheduler.Go, MaxPiece: cfg.Store.ChunkSize()}}
}

// Receive takes a message from a child that the shard has yet to bear. A copy is begun only if the split is wanted.
func (d *Donor) Receive(s *shard.Shard, from domain.ReplicaID, message peer.Message, wanted bool) {
	switch m := message.(type) {
	case *peer.CopyReport:
		if m.Needs != 0 {
			d.keep(m.Needs)
		}
	case *peer.BurstWanted:
		d.sendRows(from, m)
	case *peer.CopyWanted:
		if m.After != 0 {
			d.closeView()
			d.asker = from
			d.after = m.After
		} else if wanted {
			d.offerSeed(s, from)
		}
	}
}

func (d *Donor) keep(after uint64) {
	d.needed = after
	d.heardAt = d.Clock.Now()
}

func (d *Donor) offerSeed(s *shard.Shard, to domain.ReplicaID) {
	lineage := s.Lineage()
	forAnElder := lineage.ShardsAfter(d.seed.Entries) != lineage.ShardsAfter(s.Progress.Entries)
	if _, kept := d.indexAfter(s, d.seed.Entries); d.view == nil || !kept || forAnElder {
		d.closeView()
		d.view = d.Raft.View()
		d.seed = peer.Seed{View: uint64(d.Clock.Wall()), Entries: s.Progress.Entries}
	}
	d.keep(d.seed.Entries)
	d.Network.SendToReplica(to, &d.seed)
}

func (d *Donor) sendRows(to domain.ReplicaID, m *peer.BurstWanted) {
	view, offered := d.view, m.Item == itemOf(&d.seed)
	d.rows.Answer(to, m, func(after []byte, size int) (burst copier.Burst, err error) {
		if view == nil || !offered {
			return burst, store.ErrViewClosed
		}
		defer store.Recover(&err)
		burst.Bytes, burst.Next, burst.Last = view.After(after, size)
		return burst, nil
	})
}

func itemOf(seed *peer.Seed) peer.Item { return peer.Item{Index: seed.Entries, View: seed.View} }

// Work sends the entries that the child waits for.
//
// Invariant (durability): it sends nothing once the shard has split. So a child never has its parent's later entries,
// and is told to begin again only if its parent has applied some other entry than their split after the copy's last.
func (d *Donor) Work(s *shard.Shard) {
	if d.needed != 0 && d.Clock.Now()-d.heardAt > keepFor {
		d.Forget()
	}
	if d.asker == 0 || d.after >= s.Progress.Entries {
		return
	}
	if s.Topology.Born(s.Topology.ShardOf(d.asker)) {
		d.Forget()
		return
	}
	answer := &peer.Applied{After: d.after}
	index, kept := d.indexAfter(s, d.after)
	for kept && len(answer.Entries) == 0 {
		entries, err := d.Store.Log.Entries(index+1, d.Raft.Applied().Index+1, maxApplied)
		kept = err == nil
		index += uint64(len(entries))
		for _, e := range entries {
			if len(e.Data) > 0 {
				answer.Entries = append(answer.Entries, e.Data)
			}
		}
	}
	d.Network.SendToReplica(d.asker, answer)
	d.Network.HurryToReplica(d.asker)
	d.asker = 0
}

func (d *Donor) indexAfter(s *shard.Shard, entries uint64) (index uint64, kept bool) {
	return d.Store.Log.Back(d.Raft.Applied().Index, s.Progress.Entries-min(entries, s.Progress.Entries))
}

// Needs returns the index after which the log should be kept for the child.
func (d *Donor) Needs(s *shard.Shard) (after uint64, kept bool) {
	if d.needed == 0 {
		return 0, false
	}
	return d.indexAfter(s, d.needed)
}

// Forget lets go of all that is kept for the child.
func (d *Donor) Forget() {
	d.closeView()
	d.asker = 0
	d.needed = 0
}

func (d *Donor) closeView() {
	if d.view != nil {
		d.view.Close()
		d.view = nil
	}
}
