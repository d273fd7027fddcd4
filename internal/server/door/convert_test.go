package door

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func parse[M proto.Message](m M, text string) M {
	if err := prototext.Unmarshal([]byte(text), m); err != nil {
		panic(err)
	}
	return m
}

func TestCodesAndStatesMatchTheAPI(t *testing.T) {
	if len(pb.Code_name) != int(domain.StaleSerial)+1 {
		t.Errorf("the API has %d codes, and the domain %d", len(pb.Code_name), domain.StaleSerial+1)
	}
	for code := domain.Unavailable; code <= domain.StaleSerial; code++ {
		if want := "CODE_" + strings.ToUpper(strings.ReplaceAll(code.String(), "-", "_")); pb.Code(code).String() != want {
			t.Errorf("%s is %s in the API", code, pb.Code(code))
		}
		if httpStatus[grpcCode(&domain.Problem{Reason: code})] == 0 {
			t.Errorf("%s has no HTTP status", code)
		}
	}
	for state := domain.Pending; state <= domain.Aborted; state++ {
		if pb.State(state).String() != "STATE_"+strings.ToUpper(state.String()) {
			t.Errorf("%s is %s in the API", state, pb.State(state))
		}
	}
}

const (
	goodID        = `id {anchor: 1 key: "0123456789abcdef"}`
	unfencedTerms = `legs {account: 1 amount: -5 currency: "EUR" signer {member: 2 number: 1}} legs {account: 2 amount: 5 currency: "EUR"}
		voters {member: 3 number: 4} vote_timeout_ms: 70 memo: "m" vote_later: true`
	fullTerms = unfencedTerms + ` fences {resource {owner: 1 name: "a"} token: 9 holder {member: 1 number: 1}}`
)

func TestTermsComeBackUnchanged(t *testing.T) {
	in := parse(new(pb.Terms), fullTerms)
	terms := termsIn(alice.Terminal, in)
	if out := termsOut(&terms); !proto.Equal(in, out) {
		t.Errorf("got {%v}", out)
	}
}

func TestEveryRequestReachesItsCall(t *testing.T) {
	d := &Door{Config: Config{Topology: topology}}
	bodies := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for i := range bodies.Len() {
		field, in := bodies.Get(i), new(pb.Request)
		in.ProtoReflect().Mutable(field)
		body := bodyOf(in)
		if body == nil || body.ProtoReflect().Descriptor() != field.Message() {
			t.Fatalf("%s has body %T", field.Name(), body)
		}
		if k, _ := d.requestIn(alice.Terminal, body); k == nil {
			t.Errorf("%s makes no call", field.Name())
		}
	}
}

var badRequests = []struct {
	request string
	code    pb.Code
	says    string
}{
	{``, pb.Code_CODE_MALFORMED, "no body"},
	{`pay {}`, pb.Code_CODE_MALFORMED, "no payment id"},
	{`pay {id {anchor: 1 key: "short"}}`, pb.Code_CODE_MALFORMED, "a key of 5 bytes"},
	{`pay {` + goodID + `}`, pb.Code_CODE_MALFORMED, "at least 2 legs"},
	{`pay {` + goodID + ` terms {` + strings.Repeat(`legs {} `, 17) + `}}`, pb.Code_CODE_TOO_LARGE, "17 legs"},
	{`pay {` + goodID + ` terms {legs {account: 1 amount: -1 currency: "EURO"} legs {}}}`, pb.Code_CODE_MALFORMED, "currency"},
	{`vote {` + goodID + ` digest: "abc"}`, pb.Code_CODE_MALFORMED, "a digest of 3 bytes"},
	{`vote {` + goodID + ` digest: "` + strings.Repeat(`\0`, 32) + `"}`, pb.Code_CODE_WRONG_DIGEST, "zeros"},
	{`status {id {key: "0123456789abcdef"}}`, pb.Code_CODE_MALFORMED, "no anchor"},
	{`statement {account: 1 cursor: "-1"}`, pb.Code_CODE_MALFORMED, "cursor"},
	{`feed {cursor: "AQQAAAAA"}`, pb.Code_CODE_MALFORMED, "cursor"}, // it begins at shard 4
	{`feed {cursor: "AQAAAA"}`, pb.Code_CODE_MALFORMED, "cursor"},   // of a cluster of two shards
	{`acquire {ticket: 1}`, pb.Code_CODE_MALFORMED, "a resource is"},
}

func TestBadRequestsAreRefusedAndTheStreamGoesOn(t *testing.T) {
	s := newRig(t).connect(alice, false)
	for _, bad := range badRequests {
		p := s.do(parse(new(pb.Request), bad.request)).GetProblem()
		if wantRefusal(t, p, bad.code); !strings.Contains(p.GetMessage(), bad.says) {
			t.Errorf("%s: the message is %q", bad.request, p.GetMessage())
		}
	}
}

func TestBadBatchesEndTheStream(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		for _, bad := range []struct {
			batch proto.Message
			code  pb.Code
		}{
			{&pb.ClientBatch{}, pb.Code_CODE_MALFORMED},
			{wrapperspb.Bytes([]byte{0xff, 0xff}), pb.Code_CODE_MALFORMED},
			{&pb.ClientBatch{Hello: &pb.Hello{}, Requests: payRequests(maxBatch + 1)}, pb.Code_CODE_TOO_LARGE},
		} {
			s := r.open(alice)
			s.SendMsg(bad.batch)
			wantRefusal(t, problemIn(s.end()), bad.code)
		}
	})
}

// FuzzRequest checks that whatever decodes is refused with a code, or can be
// admitted, routed and answered, and leaves nothing counted.
func FuzzRequest(f *testing.F) {
	for _, bad := range badRequests {
		f.Add(must(proto.Marshal(parse(new(pb.Request), bad.request))))
	}
	for _, good := range []string{`pay {` + goodID + ` terms {` + fullTerms + `}}`, `release {resource {name: "a"} token: 1}`, `feed {cursor: "AQMAAAAA"}`} {
		f.Add(must(proto.Marshal(parse(new(pb.Request), good))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		in := new(pb.Request)
		if proto.Unmarshal(data, in) != nil {
			return
		}
		d := &Door{started: time.Now(), stopping: t.Context(), shedder: newShedder(topology.Shards())}
		d.Topology, d.Backend = topology, &fakeBackend{answer: commitAll}
		c := &caller{id: alice.Terminal, limits: domain.DefaultLimits().Terminal}
		reply := make(chan call.Answer, 1)
		k, p := d.requestIn(c.id, bodyOf(in))
		if p == nil {
			p = (&request{door: d, caller: c, call: k, reply: reply}).submit(0)
		}
		if p != nil {
			reply <- p
		}
		out := responseOut(response{answer: <-reply})
		if p := out.GetProblem(); p != nil && (p.Code == 0 || p.Message == "") {
			t.Errorf("refused with {%v}", p)
		}
		if _, err := proto.Marshal(out); err != nil {
			t.Error(err)
		}
		if c.inFlight != 0 || len(d.shedder.held) != 0 {
			t.Errorf("still counted: %d in flight, and %v", c.inFlight, d.shedder.held)
		}
	})
}
