package wire

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// This file reads a ClientBatch. The three common requests go straight from
// bytes to calls, if they are written in the usual way. All else goes through
// the generated code and in.go. FuzzBatch checks that the two ways agree.

// MaxBatch is the most requests that a ClientBatch may have.
const MaxBatch = 1024

// A Batch is a ClientBatch, as calls.
type Batch struct {
	Hello *pb.Hello
	Asks  []Ask
}

// An Ask is a call, or the reason why a request makes none.
type Ask struct {
	Tag     uint64
	Method  string // the name of the plain call that does the same
	Call    call.Request
	Problem *domain.Problem
}

// BatchIn reads a ClientBatch. It keeps no reference to data.
func BatchIn(t *domain.Topology, caller domain.TerminalID, data []byte) (b Batch, _ *domain.Problem) {
	var rest []byte
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return b, Undecodable("ClientBatch")
		}
		field := data[:size]
		data = data[size:]
		if number != 2 || kind != protowire.BytesType {
			rest = append(rest, field...)
			continue
		}
		if len(b.Asks) == MaxBatch {
			return b, domain.Refuse(domain.TooLarge, "too many requests in a batch: send at most %d at a time", MaxBatch)
		}
		_, _, size = protowire.ConsumeTag(field)
		request, _ := protowire.ConsumeBytes(field[size:])
		a, usual := usualAsk(caller, request)
		if !usual {
			in := new(pb.Request)
			if proto.Unmarshal(request, in) != nil {
				return b, Undecodable("Request")
			}
			a.Tag = in.Tag
			a.Method = MethodOf(BodyOf(in))
			a.Call, a.Problem = RequestIn(t, caller, BodyOf(in))
		}
		if b.Asks == nil { // a guess, that the rest are like the first
			b.Asks = make([]Ask, 0, min(1+len(data)/len(field), MaxBatch))
		}
		b.Asks = append(b.Asks, a)
	}
	if len(rest) > 0 {
		in := new(pb.ClientBatch)
		if proto.Unmarshal(rest, in) != nil {
			return b, Undecodable("ClientBatch")
		}
		b.Hello = in.Hello
	}
	return b, nil
}

// MethodOf returns the name of the call that takes a request's body, or nothing if there is no body.
func MethodOf(body proto.Message) string {
	return strings.TrimSuffix(string(proto.MessageName(body).Name()), "Request")
}

// Undecodable refuses bytes that are not the named message.
func Undecodable(message string) *domain.Problem {
	return domain.Refuse(domain.Malformed, "these bytes are not a %s: encode it as the proto files say", message)
}

func usualAsk(caller domain.TerminalID, data []byte) (a Ask, usual bool) {
	r := reader{data: data}
	a.Tag = r.uint(1)
	switch {
	case r.has(2):
		m := r.enter(2)
		a.Method = "Pay"
		a.Call = &call.Pay{ID: m.id(1, caller), Terms: m.terms(2), Wait: m.uint(3) != 0}
		r.leave(&m)
	case r.has(3):
		m := r.enter(3)
		a.Method = "Vote"
		vote := &call.Vote{ID: m.id(1, caller)}
		m.exactly(2, vote.Digest[:])
		m.unusual = m.unusual || vote.Digest == domain.Digest{}
		vote.Yes = m.uint(3) != 0
		vote.Wait = m.uint(4) != 0
		vote.ForMember = m.uint(6) != 0
		a.Call = vote
		r.leave(&m)
	case r.has(5):
		m := r.enter(5)
		a.Method = "Status"
		a.Call = &call.Status{ID: m.id(1, caller), Wait: m.uint(2) != 0, Detail: m.uint(3) != 0}
		r.leave(&m)
	}
	return a, a.Call != nil && r.finished()
}

// A reader reads a message whose fields are numbered under 16 and come in order.
// Fields that are out of order or unknown are left over, which makes it unusual.
type reader struct {
	data    []byte
	unusual bool
}

func (r *reader) finished() bool { return !r.unusual && len(r.data) == 0 }

func (r *reader) next(field byte, kind protowire.Type) bool {
	return len(r.data) > 0 && r.data[0] == field<<3|byte(kind)
}

func (r *reader) has(field byte) bool { return r.next(field, protowire.BytesType) }

// skip passes a tag and a value of the given size, which is negative if the value is broken.
func (r *reader) skip(size int) {
	if size < 0 {
		r.data = nil
		r.unusual = true
		return
	}
	r.data = r.data[1+size:]
}

func (r *reader) uint(field byte) uint64 {
	if !r.next(field, protowire.VarintType) {
		return 0
	}
	value, size := protowire.ConsumeVarint(r.data[1:])
	r.skip(size)
	return value
}

func (r *reader) bytes(field byte) []byte {
	if !r.has(field) {
		return nil
	}
	value, size := protowire.ConsumeBytes(r.data[1:])
	r.skip(size)
	return value
}

func (r *reader) exactly(field byte, into []byte) {
	value := r.bytes(field)
	r.unusual = r.unusual || len(value) != len(into)
	copy(into, value)
}

func (r *reader) enter(field byte) reader { return reader{data: r.bytes(field)} }
func (r *reader) leave(inner *reader)     { r.unusual = r.unusual || !inner.finished() }

func (r *reader) terminal(field byte) domain.TerminalID {
	m := r.enter(field)
	t := domain.Terminal(domain.MemberID(m.uint(1)), uint32(m.uint(2)))
	r.leave(&m)
	return t
}

func (r *reader) id(field byte, caller domain.TerminalID) domain.PaymentID {
	m := r.enter(field)
	id := domain.PaymentID{Maker: cmp.Or(m.terminal(1), caller), Anchor: domain.AccountID(m.uint(2))}
	m.exactly(3, id.Key[:])
	id.Time = domain.IDTime(m.uint(4))
	r.leave(&m)
	return id
}

// terms leaves fences, refunds and authorisations to the generated code.
func (r *reader) terms(field byte) (t domain.Terms) {
	m := r.enter(field)
	var space [domain.MaxLegs]domain.Leg
	legs := space[:0]
	for m.has(1) && len(legs) < len(space) {
		l := m.enter(1)
		leg := domain.Leg{Account: domain.AccountID(l.uint(1)), Amount: protowire.DecodeZigZag(l.uint(2))}
		l.exactly(3, leg.Currency[:])
		leg.Signer = l.terminal(4)
		l.unusual = l.unusual || !leg.Currency.Valid()
		m.leave(&l)
		legs = append(legs, leg)
	}
	t.Legs = append(t.Legs, legs...)
	for m.has(2) {
		t.Voters = append(t.Voters, m.terminal(2))
	}
	t.VoteTimeout = millisIn(uint32(m.uint(4)))
	t.Memo = string(m.bytes(5))
	t.VoteLater = m.uint(6) != 0
	reference := m.bytes(8)
	t.Remittance = domain.Purpose{Reference: string(reference)}.Remittance()
	m.unusual = m.unusual || !utf8.ValidString(t.Memo) || !utf8.Valid(reference)
	r.leave(&m)
	return t
}
