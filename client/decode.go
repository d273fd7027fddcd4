package client

import (
	"errors"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/proto/protofield"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// This file reads a ServerBatch. Payments and invitations go straight from bytes to this package's types, if they
// are written in the usual way. All else goes through the generated code and wire.go. FuzzServerBatch checks that the two ways agree.

// A serverBatch points into the bytes that it was read from.
type serverBatch struct {
	*pb.ServerBatch // without its responses and invitations
	replies         []reply
	invitations     [][]byte
}

// Batches are used again, and an idle stream keeps none.
var serverBatches = sync.Pool{New: func() any { return new(serverBatch) }}

func (b *serverBatch) release() {
	clear(b.replies)
	clear(b.invitations)
	*b = serverBatch{replies: b.replies[:0], invitations: b.invitations[:0]}
	serverBatches.Put(b)
}

func readBatch(data []byte) (*serverBatch, error) {
	const responses, invitations = 2, 3
	b := serverBatches.Get().(*serverBatch)
	var rest []byte
	for len(data) > 0 {
		field, value, size := protofield.Cut(data)
		switch {
		case size < 0:
			return nil, errors.New("the server's batch is broken")
		case field == responses:
			b.replies = append(b.replies, reply{raw: value})
			if err := b.replies[len(b.replies)-1].read(); err != nil {
				return nil, err
			}
		case field == invitations:
			b.invitations = append(b.invitations, value)
		default:
			rest = append(rest, data[:size]...)
		}
		data = data[size:]
	}
	b.ServerBatch = new(pb.ServerBatch)
	return b, proto.Unmarshal(rest, b.ServerBatch)
}

// A reply is a Response.
type reply struct {
	tag     uint64
	payment Payment // zero if it has none
	digest  []byte
	more    bool

	raw    []byte
	parsed *pb.Response // nil for a usual payment, until someone asks
}

func (p *reply) read() error {
	r := protofield.Read(p.raw)
	p.tag = r.Uint(1)
	m := r.Enter(3)
	p.payment = Payment{ID: readID(&m, 1), State: State(m.Uint(2)), Reason: Code(m.Uint(3)), Culprit: readTerminal(&m, 4),
		CulpritAccount: m.Uint(5), Captured: int64(m.Uint(7))}
	p.digest = m.Bytes(8)
	r.Leave(&m)
	p.more = r.Flag(15)
	if r.Finished() {
		return nil
	}
	response := new(pb.Response)
	err := proto.Unmarshal(p.raw, response)
	*p = reply{tag: response.Tag, payment: paymentFrom(response.GetPayment()), digest: response.GetPayment().GetDigest(), more: response.More, raw: p.raw, parsed: response}
	return err
}

func (p *reply) message() *pb.Response {
	if p.parsed == nil {
		p.parsed = new(pb.Response)
		_ = proto.Unmarshal(p.raw, p.parsed) // it has been read once
	}
	return p.parsed
}

// An invitationReader has the memory for the invitations that it reads. They do not point into their bytes.
type invitationReader struct {
	legs     protofield.Slab[Leg]
	voters   protofield.Slab[Terminal]
	digests  protofield.Slab[[digestSize]byte]
	currency string // the last, which the next leg probably has too
}

const digestSize = 32

// read returns an invitation that came at a given time, and its date in the cluster's time.
func (ir *invitationReader) read(raw []byte, came time.Time) (i Invitation, asOf uint64, _ error) {
	r := protofield.Read(raw)
	i.ID = readID(&r, 1)
	ir.terms(&r, 2, &i.Terms)
	i.Digest = ir.digests.New()[:]
	r.Exactly(3, i.Digest)
	remaining := uint32(r.Uint(4))
	asOf = r.Uint(5)
	i.ForMember = r.Flag(6)
	if !r.Finished() {
		m := new(pb.Invitation)
		if err := proto.Unmarshal(raw, m); err != nil {
			return Invitation{}, 0, err
		}
		i = Invitation{ID: idFrom(m.Id), Terms: termsFrom(m.Terms), Digest: m.Digest, ForMember: m.ForMember}
		remaining = m.RemainingMs
		asOf = m.AsOf
	}
	i.Deadline = came.Add(time.Duration(remaining) * time.Millisecond)
	return i, asOf, nil
}

// terms leaves fences, refunds and authorisations to the generated code.
func (ir *invitationReader) terms(r *protofield.Reader, field byte, t *Terms) {
	m := r.Enter(field)
	legs, voters := make([]Leg, 0, 4), make([]Terminal, 0, 4)
	for m.Has(1) {
		l := m.Enter(1)
		leg := Leg{Account: l.Uint(1), Amount: protowire.DecodeZigZag(l.Uint(2))}
		if ahead := l; string(ahead.Bytes(3)) == ir.currency {
			l = ahead
		} else if currency := l.Text(3); utf8.ValidString(currency) {
			ir.currency = currency
		}
		leg.Currency = ir.currency
		leg.Signer = readTerminal(&l, 4)
		m.Leave(&l)
		legs = append(legs, leg)
	}
	for m.Has(2) {
		voters = append(voters, readTerminal(&m, 2))
	}
	*t = Terms{Legs: ir.legs.Clone(legs), Voters: ir.voters.Clone(voters), VoteTimeout: time.Duration(uint32(m.Uint(4))) * time.Millisecond,
		Memo: m.Text(5), VoteLater: m.Flag(6), Proposer: readTerminal(&m, 7), Reference: m.Text(8)}
	r.Leave(&m)
}

func readID(r *protofield.Reader, field byte) PaymentID {
	m := r.Enter(field)
	id := PaymentID{Proposer: readTerminal(&m, 1), Anchor: m.Uint(2)}
	m.Exactly(3, id.Key[:])
	id.Time = m.Uint(4)
	r.Leave(&m)
	return id
}

func readTerminal(r *protofield.Reader, field byte) Terminal {
	if !r.Has(field) {
		return Terminal{}
	}
	m := r.Enter(field)
	t := Terminal{uint32(m.Uint(1)), uint32(m.Uint(2))}
	r.Leave(&m)
	return t
}

// clone returns a copy that shares no memory with the invitation.
func (ir *invitationReader) clone(i Invitation) Invitation {
	i.Terms.Legs = ir.legs.Clone(i.Terms.Legs)
	i.Terms.Voters = ir.voters.Clone(i.Terms.Voters)
	i.Terms.Details = slices.Clone(i.Terms.Details)
	i.Terms.Fences = slices.Clone(i.Terms.Fences)
	i.Digest = append(ir.digests.New()[:0], i.Digest...)
	return i
}
