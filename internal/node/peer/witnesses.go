package peer

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
)

// A Standing is how far a witness's record can be believed.
type Standing = rejoin.Standing

// The standings, in order.
const Blank, Unproven, Proven = rejoin.Blank, rejoin.Unproven, rejoin.Proven

// A Testimony is what a witness has synced about a shard. Each of its answers has one.
type Testimony struct {
	Standing Standing
	// Nonce is drawn whenever the witness starts without proof. Until it is Proven, it takes only votes and marks that name it.
	Nonce uint64
	Life  domain.LifeID // of its first vote or mark, or 0
	Term  uint64
	// Floor is the last position that was marked. A majority of the replicas had synced it, in its own term.
	Floor domain.SummedPosition
	Known []Incarnation // the newest of each replica
}

// A Purpose is what a replica wants of a witness.
type Purpose uint8

const (
	// Read changes nothing.
	Read Purpose = iota
	// Vote asks for the witness's vote in Term, for a log that ends at At.
	Vote
	// Mark asks it to make At its floor.
	Mark
)

// Between a replica and a witness of its shard. A witness only ever answers.
type (
	// WitnessRequest is a read, a request for a vote, or a mark.
	WitnessRequest struct {
		Shard   domain.ShardID
		Purpose Purpose
		Tag     uint64
		Life    domain.LifeID
		Known   []Incarnation // as the sender knows them
		Nonce   uint64        // the witness's, if the sender heard it in time
		Term    uint64
		At      domain.SummedPosition
		// Replaces is the floor that a mark's sender expects, and has found in its log.
		Replaces domain.SummedPosition
	}
	// WitnessAnswer answers it.
	WitnessAnswer struct {
		Shard   domain.ShardID
		Tag     uint64
		Granted bool // the vote was given, or the mark taken
		Testimony
	}
	// WitnessRejoin asks a witness to refuse whatever counts on the sender's earlier incarnations.
	WitnessRejoin struct {
		Shard       domain.ShardID
		Life        domain.LifeID // 0 if the sender's disk has none
		Incarnation Incarnation
	}
	// WitnessRejoinAnswer answers it. A witness of another life answers too, and accepts nothing.
	WitnessRejoinAnswer struct {
		Shard       domain.ShardID
		Incarnation Incarnation // that was asked for
		Accepted    bool
		Testimony
	}
)

func (t *Testimony) Fields(c *codec.Coder) {
	codec.Uint(c, &t.Standing)
	codec.Uint(c, &t.Nonce)
	codec.Uint(c, &t.Life)
	codec.Uint(c, &t.Term)
	t.Floor.Fields(c)
	codec.Slice(c, &t.Known)
}

func (m *WitnessRequest) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Purpose)
	codec.Uint(c, &m.Tag)
	codec.Uint(c, &m.Life)
	codec.Slice(c, &m.Known)
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Term)
	m.At.Fields(c)
	m.Replaces.Fields(c)
}

func (m *WitnessAnswer) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Tag)
	c.Bool(&m.Granted)
	m.Testimony.Fields(c)
}

func (m *WitnessRejoin) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Life)
	m.Incarnation.Fields(c)
}

func (m *WitnessRejoinAnswer) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	m.Incarnation.Fields(c)
	c.Bool(&m.Accepted)
	m.Testimony.Fields(c)
}
