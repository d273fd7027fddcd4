package peer

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Message is one of the pointer types below.
type Message interface{ codec.Value }

// Messages codes any message.
var Messages = codec.NewUnion[Message](
	&Raft{}, &Rejoin{}, &RejoinAnswer{}, &ChunkWanted{}, &Chunk{},
	&Link{}, &LinkQuery{}, &LinkReport{},
	&Ask{}, &Presence{}, &Reply{}, &Invite{}, &Notice{}, &Resync{},
	&Enquiry{}, &Assurance{},
	&RevocationQuery{}, &RevocationReport{},
)

// Between the replicas of a shard.
type (
	// Raft carries one of the library's messages between two incarnations.
	Raft struct {
		From, To uint64 // incarnation numbers, as the sender knows them
		// Unfitness is how poor a leader the sender would make, from 0 to 100.
		Unfitness uint8
		// Willing says that the sender would take leadership if it were handed it.
		Willing bool
		Wall    domain.WallTime // the sender's clock
		Message *raftpb.Message
	}
	// Rejoin asks a replica to stop listening to the sender's earlier incarnations.
	Rejoin struct{ Incarnation }
	// RejoinAnswer says what the sender of a Rejoin may have forgotten.
	RejoinAnswer struct {
		Incarnation  // that was asked for
		Accepted     bool
		Term         uint64
		LogEnd       domain.Position
		Incarnations []uint64 // of each replica
		Lost         bool     // the answerer knows that it has forgotten things itself
		Vouched      bool     // an operator says that the answerer's disk is the true one
	}
	// ChunkWanted asks for the rows of a snapshot that follow a key.
	ChunkWanted struct {
		Index uint64
		After []byte
	}
	// Chunk is the answer.
	Chunk struct {
		ChunkWanted
		Rows     []byte
		Checksum uint32
		Last     bool
	}
)

// ForReplica reports whether a message is one of those between the replicas of a shard.
func ForReplica(m Message) bool {
	switch m.(type) {
	case *Raft, *Rejoin, *RejoinAnswer, *ChunkWanted, *Chunk:
		return true
	}
	return false
}

// An Incarnation is one unbroken memory of a replica.
type Incarnation struct {
	Number uint64
	// Nonce tells apart two lives that picked the same number, the second
	// having forgotten the first.
	Nonce uint64
}

// Between the leaders of two shards.
type (
	// Link carries a link's messages one way, and the acknowledgement for the other.
	Link struct {
		Cut      uint64 // the sender's latest
		Applied  uint64
		First    uint64
		Messages [][]byte
	}
	// LinkQuery asks for a cursor that is not stale.
	LinkQuery struct{ Nonce uint64 }
	// LinkReport is the answer.
	LinkReport struct{ Nonce, Applied uint64 }
	// Enquiry asks whether an account exists in a currency. A no is not answered.
	Enquiry struct {
		Account  domain.AccountID
		Currency domain.Currency
	}
	// Assurance is the yes.
	Assurance struct {
		Enquiry
		Block bool   // so do all the sender's accounts in the same block
		Cut   uint64 // the sender's latest
	}
)

// Between a door and any replica.
type (
	// RevocationQuery asks whether an operator has been revoked.
	RevocationQuery struct {
		Nonce    uint64
		Operator domain.TerminalID
	}
	// RevocationReport is the answer.
	RevocationReport struct {
		Nonce   uint64
		Revoked bool // by an entry that the replica has, whether or not it is applied
		Sound   bool // the replica knows that it has forgotten nothing
	}
)

// From a door to a leader. Each names the leader's term and is ignored in any
// other, so no later life of the same server can act on a stray copy.
type (
	// Ask carries a call, to be answered within Hold.
	Ask struct {
		Term, Tag uint64
		Hold      time.Duration
		Call      call.Call
	}
	// Presence says which terminals listen at the door. Each list is in order, and no terminal is in both.
	Presence struct {
		Term              uint64
		Afresh            bool // forget what this door said before
		Arrived, Departed []domain.TerminalID
	}
)

// From a leader to a door.
type (
	// Reply answers an Ask.
	Reply struct {
		Tag    uint64
		Answer call.Answer
	}
	// Invite is for a voter at the door.
	Invite struct {
		To         domain.TerminalID
		Invitation domain.Invitation
	}
	// Notice tells a party at the door of an outcome.
	Notice struct {
		To      domain.TerminalID
		Payment domain.Payment
	}
	// Resync says that packets from the door were lost.
	Resync struct{}
)

func (m *Raft) Code(c *codec.Coder) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.Unfitness)
	c.Bool(&m.Willing)
	codec.Int(c, &m.Wall)
	var body []byte
	if !c.Reading() {
		body, _ = proto.Marshal(m.Message) // fails only on bad UTF-8, and there are no strings
	}
	if c.Bytes(&body); c.Reading() {
		m.Message = new(raftpb.Message)
		if proto.Unmarshal(body, m.Message) != nil {
			c.Fail()
		}
	}
}

func (m *Reply) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	call.Answers.Code(c, &m.Answer)
}

func (i *Incarnation) Code(c *codec.Coder) {
	codec.Uint(c, &i.Number)
	codec.Uint(c, &i.Nonce)
}

func (m *RejoinAnswer) Code(c *codec.Coder) {
	m.Incarnation.Code(c)
	c.Bool(&m.Accepted)
	codec.Uint(c, &m.Term)
	m.LogEnd.Code(c)
	codec.Uints(c, &m.Incarnations)
	c.Bool(&m.Lost)
	c.Bool(&m.Vouched)
}

func (m *ChunkWanted) Code(c *codec.Coder) {
	codec.Uint(c, &m.Index)
	c.Bytes(&m.After)
}

func (m *Chunk) Code(c *codec.Coder) {
	m.ChunkWanted.Code(c)
	c.Bytes(&m.Rows)
	codec.Uint(c, &m.Checksum)
	c.Bool(&m.Last)
}

func (m *Link) Code(c *codec.Coder) {
	codec.Uint(c, &m.Cut)
	codec.Uint(c, &m.Applied)
	codec.Uint(c, &m.First)
	codec.Each(c, &m.Messages, (*codec.Coder).Bytes)
}

func (m *LinkQuery) Code(c *codec.Coder) { codec.Uint(c, &m.Nonce) }

func (m *LinkReport) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Applied)
}

func (m *RevocationQuery) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	m.Operator.Code(c)
}

func (m *RevocationReport) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	c.Bool(&m.Revoked)
	c.Bool(&m.Sound)
}

func (m *Ask) Code(c *codec.Coder) {
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Tag)
	codec.Int(c, &m.Hold)
	m.Call.Code(c)
}

func (m *Presence) Code(c *codec.Coder) {
	codec.Uint(c, &m.Term)
	c.Bool(&m.Afresh)
	codec.Slice(c, &m.Arrived)
	codec.Slice(c, &m.Departed)
}

func (m *Invite) Code(c *codec.Coder) {
	m.To.Code(c)
	m.Invitation.Code(c)
}

func (m *Notice) Code(c *codec.Coder) {
	m.To.Code(c)
	m.Payment.Code(c)
}

func (*Resync) Code(*codec.Coder) {}

func (m *Enquiry) Code(c *codec.Coder) {
	codec.Uint(c, &m.Account)
	c.Fixed(m.Currency[:])
}

func (m *Assurance) Code(c *codec.Coder) {
	m.Enquiry.Code(c)
	c.Bool(&m.Block)
	codec.Uint(c, &m.Cut)
}
