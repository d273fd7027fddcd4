package wire

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire/wiretest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var (
	alice, bob = domain.Terminal(1, 1), domain.Terminal(2, 1)
	topology   = domain.NewTopology([]domain.ShardID{0, 1, 2, 3})
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestTermsComeBackUnchanged(t *testing.T) {
	in := wiretest.Parse(new(pb.Terms), wiretest.FullTerms)
	terms := TermsIn(alice, in)
	if out := TermsOut(&terms); !proto.Equal(in, out) {
		t.Errorf("got {%v}", out)
	}
}

func TestEveryRequestReachesItsCall(t *testing.T) {
	bodies := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for i := range bodies.Len() {
		field, in := bodies.Get(i), new(pb.Request)
		in.ProtoReflect().Mutable(field)
		body := BodyOf(in)
		if body == nil || body.ProtoReflect().Descriptor() != field.Message() {
			t.Fatalf("%s has body %T", field.Name(), body)
		}
		if k, _ := RequestIn(topology, alice, body); k == nil {
			t.Errorf("%s makes no call", field.Name())
		}
	}
}

// usualRequests set every field that is read by hand.
var usualRequests = []string{
	`tag: 300 pay {` + wiretest.GoodID + ` terms {` + wiretest.UnfencedTerms + `} wait: true}`,
	`tag: 1 vote {id {proposer {member: 7 number: 8} anchor: 1 key: "0123456789abcdef"} digest: "` + strings.Repeat("d", 32) + `" yes: true wait: true}`,
	`status {` + wiretest.GoodID + ` wait: true detail: true}`,
}

func TestCommonRequestsAreReadByHand(t *testing.T) {
	for _, text := range usualRequests {
		if _, usual := new(batchMemory).usualAsk(alice, must(proto.Marshal(wiretest.Parse(new(pb.Request), text)))); !usual {
			t.Errorf("%s is left to the generated code", text)
		}
	}
}

func FuzzBatch(f *testing.F) {
	texts := append([]string{`pay {` + wiretest.GoodID + ` terms {` + wiretest.FullTerms + `}}`}, usualRequests...)
	for _, bad := range wiretest.BadRequests {
		texts = append(texts, bad.Request)
	}
	for _, text := range texts {
		f.Add(must(proto.Marshal(wiretest.Parse(new(pb.ClientBatch), `hello {listen: true} requests {`+text+`}`))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, p := BatchIn(topology, alice, data)
		in := new(pb.ClientBatch)
		if bad := proto.Unmarshal(data, in) != nil || len(in.Requests) > MaxBatch; bad != (p != nil) {
			t.Fatalf("the generated code finds it bad: %v, and BatchIn says %v", bad, p)
		} else if bad {
			return
		}
		want := each(in.Requests, func(r *pb.Request) Ask {
			k, p := RequestIn(topology, alice, BodyOf(r))
			return Ask{r.Tag, MethodOf(BodyOf(r)), k, p}
		})
		if !proto.Equal(got.Hello, in.Hello) || !reflect.DeepEqual(got.Asks, want) {
			t.Errorf("the two ways differ on {%v}", in)
		}
	})
}

func TestEncodingMatchesTheGeneratedCode(t *testing.T) {
	id := domain.PaymentID{Maker: alice, Anchor: 1, Key: [16]byte{77}}
	aborted := &domain.Payment{ID: id, Outcome: domain.Outcome{State: domain.Aborted, Reason: domain.Declined, Culprit: bob, Account: 1 << 40}}
	var e Encoder
	want := &pb.ServerBatch{Welcome: &pb.Welcome{Server: 3}, Leave: true, TakeOver: true, Check: true, MoveTo: "door:7100", Window: 300, TimeIsGuess: true,
		BehindMs: 200, Reach: &pb.Reach{Missing: []uint32{0, 2}, Instead: []string{"a:1"}}}
	e.Welcome(want.Welcome)
	e.MoveTo(want.MoveTo)
	e.Signals(want.Leave, want.TakeOver, want.Check, want.Window, domain.IDTime(want.Time))
	e.TimeIsGuess(want.TimeIsGuess)
	e.Trouble(200*time.Millisecond, want.Reach)
	for _, p := range []*domain.Payment{aborted, {ID: id, Outcome: domain.Outcome{State: domain.Committed}, Digest: domain.Digest{1}}} {
		e.Outcome(p)
		want.Outcomes = append(want.Outcomes, paymentOut(p))
	}
	for _, text := range []string{wiretest.UnfencedTerms, wiretest.FullTerms} {
		i := &domain.Invitation{ID: id, Terms: TermsIn(alice, wiretest.Parse(new(pb.Terms), text)), Digest: domain.Digest{1}, Remaining: time.Second, AsOf: 1 << 50}
		e.Invitation(i)
		want.Invitations = append(want.Invitations, invitationOut(i))
	}
	answers := []call.Answer{aborted, &domain.Payment{ID: id, Detail: &domain.PaymentDetail{}}, &domain.Released{}, domain.Refuse(domain.Quota, "\xff"),
		&domain.Problem{Reason: domain.Unavailable, FromShard: true}, &domain.Problem{Reason: domain.Unavailable, WillRecall: true}, domain.Refuse(domain.Overloaded, "shed").After(time.Second)}
	for _, length := range []int{0, 120, 127, 128, 20_000} {
		answers = append(answers, domain.Refuse(domain.Busy, "%s", strings.Repeat("x", length)).After(time.Second).InDoubt())
	}
	for i, answer := range answers {
		e.Response(uint64(i)<<20, answer, i == 0)
		want.Responses = append(want.Responses, ResponseOut(uint64(i)<<20, answer))
	}
	want.Responses[0].More = true

	got := new(pb.ServerBatch)
	if err := proto.Unmarshal(e.Bytes(), got); err != nil || !proto.Equal(got, want) {
		t.Errorf("%v\n got {%.2000v}\nwant {%.2000v}", err, got, want)
	}
}
