package loadclient

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A script is a real gRPC server that answers each request with the batch that
// it returns. After a nil batch it is frozen, and reads no more.
type script func(*pb.Request) *pb.ServerBatch

type scripted struct {
	pb.UnimplementedClearingServer
	script    script
	welcome   *pb.Welcome
	greetings chan<- greeting // may be nil
}

// A greeting is a hello, and where it was said.
type greeting struct {
	*pb.Hello
	server uint32
	stream pb.Clearing_ConnectServer
}

func (s scripted) Connect(stream pb.Clearing_ConnectServer) error {
	for first := true; ; first = false {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if first {
			stream.Send(&pb.ServerBatch{Welcome: s.welcome})
		} else if batch.Hello == nil && len(batch.Requests) == 0 {
			stream.Send(&pb.ServerBatch{})
		}
		if batch.Hello != nil && s.greetings != nil {
			s.greetings <- greeting{batch.Hello, s.welcome.Server, stream}
		}
		for _, request := range batch.Requests {
			reply := s.script(request)
			if reply == nil {
				<-stream.Context().Done()
				return nil
			}
			stream.Send(reply)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// dial connects to the first of some scripted servers.
func dial(t *testing.T, config Config, scripts ...script) *Line {
	return dialGreeted(t, config, nil, scripts...)
}

func dialGreeted(t *testing.T, config Config, greetings chan<- greeting, scripts ...script) *Line {
	shorttest.Skip(t)
	authority := must(identity.NewAuthority("test"))
	serverTLS := must(authority.Issue(identity.Server(1))).Keeper().DoorTLS()
	config.Doors = make([]string, len(scripts))
	for i, script := range scripts {
		welcome := &pb.Welcome{Server: uint32(i + 1), Servers: config.Doors, Standbys: []uint32{uint32((i+1)%len(scripts) + 1)}}
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		server := grpc.NewServer(grpc.Creds(credentials.NewTLS(serverTLS)), grpc.MaxRecvMsgSize(64<<20))
		pb.RegisterClearingServer(server, scripted{script: script, welcome: welcome, greetings: greetings})
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		config.Doors[i] = listener.Addr().String()
	}
	config.TLS = must(authority.Issue(identity.Terminal(domain.Terminal(1, 1)))).ClientTLS()
	config.History, config.Agenda = must(recording.Create(t.TempDir(), "test")), must(NewAgenda())
	l := must(Dial(context.Background(), config))
	t.Cleanup(func() {
		l.Close()
		config.Agenda.Close()
		if err := config.History.Close(); err != nil {
			t.Error(err)
		}
	})
	return l
}

func put(version uint64, data []byte) Request {
	return Encode(&pb.Request{Body: &pb.Request_Put{Put: &pb.PutRequest{Version: version, Data: data}}})
}

func echo(r *pb.Request) *pb.ServerBatch {
	value := &pb.Value{Version: r.GetPut().GetVersion(), Data: r.GetPut().GetData()}
	return &pb.ServerBatch{Responses: []*pb.Response{{Tag: r.Tag, Body: &pb.Response_Value{Value: value}}}}
}

func refuse(code pb.Code) script {
	return func(r *pb.Request) *pb.ServerBatch {
		return &pb.ServerBatch{Responses: []*pb.Response{{Tag: r.Tag, Body: &pb.Response_Problem{Problem: &pb.Problem{Code: code}}}}}
	}
}

// The burst is far more than a window, a frame or a batch holds.
func TestEveryCallOfABurstGetsItsOwnAnswer(t *testing.T) {
	for _, pace := range []time.Duration{0, 5 * time.Millisecond} {
		const calls = 3000
		l, right := dial(t, Config{Pace: pace}, echo), make(chan bool, calls)
		for i := range uint64(calls) {
			data := bytes.Repeat([]byte{byte(i)}, int(i))
			l.Call(put(i, data), func(a Answer) {
				value := a.Decode().GetValue()
				right <- value.GetVersion() == i && bytes.Equal(value.GetData(), data)
			})
		}
		for range calls {
			if !<-right {
				t.Fatalf("pace %v: a call got another's answer, or none", pace)
			}
		}
	}
}

func TestALineLeavesAServerThatIsNoUse(t *testing.T) {
	for name, bad := range map[string]script{
		"frozen":   func(*pb.Request) *pb.ServerBatch { return nil },
		"cut off":  refuse(pb.Code_CODE_UNAVAILABLE),
		"draining": func(r *pb.Request) *pb.ServerBatch { b := refuse(pb.Code_CODE_OVERLOADED)(r); b.Leave = true; return b },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := dial(t, Config{}, bad, echo)
			if got := l.Do(put(7, nil)); got.GetValue().GetVersion() != 7 || l.Door() != 1 {
				t.Errorf("got %v at door %d, want version 7 at door 1", got, l.Door())
			}
		})
	}
}

func TestAnIdleLineListensAtItsStandby(t *testing.T) {
	for name, told := range map[string]bool{"told to take over": true, "told to leave": false} {
		t.Run(name, func(t *testing.T) {
			greetings := make(chan greeting, 3)
			l := dialGreeted(t, Config{Standby: true, Invited: func(Invitation) {}}, greetings, echo, echo)
			l.AwaitStandby(t.Context())
			at := map[uint32]greeting{} // each server reports by itself
			for range 3 {
				g := <-greetings
				at[uint32(g.server)] = g
			}
			main, standby := at[1], at[2]
			if main.StandbyAt != 2 {
				t.Fatalf("the main stream last said %v", main.Hello)
			}
			if standby.StandbyFor != 1 || standby.Listen {
				t.Fatalf("the standby said %v", standby.Hello)
			}
			if told {
				standby.stream.Send(&pb.ServerBatch{TakeOver: true})
			} else {
				main.stream.Send(&pb.ServerBatch{Leave: true})
			}
			for range map[bool]int{true: 2, false: 1}[told] {
				next := <-greetings
				if next.Listen != (next.stream == standby.stream) || !next.Listen && next.StandbyFor != 2 {
					t.Fatalf("it said %v at server %d", next.Hello, next.server)
				}
			}
			if !told {
				<-main.stream.Context().Done()
			}
			if got := l.Do(put(7, nil)); got.GetValue().GetVersion() != 7 || l.Door() != 1 {
				t.Errorf("got %v at door %d, want version 7 at door 1", got, l.Door())
			}
		})
	}
}

func TestALastingProblemIsAnAnswer(t *testing.T) {
	l := dial(t, Config{}, refuse(pb.Code_CODE_STALE_TOKEN))
	if got := l.Do(put(1, nil)); got.GetProblem().GetCode() != pb.Code_CODE_STALE_TOKEN {
		t.Errorf("got %v", got)
	}
}

func TestCloseEndsEveryCall(t *testing.T) {
	l, answers := dial(t, Config{}, func(*pb.Request) *pb.ServerBatch { return nil }), make(chan Answer, 1)
	l.Call(put(1, nil), func(a Answer) { answers <- a })
	l.Close()
	if a, late := <-answers, l.Do(put(2, nil)); a != nil || late != nil {
		t.Errorf("got %v and %v from a closed line", a, late)
	}
}

func TestAnInvitationIsReadAndAnsweredInPlace(t *testing.T) {
	key := [16]byte{1, 2, 15: 3}
	id := &pb.PaymentId{Proposer: &pb.Terminal{Member: 4, Number: 5}, Anchor: 6, Key: key[:]}
	invitations, votes := make(chan Invitation, 1), make(chan *pb.VoteRequest, 1)
	l := dial(t, Config{Invited: func(i Invitation) { invitations <- bytes.Clone(i) }}, func(r *pb.Request) *pb.ServerBatch {
		if r.GetVote() == nil {
			b := echo(r)
			b.Invitations = []*pb.Invitation{{Id: id, Terms: &pb.Terms{Memo: "x"}, Digest: []byte("digest"), RemainingMs: 900}}
			return b
		}
		votes <- r.GetVote()
		payment := &pb.Payment{Id: id, State: pb.State_STATE_ABORTED, Reason: pb.Code_CODE_DECLINED}
		return &pb.ServerBatch{Responses: []*pb.Response{{Tag: r.Tag, Body: &pb.Response_Payment{Payment: payment}}}}
	})
	l.Do(put(1, nil))
	invitation, states := <-invitations, make(chan pb.State)
	if invitation.Key() != key || invitation.RemainingMS() != 900 {
		t.Errorf("read key %x with %d ms left", invitation.Key(), invitation.RemainingMS())
	}
	for _, yes := range []bool{true, false} {
		l.Call(invitation.Vote(yes), func(a Answer) { states <- a.State() })
		want := &pb.VoteRequest{Id: id, Digest: []byte("digest"), Yes: yes, Wait: true}
		if got, state := <-votes, <-states; !proto.Equal(got, want) || state != pb.State_STATE_ABORTED {
			t.Errorf("sent %v and heard %v, want %v and aborted", got, state, want)
		}
	}
}

func TestAProposalIsEncodedAsTheGeneratedCodeDoes(t *testing.T) {
	proposer, signer, voter := &pb.Terminal{Member: 1, Number: 2}, &pb.Terminal{Member: 300, Number: 4}, &pb.Terminal{Member: 5, Number: 60_000}
	proposal := Proposal{
		Proposer: recording.TerminalOf(proposer), Anchor: 1 << 40, Time: 1 << 41, Key: [16]byte{1, 15: 2}, Currency: "EUR", VoteTimeoutMS: 10_000,
		Legs:   []Leg{{1 << 40, -700, recording.TerminalOf(signer)}, {8, 700, 0}},
		Voters: []recording.Terminal{recording.TerminalOf(voter)},
	}
	want := Encode(&pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{
		Id: &pb.PaymentId{Proposer: proposer, Anchor: 1 << 40, Time: 1 << 41, Key: proposal.Key[:]}, Wait: true,
		Terms: &pb.Terms{
			Legs:   []*pb.Leg{{Account: 1 << 40, Amount: -700, Currency: "EUR", Signer: signer}, {Account: 8, Amount: 700, Currency: "EUR"}},
			Voters: []*pb.Terminal{voter}, VoteTimeoutMs: 10_000,
		},
	}}})
	if got := proposal.Request(); !bytes.Equal(got.bytes, want.bytes) || got.kind != want.kind {
		t.Errorf("got %v, want %v", got.Decode(), want.Decode())
	}
}

func respond(r *pb.Request, response *pb.Response) *pb.ServerBatch {
	response.Tag = r.Tag
	return &pb.ServerBatch{Responses: []*pb.Response{response}}
}

func TestAPendingPaymentIsAskedAboutUnlessMoreIsComing(t *testing.T) {
	id, asked := &pb.PaymentId{Anchor: 6, Key: []byte("key")}, make(chan *pb.StatusRequest, 10)
	payment := func(state pb.State, more bool) *pb.Response {
		return &pb.Response{More: more, Body: &pb.Response_Payment{Payment: &pb.Payment{Id: id, State: state}}}
	}
	l := dial(t, Config{}, func(r *pb.Request) *pb.ServerBatch {
		if r.GetStatus() == nil {
			return respond(r, payment(pb.State_STATE_PENDING, false))
		}
		asked <- r.GetStatus()
		batch := respond(r, payment(pb.State_STATE_PENDING, true))
		batch.Responses = append(batch.Responses, respond(r, payment(pb.State_STATE_COMMITTED, false)).Responses...)
		return batch
	})
	states := make(chan pb.State)
	l.Decide(0, Encode(&pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id, Wait: true}}}), func(a Answer) { states <- a.State() })
	state, status := <-states, <-asked
	if state != pb.State_STATE_COMMITTED || !proto.Equal(status, &pb.StatusRequest{Id: id, Wait: true}) || len(asked) > 0 {
		t.Errorf("heard %v, after asking %v and %d times more", state, status, len(asked))
	}
}

func TestASerialGoesWhereTheProtoFilesSay(t *testing.T) {
	acquire, release := &pb.AcquireRequest{Ticket: 3}, &pb.ReleaseRequest{Ticket: 3}
	for _, request := range []*pb.Request{{Body: &pb.Request_Acquire{Acquire: acquire}}, {Body: &pb.Request_Release{Release: release}}} {
		acquire.Serial, release.Serial = 0, 0
		numbered, got := withSerial(Encode(request).bytes, 9), new(pb.Request)
		acquire.Serial, release.Serial = 9, 9
		if proto.Unmarshal(numbered, got) != nil || !proto.Equal(got, request) {
			t.Errorf("got %v, want %v", got, request)
		}
	}
}

// The server sets a window of one, leaves version 1 unanswered, and refuses version 2 for an hour, once.
func TestOnlyAnImpoliteLineIgnoresTheWindowAndHints(t *testing.T) {
	for _, impolite := range []bool{false, true} {
		var seen atomic.Int32
		l := dial(t, Config{Impolite: impolite}, func(r *pb.Request) *pb.ServerBatch {
			switch version := r.GetPut().Version; {
			case version == 1:
				return &pb.ServerBatch{}
			case version == 2 && seen.Add(1) == 1:
				return respond(r, &pb.Response{Body: &pb.Response_Problem{Problem: &pb.Problem{Code: pb.Code_CODE_OVERLOADED, RetryAfterMs: 3_600_000}}})
			}
			batch := echo(r)
			batch.Window = 1
			return batch
		})
		l.Do(put(0, nil))
		l.Call(put(1, nil), func(Answer) {})
		patience, answered := 50*time.Millisecond, make(chan bool)
		if impolite {
			patience = time.Minute
		}
		l.CallWithin(patience, put(2, nil), func(a Answer) { answered <- a != nil })
		if got := <-answered; got != impolite || !impolite && seen.Load() > 0 {
			t.Errorf("impolite is %v: answered is %v, after %d attempts", impolite, got, seen.Load())
		}
	}
}
