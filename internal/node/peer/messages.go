package peer

import (
	"crypto/sha256"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
)

// A Message is one of the pointer types below.
type Message interface{ codec.Value }

// Messages codes any message.
var Messages = codec.NewUnion[Message](
	&Raft{}, &Rejoin{}, &RejoinAnswer{}, &ChunkWanted{}, &Chunk{},
	&Link{}, &LinkQuery{}, &LinkReport{},
	&Ask{}, &Presence{}, &Reply{}, &Invite{}, &Notice{}, &Resync{},
	&AccountLookup{}, &AccountFound{},
	&RevocationQuery{}, &RevocationReport{},
	&Watch{}, &Outcome{}, &HistoryAsk{}, &ReceiptWanted{}, &Receipt{},
	&PostingsQuery{}, &PostingsReport{},
	&PiecesWanted{}, &Piece{},
	&Check{},
	&CopiesQuery{}, &CopiesSeen{}, &CopiesMended{},
	&Revoked{},
	&SettingsQuery{}, &SettingsReport{},
)

// Between the replicas of a shard.
type (
	// Raft carries one of the library's messages between two incarnations.
	Raft struct {
		From, To uint64 // incarnation numbers, as the sender knows them
		// Known has every replica's incarnation, in a shard so large that one may rejoin without asking all. It needs
		// the nonces: one that heard only the number would refuse the rejoiner's own request, and make it start again.
		Known []Incarnation
		// Life tells apart the times that a shard has been formatted or restored.
		Life uint64
		// Serial counts the sender's syncs, and Heard has the highest such count that it has heard of for each replica.
		Serial uint64
		Heard  []uint64
		// Willing says that the sender would take leadership if it were handed it.
		Willing bool
		Wall    domain.WallTime // the sender's clock
		// Uptime is the sender's, and YourUptime the least that the receiver's can be as this is sent, or 0.
		Uptime, YourUptime time.Duration
		Message            *raftpb.Message
	}
	// Rejoin asks a replica to stop listening to the sender's earlier incarnations.
	Rejoin struct{ Incarnation }
	// RejoinAnswer says what the sender of a Rejoin may have forgotten.
	RejoinAnswer struct {
		Incarnation  // that was asked for
		Accepted     bool
		Life         uint64   // as in Raft, or 0 if it has yet to join one
		Format       uint64   // of its log, while that is as a format or a restore left it
		Serial       uint64   // as in Raft, but as of when it began, if it is Rejoining
		Heard        []uint64 // as in Raft
		Rejoining    bool
		Term         uint64
		LogEnd       domain.Position
		Replicated   domain.Position // is known to have been on a majority
		Incarnations []uint64        // of each replica
		Lost         bool            // the answerer knows that it has forgotten things itself
		Sound        bool            // it has rejoined and caught up
		New          bool            // its log is as a format or a restore left it, and is not known to be an old copy
		LossAccepted bool            // an operator lets these incarnations go on from the best of their logs
	}
	// ChunkWanted asks for a burst of the rows of a snapshot that follow a key.
	ChunkWanted struct {
		Index, View uint64
		After       []byte
	}
	// Chunk is one part of the answer.
	Chunk struct {
		ChunkWanted
		Rows            []byte
		Checksum        uint32
		EndsBurst, Last bool
	}
	// PiecesWanted asks for a burst of a segment's file.
	PiecesWanted struct {
		Number uint64
		Hash   [sha256.Size]byte
		Offset int64
	}
	// Piece is one part of the answer. Only the whole file can be verified.
	Piece struct {
		PiecesWanted
		Bytes           []byte
		EndsBurst, Last bool
		Lacking         bool // the sender cannot read the file
	}
)

// An Offer is the data of Raft's snapshot message.
type Offer struct {
	View     uint64 // to ask for
	Manifest []byte // of the segments that go with it
}

func (o *Offer) Fields(c *codec.Coder) {
	codec.Uint(c, &o.View)
	c.Bytes(&o.Manifest)
}

// BurstChunks is how many chunks or pieces answer one request. A heartbeat may have to wait behind them.
const BurstChunks = 8

// ForReplica reports whether a message is one of those between the replicas of a shard.
func ForReplica(m Message) bool {
	switch m.(type) {
	case *Raft, *Rejoin, *RejoinAnswer, *ChunkWanted, *Chunk, *PiecesWanted, *Piece, *CopiesQuery, *CopiesSeen, *CopiesMended:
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
		// The checksums through Applied, and of the messages before First.
		AppliedSum, Before link.Sum
	}
	// LinkQuery asks for a cursor that is not stale.
	LinkQuery struct {
		Nonce   uint64
		Trimmed uint64        // through which message the sender has had acknowledgements
		Stopped bool          // the sender has stopped the link, and asks only in case it is mended
		Open    domain.Period // the sender's
	}
	// LinkReport is the answer.
	LinkReport struct {
		Nonce, Applied uint64
		AppliedSum     link.Sum
		Open           domain.Period // the sender's
	}
	// SettingsQuery asks, after an accepted loss, for the page that begins at a terminal. Term is the asker's.
	SettingsQuery struct {
		Term  uint64
		First domain.TerminalID
	}
	// SettingsReport is the answer.
	SettingsReport struct {
		SettingsQuery
		Page  shard.Settings
		Whole bool // the sender's shard is not known to lack any
	}
	// AccountLookup asks whether an account exists in a currency. A no is not answered.
	AccountLookup struct {
		Account  domain.AccountID
		Currency domain.Currency
	}
	// AccountFound answers an AccountLookup for an account that exists.
	AccountFound struct {
		AccountLookup
		Block bool   // all the sender's accounts in the same block exist too
		Cut   uint64 // the sender's latest
		// Except are those in the block that are closing or closed, in rising order.
		Except []domain.AccountID
		// Closings is how many the sender's shard had begun.
		Closings uint64
	}
)

// Between a door and any replica.
type (
	// HistoryAsk carries a call that the shard's leader has permitted and left to history.
	// If the replica cannot answer it, its Reply has InHistory again.
	HistoryAsk struct {
		Tag uint64
		call.InHistory
		Call call.Call
	}
	// PostingsQuery asks which members have postings with a number above After.
	PostingsQuery struct{ After uint64 }
	// PostingsReport lists the owners of the postings that follow After, through the last that the replica
	// has applied. After is higher than the query's if the replica would have had to look too far back.
	PostingsReport struct {
		After, Through uint64
		Owners         []domain.MemberID
	}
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
	// Watch asks for an Outcome for each of these payments, which were pending.
	Watch struct {
		Term     uint64
		Payments []domain.PaymentID
	}
	// ReceiptWanted follows calls of this cost in all. It has no effect, and so needs no term.
	ReceiptWanted struct{ Sent uint64 }
	// Presence says which terminals listen at the door. Each list is in order, and no terminal is in both.
	Presence struct {
		Term              uint64
		Afresh            bool // forget what this door said before
		Arrived, Departed []domain.TerminalID
	}
)

// Check goes from a door to the one that has a terminal's standby. The terminal has said nothing since an invitation.
type Check struct{ Terminal domain.TerminalID }

func (m *Check) Fields(c *codec.Coder) { m.Terminal.Fields(c) }

// Revoked goes from a leader to a door that still serves a revoked terminal, as it does while its own replica is behind.
type Revoked struct{ Terminal domain.TerminalID }

func (m *Revoked) Fields(c *codec.Coder) { m.Terminal.Fields(c) }

// From a leader to a door.
type (
	// Reply answers an Ask.
	Reply struct {
		Tag uint64
		// Marked means that the caller's member has more than its share, so the caller should send less.
		Marked bool
		// Held is how long the call was at the leader's server. The rest of its time was spent on the way.
		Held   time.Duration
		Answer call.Answer
	}
	// Outcome answers a Watch. If it has no outcome, the leader no longer has the payment, and history must be asked.
	Outcome struct{ Payment domain.Payment }
	// Receipt says that the leader has taken in everything up to a ReceiptWanted.
	Receipt struct{ Sent uint64 }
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

func (m *Raft) Fields(c *codec.Coder) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	codec.Slice(c, &m.Known)
	codec.Uint(c, &m.Life)
	codec.Uint(c, &m.Serial)
	codec.Uints(c, &m.Heard)
	c.Bool(&m.Willing)
	codec.Int(c, &m.Wall)
	codec.Int(c, &m.Uptime)
	codec.Int(c, &m.YourUptime)
	var body []byte
	if !c.Reading() {
		body, _ = proto.Marshal(m.Message) // fails only on bad UTF-8, and there are no strings
	}
	c.Bytes(&body)
	if c.Reading() {
		m.Message = new(raftpb.Message)
		if proto.Unmarshal(body, m.Message) != nil {
			c.Fail()
		}
	}
}

func (m *Reply) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	c.Bool(&m.Marked)
	codec.Int(c, &m.Held)
	call.Answers.Fields(c, &m.Answer)
}

func (i *Incarnation) Fields(c *codec.Coder) {
	codec.Uint(c, &i.Number)
	codec.Uint(c, &i.Nonce)
}

func (m *RejoinAnswer) Fields(c *codec.Coder) {
	m.Incarnation.Fields(c)
	c.Bool(&m.Accepted)
	codec.Uint(c, &m.Life)
	codec.Uint(c, &m.Format)
	codec.Uint(c, &m.Serial)
	codec.Uints(c, &m.Heard)
	c.Bool(&m.Rejoining)
	codec.Uint(c, &m.Term)
	m.LogEnd.Fields(c)
	m.Replicated.Fields(c)
	codec.Uints(c, &m.Incarnations)
	c.Bool(&m.Lost)
	c.Bool(&m.Sound)
	c.Bool(&m.New)
	c.Bool(&m.LossAccepted)
}

func (m *ChunkWanted) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Index)
	codec.Uint(c, &m.View)
	c.Bytes(&m.After)
}

func (m *Chunk) Fields(c *codec.Coder) {
	m.ChunkWanted.Fields(c)
	c.Bytes(&m.Rows)
	codec.Uint(c, &m.Checksum)
	c.Bool(&m.EndsBurst)
	c.Bool(&m.Last)
}

func (m *PiecesWanted) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Number)
	c.Fixed(m.Hash[:])
	codec.Int(c, &m.Offset)
}

func (m *Piece) Fields(c *codec.Coder) {
	m.PiecesWanted.Fields(c)
	c.Bytes(&m.Bytes)
	c.Bool(&m.EndsBurst)
	c.Bool(&m.Last)
	c.Bool(&m.Lacking)
}

func (m *Link) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Cut)
	codec.Uint(c, &m.Applied)
	codec.Uint(c, &m.First)
	codec.Each(c, &m.Messages, (*codec.Coder).Bytes)
	codec.Uint(c, &m.AppliedSum)
	codec.Uint(c, &m.Before)
}

func (m *LinkQuery) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Trimmed)
	c.Bool(&m.Stopped)
	codec.Uint(c, &m.Open)
}

func (m *LinkReport) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Applied)
	codec.Uint(c, &m.AppliedSum)
	codec.Uint(c, &m.Open)
}

func (m *SettingsQuery) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Term)
	m.First.Fields(c)
}

func (m *SettingsReport) Fields(c *codec.Coder) {
	m.SettingsQuery.Fields(c)
	m.Page.Fields(c)
	c.Bool(&m.Whole)
}

func (m *RevocationQuery) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	m.Operator.Fields(c)
}

func (m *RevocationReport) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	c.Bool(&m.Revoked)
	c.Bool(&m.Sound)
}

func (m *Ask) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Tag)
	codec.Int(c, &m.Hold)
	m.Call.Fields(c)
}

func (m *HistoryAsk) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.InHistory.Fields(c)
	m.Call.Fields(c)
}

func (m *PostingsQuery) Fields(c *codec.Coder) { codec.Uint(c, &m.After) }

func (m *PostingsReport) Fields(c *codec.Coder) {
	codec.Uint(c, &m.After)
	codec.Uint(c, &m.Through)
	codec.Uints(c, &m.Owners)
}

func (m *Presence) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Term)
	c.Bool(&m.Afresh)
	codec.Slice(c, &m.Arrived)
	codec.Slice(c, &m.Departed)
}

func (m *Invite) Fields(c *codec.Coder) {
	m.To.Fields(c)
	m.Invitation.Fields(c)
}

func (m *Notice) Fields(c *codec.Coder) {
	m.To.Fields(c)
	m.Payment.Fields(c)
}

func (m *ReceiptWanted) Fields(c *codec.Coder) { codec.Uint(c, &m.Sent) }

func (m *Receipt) Fields(c *codec.Coder) { codec.Uint(c, &m.Sent) }

func (*Resync) Fields(*codec.Coder) {}

func (m *AccountLookup) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Account)
	c.Fixed(m.Currency[:])
}

func (m *AccountFound) Fields(c *codec.Coder) {
	m.AccountLookup.Fields(c)
	c.Bool(&m.Block)
	codec.Uint(c, &m.Cut)
	codec.Uints(c, &m.Except)
	codec.Uint(c, &m.Closings)
}

func (m *Watch) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Term)
	codec.Slice(c, &m.Payments)
}

func (m *Outcome) Fields(c *codec.Coder) { m.Payment.Fields(c) }
