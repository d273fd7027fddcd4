package door

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	"github.com/tollgate-clearing/tollgate/internal/server/wire/wiretest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestCodesAndStatesMatchTheAPI(t *testing.T) {
	if len(pb.Code_name) != int(domain.DuplicateReference)+1 {
		t.Errorf("the API has %d codes, and the domain %d", len(pb.Code_name), domain.DuplicateReference+1)
	}
	for code := domain.Unavailable; code <= domain.DuplicateReference; code++ {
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

func TestBadRequestsAreRefusedAndTheStreamGoesOn(t *testing.T) {
	s := newRig(t).connect(alice, false)
	for _, bad := range wiretest.BadRequests {
		p := s.do(wiretest.Parse(new(pb.Request), bad.Request)).GetProblem()
		wantRefusal(t, p, bad.Code)
		if !strings.Contains(p.GetMessage(), bad.Says) {
			t.Errorf("%s: the message is %q", bad.Request, p.GetMessage())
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
			{&pb.ClientBatch{Hello: &pb.Hello{}, Requests: payRequests(wire.MaxBatch + 1)}, pb.Code_CODE_TOO_LARGE},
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
	for _, bad := range wiretest.BadRequests {
		f.Add(must(proto.Marshal(wiretest.Parse(new(pb.Request), bad.Request))))
	}
	for _, good := range []string{`pay {` + wiretest.GoodID + ` terms {` + wiretest.FullTerms + `}}`, `release {resource {name: "a"} token: 1}`, `feed {cursor: "AQMAAAAA"}`} {
		f.Add(must(proto.Marshal(wiretest.Parse(new(pb.Request), good))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		in := new(pb.Request)
		if proto.Unmarshal(data, in) != nil {
			return
		}
		d := bareDoor(t)
		d.Topology = topology
		d.Limits = domain.DefaultLimits()
		d.Backend = &fakeBackend{answer: commitAll}
		c := d.newCaller(alice)
		reply := make(chan call.Answer, 1)
		k, p := wire.RequestIn(d.Topology, c.id, wire.BodyOf(in))
		if p == nil {
			(&request{door: d, caller: c, call: k, reply: reply}).submit(0)
		} else {
			reply <- p
		}
		out := wire.ResponseOut(0, <-reply)
		if p := out.GetProblem(); p != nil && (p.Code == 0 || p.Message == "") {
			t.Errorf("refused with {%v}", p)
		}
		if _, err := proto.Marshal(out); err != nil {
			t.Error(err)
		}
		if held := c.newWork.Held() + c.finishing.Held(); held != 0 {
			t.Errorf("%d are still counted as in flight", held)
		}
	})
}
