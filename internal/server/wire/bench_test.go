package wire

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// These time the ways of getting from bytes to calls, and from answers to bytes, in
// which a door could work. journal/protobuf.md has the results.

// A terminal's batch has one payment. A busy gateway's has many, with votes and reads among them.
var batchSizes = []int{1, 64}

func samplePayment(n int) (domain.PaymentID, domain.Terms) {
	euro, payer := domain.CurrencyOf("EUR"), domain.AccountID(7_000_000+n)
	terms := domain.Terms{VoteTimeout: 10 * time.Second,
		Legs: []domain.Leg{{Account: payer, Amount: -2550, Currency: euro}, {Account: 150_000, Amount: 2550, Currency: euro}}}
	if n%2 == 0 { // a fee
		terms.Legs[1].Amount -= 25
		terms.Legs = append(terms.Legs, domain.Leg{Account: 20, Amount: 25, Currency: euro})
	}
	if n%3 != 2 {
		terms.Legs[0].Signer = domain.Terminal(31, 4000)
	}
	return domain.PaymentID{Maker: alice, Anchor: payer, Key: [16]byte{1, byte(n)}}, terms
}

// A reply is what a door has to send, before it is encoded.
type reply struct {
	answers     []call.Answer // by tag
	invitations []*domain.Invitation
	outcomes    []*domain.Payment
}

// sampleBatch has, in each 16 requests, 8 payments, 6 votes, a status and a balance.
func sampleBatch(size int) (requests []byte, r reply) {
	batch := new(pb.ClientBatch)
	for n := range size {
		id, terms := samplePayment(n)
		digest, request := terms.Digest(id), &pb.Request{Tag: uint64(100_000 + n)}
		committed := &domain.Payment{ID: id, Outcome: domain.Outcome{State: domain.Committed}}
		var answer call.Answer = committed
		switch kind := n % 16; {
		case kind < 8:
			request.Body = &pb.Request_Pay{Pay: &pb.PayRequest{Id: IDOut(&id), Terms: TermsOut(&terms), Wait: true}}
		case kind < 14:
			request.Body = &pb.Request_Vote{Vote: &pb.VoteRequest{Id: IDOut(&id), Digest: digest[:], Yes: true}}
			r.invitations = append(r.invitations, &domain.Invitation{ID: id, Terms: terms, Digest: digest, Remaining: 9 * time.Second})
			r.outcomes = append(r.outcomes, committed)
		case kind == 14:
			request.Body = &pb.Request_Status{Status: &pb.StatusRequest{Id: IDOut(&id)}}
		default:
			request.Body = &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: uint64(id.Anchor)}}
			answer = &domain.Account{ID: id.Anchor}
		}
		batch.Requests = append(batch.Requests, request)
		r.answers = append(r.answers, answer)
	}
	return must(proto.Marshal(batch)), r
}

func asksOf(in *pb.ClientBatch) []Ask {
	return each(in.Requests, func(r *pb.Request) Ask {
		k, p := RequestIn(topology, alice, BodyOf(r))
		return Ask{r.Tag, MethodOf(BodyOf(r)), k, p}
	})
}

func (r *reply) message() *pb.ServerBatch {
	out := &pb.ServerBatch{Responses: make([]*pb.Response, len(r.answers)),
		Invitations: each(r.invitations, invitationOut), Outcomes: each(r.outcomes, paymentOut)}
	for tag, answer := range r.answers {
		out.Responses[tag] = ResponseOut(uint64(tag), answer)
	}
	return out
}

var decoders = []struct {
	name   string
	decode func([]byte) []Ask
}{
	{"hand", func(data []byte) []Ask {
		b, _ := BatchIn(topology, alice, data)
		return b.Asks
	}},
	{"standard", func(data []byte) []Ask {
		in := new(pb.ClientBatch)
		if err := proto.Unmarshal(data, in); err != nil {
			panic(err)
		}
		return asksOf(in)
	}},
}

// Each encoder reuses e's memory, as a door does.
var encoders = []struct {
	name   string
	encode func(e *Encoder, r *reply)
}{
	{"hand", func(e *Encoder, r *reply) {
		e.Reset()
		for tag, answer := range r.answers {
			e.Response(uint64(tag), answer, false)
		}
		for _, i := range r.invitations {
			e.Invitation(i)
		}
		for _, p := range r.outcomes {
			e.Outcome(p)
		}
	}},
	{"standard", func(e *Encoder, r *reply) {
		e.w.Data = must(proto.MarshalOptions{}.MarshalAppend(e.w.Data[:0], r.message()))
	}},
}

func BenchmarkDecode(b *testing.B) {
	for _, size := range batchSizes {
		data, _ := sampleBatch(size)
		for _, way := range decoders {
			b.Run(fmt.Sprintf("%d/%s", size, way.name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					way.decode(data)
				}
				if !reflect.DeepEqual(way.decode(data), decoders[0].decode(data)) {
					b.Error("it makes other calls than the first way")
				}
			})
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	for _, size := range batchSizes {
		_, r := sampleBatch(size)
		for _, way := range encoders {
			b.Run(fmt.Sprintf("%d/%s", size, way.name), func(b *testing.B) {
				b.ReportAllocs()
				var e Encoder
				for b.Loop() {
					way.encode(&e, &r)
				}
				got := new(pb.ServerBatch)
				if err := proto.Unmarshal(e.Bytes(), got); err != nil || !proto.Equal(got, r.message()) {
					b.Errorf("it wrote {%v}: %v", got, err)
				}
			})
		}
	}
}
