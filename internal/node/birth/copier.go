package birth

import (
	"bytes"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

const (
	askAgainAfter = 200 * time.Millisecond
	// maxUnapplied bounds the bytes that a copier has proposed and not applied, so a slow child slows only the copy.
	maxUnapplied = 2 << 20
)

// A Copier is what an unborn shard's leader runs for its term. The next goes on from what has been applied, or seeds it afresh.
type Copier struct {
	Config

	// copied is how many of the parent's entries the log has, or will have once it is seeded. It is 0 until there is a seed.
	copied  uint64
	askedOf domain.ReplicaID
	askAt   time.Duration

	// While rows are arriving, donor is not 0.
	donor    domain.ReplicaID
	receiver copier.Receiver
	globals  codec.Coder

	unapplied int
	bearing   bool // it has word of the split, and copies nothing more
}

// NewCopier returns the copier of a shard that has applied every entry of earlier terms.
func NewCopier(cfg Config, s *shard.Shard) *Copier {
	return &Copier{Config: cfg, copied: s.Progress.Entries, receiver: copier.Receiver{Sharers: cfg.Network.CopyFrom}}
}

// Needs returns after how many entries the parent should keep its log, or 0.
func (c *Copier) Needs() uint64 { return c.copied }

// Applied is told of each entry that it has proposed.
func (c *Copier) Applied(entry []byte) { c.unapplied -= len(entry) }

func (c *Copier) propose(entry []byte) {
	c.unapplied += len(entry)
	c.Raft.Propose(entry)
}

// Receive takes a message from one of the parent's replicas.
func (c *Copier) Receive(from domain.ReplicaID, message peer.Message) {
	if c.bearing || !c.Raft.CanPropose() {
		return
	}
	switch m := message.(type) {
	case *peer.Seed:
		if c.copied == 0 {
			c.beginSeeding(from, m)
		}
	case *peer.Piece:
		c.receiver.Receive(c.Clock.Now(), from, m)
	case *peer.Applied:
		if m.After == c.copied && c.donor == 0 {
			c.copyEntries(m.Entries)
		}
	}
}

func (c *Copier) beginSeeding(from domain.ReplicaID, seed *peer.Seed) {
	c.Log.Info("copying the parent's rows", "from", from, "entries", seed.Entries)
	c.propose(seedEntry(clearRows, nil))
	c.copied = seed.Entries
	c.donor = from
	c.globals.Reset(nil)
	c.receiver.Begin(c.Clock.Now(), from, itemOf(seed), nil)
}

func (c *Copier) copyEntries(entries [][]byte) {
	for _, entry := range entries {
		c.propose(bytes.Clone(entry))
	}
	c.copied += uint64(len(entries))
	c.askAt = 0
	if len(entries) == 0 {
		c.Log.Warn("the parent no longer has the entries that this copy needs; beginning again")
		c.copied = 0
	}
}

// Work asks the parent's leader for more. Given word that the parent has split, it logs the child's birth instead.
// It reports whether it has proposed anything.
func (c *Copier) Work(s *shard.Shard, parent domain.ReplicaID, word peer.Growth) (proposed bool) {
	before := c.unapplied
	switch now, child := c.Clock.Now(), int(c.Store.Label.Shard); {
	case !c.Raft.CanPropose() || c.unapplied >= maxUnapplied:
	case word.Shards > child:
		c.bearing = true
		if c.unapplied == 0 && s.Progress.Entries != 0 && s.Topology.Shards() == child {
			c.propose(codec.Append(nil, s.NextSplit(word.Clock)))
		}
	case c.donor != 0:
		c.copyRows(now)
	case parent != 0 && (now >= c.askAt || parent != c.askedOf):
		c.askedOf = parent
		c.askAt = now + askAgainAfter
		c.send(parent, &peer.CopyWanted{After: c.copied})
	}
	return c.unapplied > before
}

func (c *Copier) send(to domain.ReplicaID, m peer.Message) {
	c.Network.SendToReplica(to, m)
	c.Network.HurryToReplica(to)
}

func (c *Copier) copyRows(now time.Duration) {
	burst, arrived := c.receiver.Take()
	if arrived {
		c.logRows(burst.Bytes)
	}
	switch {
	case burst.Last:
		c.propose(seedEntry(lastRows, c.globals.Buffer()))
		c.donor = 0
		c.askAt = 0
	case c.receiver.Failed(now):
		c.donor = 0
		c.copied = 0
	default:
		if wanted := c.receiver.Ask(now); wanted != nil {
			c.send(c.donor, wanted)
		}
	}
}

// logRows holds back the rows that say what the others are.
func (c *Copier) logRows(burst []byte) {
	var chunk codec.Coder
	store.EachRow(burst, func(key, value []byte) {
		to := &chunk
		switch table := rows.Table(key[0]); {
		case store.IsPosition(key):
			return
		case table == rows.Globals || table == rows.Local:
			to = &c.globals
		case len(chunk.Buffer()) >= c.Store.ChunkSize():
			c.propose(seedEntry(moreRows, chunk.Buffer()))
			chunk.Reset(chunk.Buffer()[:0])
		}
		to.Bytes(&key)
		to.Bytes(&value)
	})
	c.propose(seedEntry(moreRows, chunk.Buffer()))
}
