package door

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// usualRequests set every field that is read by hand.
var usualRequests = []string{
	`tag: 300 pay {` + goodID + ` terms {` + unfencedTerms + `} wait: true}`,
	`tag: 1 vote {id {proposer {member: 7 number: 8} anchor: 1 key: "0123456789abcdef"} digest: "` + strings.Repeat("d", 32) + `" yes: true wait: true}`,
	`status {` + goodID + ` wait: true detail: true}`,
}

func TestCommonRequestsAreReadByHand(t *testing.T) {
	for _, text := range usualRequests {
		if _, usual := usualAsk(alice.Terminal, must(proto.Marshal(parse(new(pb.Request), text)))); !usual {
			t.Errorf("%s is left to the generated code", text)
		}
	}
}

func FuzzBatch(f *testing.F) {
	texts := append([]string{`pay {` + goodID + ` terms {` + fullTerms + `}}`}, usualRequests...)
	for _, bad := range badRequests {
		texts = append(texts, bad.request)
	}
	for _, text := range texts {
		f.Add(must(proto.Marshal(parse(new(pb.ClientBatch), `hello {listen: true} requests {`+text+`}`))))
	}
	d := &Door{Config: Config{Topology: topology}}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, p := d.batchIn(alice.Terminal, data)
		in := new(pb.ClientBatch)
		if bad := proto.Unmarshal(data, in) != nil || len(in.Requests) > maxBatch; bad != (p != nil) {
			t.Fatalf("the generated code finds it bad: %v, and the door says %v", bad, p)
		} else if bad {
			return
		}
		want := each(in.Requests, func(r *pb.Request) ask {
			k, p := d.requestIn(alice.Terminal, bodyOf(r))
			return ask{r.Tag, k, p}
		})
		if !proto.Equal(got.hello, in.Hello) || !reflect.DeepEqual(got.asks, want) {
			t.Errorf("the two ways differ on {%v}", in)
		}
	})
}

func TestEncodingMatchesTheGeneratedCode(t *testing.T) {
	id := paymentID(alice, 77)
	aborted := &domain.Payment{ID: id, Outcome: domain.Outcome{State: domain.Aborted, Reason: domain.Declined, Culprit: bob.Terminal, Account: 1 << 40}}
	m := &mail{welcome: &pb.Welcome{Server: 3}, leave: true, outcomes: []*domain.Payment{aborted, payment(id, domain.Committed)}}
	for _, text := range []string{unfencedTerms, fullTerms} {
		m.invitations = append(m.invitations,
			&domain.Invitation{ID: id, Terms: termsIn(alice.Terminal, parse(new(pb.Terms), text)), Digest: domain.Digest{1}, Remaining: time.Second})
	}
	answers := []call.Answer{aborted, &domain.Payment{ID: id, Detail: &domain.PaymentDetail{}}, &domain.Released{}, domain.Refuse(domain.Quota, "\xff"),
		&domain.Problem{Reason: domain.Unavailable, FromShard: true}, domain.Shed(topology, 0, time.Second), domain.Shed(topology, 1, time.Second)}
	for _, length := range []int{0, 120, 127, 128, 20_000} {
		answers = append(answers, domain.Refuse(domain.Busy, "%s", strings.Repeat("x", length)).After(time.Second).InDoubt())
	}
	for i, answer := range answers {
		m.responses = append(m.responses, response{tag: uint64(i) << 20, answer: answer})
	}

	var e encoder
	e.batch(m)
	got, want := new(pb.ServerBatch), &pb.ServerBatch{Welcome: m.welcome, Responses: each(m.responses, responseOut),
		Invitations: each(m.invitations, invitationOut), Outcomes: each(m.outcomes, paymentOut), Leave: true}
	if err := proto.Unmarshal(e.data, got); err != nil || !proto.Equal(got, want) {
		t.Errorf("%v\n got {%.2000v}\nwant {%.2000v}", err, got, want)
	}
}
