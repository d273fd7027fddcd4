package wire

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/proto/protofield"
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
	var memory batchMemory
	for len(data) > 0 {
		number, request, size := protofield.Cut(data)
		if size < 0 {
			return b, Undecodable("ClientBatch")
		}
		field := data[:size]
		data = data[size:]
		if number != 2 {
			rest = append(rest, field...)
			continue
		}
		if len(b.Asks) == MaxBatch {
			return b, domain.Refuse(domain.TooLarge, "too many requests in a batch: send at most %d at a time", MaxBatch)
		}
		a, usual := memory.usualAsk(caller, request)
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

// A batch's payments and votes share a few pieces of memory.
type batchMemory struct {
	pays   protofield.Slab[call.Pay]
	votes  protofield.Slab[call.Vote]
	legs   protofield.Slab[domain.Leg]
	voters protofield.Slab[domain.TerminalID]
}

func (b *batchMemory) usualAsk(caller domain.TerminalID, data []byte) (a Ask, usual bool) {
	r := protofield.Read(data)
	a.Tag = r.Uint(1)
	switch {
	case r.Has(2):
		m := r.Enter(2)
		a.Method = "Pay"
		pay := b.pays.New()
		pay.ID = readID(&m, 1, caller)
		b.readTerms(&m, 2, &pay.Terms)
		pay.Wait = m.Flag(3)
		a.Call = pay
		r.Leave(&m)
	case r.Has(3):
		m := r.Enter(3)
		a.Method = "Vote"
		vote := b.votes.New()
		vote.ID = readID(&m, 1, caller)
		m.Exactly(2, vote.Digest[:])
		m.Require(vote.Digest != domain.Digest{})
		vote.Yes = m.Flag(3)
		vote.Wait = m.Flag(4)
		vote.ForMember = m.Flag(6)
		a.Call = vote
		r.Leave(&m)
	case r.Has(5):
		m := r.Enter(5)
		a.Method = "Status"
		a.Call = &call.Status{ID: readID(&m, 1, caller), Wait: m.Flag(2), Detail: m.Flag(3)}
		r.Leave(&m)
	}
	return a, a.Call != nil && r.Finished()
}

func readTerminal(r *protofield.Reader, field byte) domain.TerminalID {
	m := r.Enter(field)
	t := domain.Terminal(domain.MemberID(m.Uint(1)), uint32(m.Uint(2)))
	r.Leave(&m)
	return t
}

func readID(r *protofield.Reader, field byte, caller domain.TerminalID) domain.PaymentID {
	m := r.Enter(field)
	id := domain.PaymentID{Maker: cmp.Or(readTerminal(&m, 1), caller), Anchor: domain.AccountID(m.Uint(2))}
	m.Exactly(3, id.Key[:])
	id.Time = domain.IDTime(m.Uint(4))
	r.Leave(&m)
	return id
}

// readTerms leaves fences, refunds and authorisations to the generated code.
func (b *batchMemory) readTerms(r *protofield.Reader, field byte, t *domain.Terms) {
	m := r.Enter(field)
	var space [domain.MaxLegs]domain.Leg
	legs := space[:0]
	for m.Has(1) && len(legs) < len(space) {
		l := m.Enter(1)
		leg := domain.Leg{Account: domain.AccountID(l.Uint(1)), Amount: protowire.DecodeZigZag(l.Uint(2))}
		l.Exactly(3, leg.Currency[:])
		leg.Signer = readTerminal(&l, 4)
		l.Require(leg.Currency.Valid())
		m.Leave(&l)
		legs = append(legs, leg)
	}
	t.Legs = b.legs.Clone(legs)
	voters := make([]domain.TerminalID, 0, domain.MaxVoters)
	for m.Has(2) && len(voters) < cap(voters) {
		voters = append(voters, readTerminal(&m, 2))
	}
	t.Voters = b.voters.Clone(voters)
	t.VoteTimeout = millisIn(uint32(m.Uint(4)))
	memo := m.Text(5)
	t.VoteLater = m.Flag(6)
	reference := m.Text(8)
	m.Require(len(memo) <= domain.MaxMemo && len(reference) <= domain.MaxReference)
	if m.Finished() { // or the rest of the batch could keep a long text in memory
		t.Memo = memo
		t.Remittance = domain.Purpose{Reference: reference}.Remittance()
	}
	r.Leave(&m)
}
