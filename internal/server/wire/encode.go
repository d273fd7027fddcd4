package wire

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// This file writes a ServerBatch. Outcomes, problems and invitations go straight
// to bytes, and all else through out.go and the generated code.
// TestEncodingMatchesTheGeneratedCode checks that the two ways agree.

// An Encoder builds a ServerBatch, item by item. Its zero value is an empty batch.
// Every field that it writes by hand is numbered under 16.
type Encoder struct{ data []byte }

// Reset empties the batch, and keeps its memory.
func (e *Encoder) Reset() { e.data = e.data[:0] }

// Bytes returns the batch, which is valid until the Encoder is next used.
func (e *Encoder) Bytes() []byte { return e.data }

// Welcome adds the answer to a hello.
func (e *Encoder) Welcome(w *pb.Welcome) { e.generated(1, w) }

// Response adds the answer to the request with that tag. Only a payment can have more to follow.
func (e *Encoder) Response(tag uint64, answer call.Answer, more bool) {
	const field = 2
	switch a := answer.(type) {
	case *domain.Payment:
		defer e.end(e.begin(field))
		e.uint(1, tag)
		e.payment(3, a)
		e.flag(15, more)
	case *domain.Problem:
		defer e.end(e.begin(field))
		e.uint(1, tag)
		e.problem(2, a)
	default:
		e.generated(field, ResponseOut(tag, answer))
	}
}

// Invitation adds an invitation to vote.
func (e *Encoder) Invitation(i *domain.Invitation) { e.invitation(3, i) }

// Outcome adds the notice of a payment's outcome.
func (e *Encoder) Outcome(p *domain.Payment) { e.payment(4, p) }

// Signals sets the batch's flags and time, and its window unless that is zero.
func (e *Encoder) Signals(leave, takeOver, check bool, window uint32, now domain.IDTime) {
	e.flag(5, leave)
	e.flag(6, takeOver)
	e.uint(7, uint64(window))
	e.uint(8, uint64(now))
	e.flag(9, check)
}

// TimeIsGuess sets that flag.
func (e *Encoder) TimeIsGuess(guess bool) { e.flag(10, guess) }

// Trouble says how far behind the door is, and which shards it misses. It adds nothing if all is well.
func (e *Encoder) Trouble(behind time.Duration, reach *pb.Reach) {
	e.uint(11, uint64(millisOut(behind)))
	if reach != nil {
		e.generated(12, reach)
	}
}

func (e *Encoder) problem(field byte, p *domain.Problem) {
	defer e.end(e.begin(field))
	e.uint(1, uint64(fateOut(p)))
	e.uint(2, uint64(p.Reason))
	appendBytes(e, 3, strings.ToValidUTF8(p.Message, "?"))
	e.uint(4, uint64(millisOut(p.RetryAfter)))
	if p.FromShard {
		e.uint(6, 1)
	}
	e.uint(7, p.Current)
}

func (e *Encoder) payment(field byte, p *domain.Payment) {
	if p.Detail != nil {
		e.generated(field, paymentOut(p))
		return
	}
	defer e.end(e.begin(field))
	e.id(1, &p.ID)
	e.uint(2, uint64(p.State))
	e.uint(3, uint64(p.Reason))
	e.terminal(4, p.Culprit)
	e.uint(5, uint64(p.Account))
	e.uint(7, uint64(p.Captured))
	if p.Digest != (domain.Digest{}) {
		appendBytes(e, 8, p.Digest[:])
	}
}

func (e *Encoder) invitation(field byte, i *domain.Invitation) {
	if len(i.Terms.Fences) > 0 {
		e.generated(field, invitationOut(i))
		return
	}
	defer e.end(e.begin(field))
	e.id(1, &i.ID)
	e.terms(2, &i.Terms)
	appendBytes(e, 3, i.Digest[:])
	e.uint(4, uint64(millisOut(i.Remaining)))
	e.uint(5, uint64(i.AsOf))
	e.flag(6, i.ForMember)
}

func (e *Encoder) terms(field byte, t *domain.Terms) {
	defer e.end(e.begin(field))
	for _, leg := range t.Legs {
		start := e.begin(1)
		e.uint(1, uint64(leg.Account))
		e.uint(2, protowire.EncodeZigZag(leg.Amount))
		appendBytes(e, 3, leg.Currency[:])
		e.terminal(4, leg.Signer)
		e.end(start)
	}
	for _, voter := range t.Voters {
		e.terminal(2, voter)
	}
	e.uint(4, uint64(millisOut(t.VoteTimeout)))
	appendBytes(e, 5, t.Memo)
	e.flag(6, t.VoteLater)
	e.terminal(7, t.Proposer)
	purpose := t.Remittance.Purpose()
	appendBytes(e, 8, purpose.Reference)
	if purpose.Refunds != nil {
		e.id(9, purpose.Refunds)
	}
	e.uint(10, uint64(millisOut(t.CaptureWithin)))
}

func (e *Encoder) id(field byte, id *domain.PaymentID) {
	defer e.end(e.begin(field))
	e.terminal(1, id.Maker)
	e.uint(2, uint64(id.Anchor))
	appendBytes(e, 3, id.Key[:])
	e.uint(4, uint64(id.Time))
}

func (e *Encoder) terminal(field byte, t domain.TerminalID) {
	if t != 0 {
		defer e.end(e.begin(field))
		e.uint(1, uint64(t.Member()))
		e.uint(2, uint64(t.Number()))
	}
}

func (e *Encoder) generated(field byte, m proto.Message) {
	defer e.end(e.begin(field))
	var err error
	e.data, err = (proto.MarshalOptions{}).MarshalAppend(e.data, m)
	if err != nil {
		panic(err) // only a string that is not UTF-8 can fail, and none gets in
	}
}

func (e *Encoder) uint(field byte, value uint64) {
	if value != 0 {
		e.data = binary.AppendUvarint(append(e.data, field<<3|byte(protowire.VarintType)), value)
	}
}

func (e *Encoder) flag(field byte, set bool) { e.uint(field, protowire.EncodeBool(set)) }

func appendBytes[B string | []byte](e *Encoder, field byte, value B) {
	if len(value) > 0 {
		start := e.begin(field)
		e.data = append(e.data, value...)
		e.end(start)
	}
}

// begin leaves one byte for a length, which end fills in and widens if it must.
func (e *Encoder) begin(field byte) (start int) {
	e.data = append(e.data, field<<3|byte(protowire.BytesType), 0)
	return len(e.data)
}

func (e *Encoder) end(start int) {
	if length := len(e.data) - start; length < 0x80 {
		e.data[start-1] = byte(length)
	} else {
		var wide [binary.MaxVarintLen64]byte
		e.data = slices.Replace(e.data, start-1, start, binary.AppendUvarint(wide[:0], uint64(length))...)
	}
}
