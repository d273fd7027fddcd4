package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A fake is three servers, "s1" to "s3", that speak real gRPC and TLS in memory
// and on a fake clock. The test reads each request and says what the answer is.
type fake struct {
	*testing.T
	config   client.Config
	requests chan request

	mu       sync.Mutex
	down     map[string]bool   // refuses connections
	frozen   map[uint32]bool   // accepts them, and says nothing
	leaving  uint32            // the server, if any, whose welcome says leave
	refusal  error             // ends every new stream
	standbys bool              // are offered
	pong     *pb.ServerBatch   // answers pings, if set
	streams  []*stream         // oldest first
	batches  []*pb.ClientBatch // all but hellos
}

type stream struct {
	server uint32
	hellos []*pb.Hello // guarded by the fake's lock
	end    chan error
	mu     sync.Mutex
	grpc   pb.Clearing_ConnectServer
}

type request struct {
	*pb.Request
	*stream
}

type fakeServer struct {
	pb.UnimplementedClearingServer
	*fake
	id uint32
}

var addresses = []string{"s1", "s2", "s3"}

func withFake(t *testing.T, test func(*fake)) {
	bubbletest.Run(t, func(t *testing.T) {
		f := &fake{T: t, requests: make(chan request, 10_000), down: map[string]bool{}, frozen: map[uint32]bool{}}
		authority := must(identity.NewAuthority("test"))
		listeners := map[string]*bufconn.Listener{}
		for i, address := range addresses {
			keeper := must(authority.Issue(identity.Server(domain.MachineID(i + 1)))).Keeper()
			server := grpc.NewServer(grpc.Creds(credentials.NewTLS(keeper.DoorTLS())), grpc.MaxRecvMsgSize(1<<20))
			pb.RegisterClearingServer(server, fakeServer{fake: f, id: uint32(i + 1)})
			listeners[address] = bufconn.Listen(1 << 20)
			go server.Serve(listeners[address])
			t.Cleanup(server.Stop)
		}
		f.config = client.Config{
			Servers: addresses[:1],
			TLS:     must(authority.Issue(identity.Terminal(domain.Terminal(12, 3)))).ClientTLS(),
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				f.mu.Lock()
				down := f.down[address]
				f.mu.Unlock()
				if down {
					return nil, errors.New("connection refused")
				}
				return listeners[address].DialContext(ctx)
			},
		}
		test(f)
	})
}

func (s fakeServer) Connect(grpc pb.Clearing_ConnectServer) error {
	st := &stream{server: s.id, grpc: grpc, end: make(chan error, 2)}
	s.mu.Lock()
	s.streams = append(s.streams, st)
	refusal := s.refusal
	s.mu.Unlock()
	if refusal != nil {
		return refusal
	}
	go func() { st.end <- s.read(st) }()
	return <-st.end
}

func (s fakeServer) read(st *stream) error {
	for {
		batch, err := st.grpc.Recv()
		if err != nil {
			return err
		}
		s.mu.Lock()
		if batch.Hello == nil {
			s.batches = append(s.batches, batch)
		} else {
			st.hellos = append(st.hellos, batch.Hello)
		}
		frozen, first := s.frozen[s.id], batch.Hello != nil && len(st.hellos) == 1
		welcome := &pb.Welcome{You: &pb.Terminal{Member: 12, Number: 3}, Server: s.id, Servers: addresses}
		leave := s.leaving == s.id
		pong := cmp.Or(s.pong, &pb.ServerBatch{})
		if s.standbys {
			welcome.Standbys = []uint32{s.id%3 + 1, (s.id+1)%3 + 1}
		}
		s.mu.Unlock()
		switch {
		case frozen:
		case first:
			st.send(&pb.ServerBatch{Welcome: welcome, Leave: leave})
		case batch.Hello == nil && len(batch.Requests) == 0:
			st.send(pong)
		default:
			for _, r := range batch.Requests {
				s.requests <- request{r, st}
			}
		}
	}
}

func (st *stream) send(batch *pb.ServerBatch) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.grpc.Send(batch)
}

func (st *stream) crash() { st.end <- errors.New("crashed") }

func (f *fake) dial() *client.Client {
	f.Helper()
	c, err := client.Dial(f.Context(), f.config)
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() {
		c.Close()
		time.Sleep(time.Minute) // lets every goroutine end, or the test fails
	})
	return c
}

// with changes or reads the fake once everything else has come to rest.
func (f *fake) with(do func()) {
	synctest.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fake) newest() (st *stream) {
	f.with(func() { st = f.streams[len(f.streams)-1] })
	return st
}

// next returns the next request, which must be of the given kind, such as "pay".
func (f *fake) next(kind string) request {
	f.Helper()
	select {
	case r := <-f.requests:
		m := r.ProtoReflect()
		if got := m.WhichOneof(m.Descriptor().Oneofs().Get(0)).Name(); string(got) != kind {
			f.Fatalf("got %v, want a %s", r.Request, kind)
		}
		return r
	case <-time.After(time.Minute):
		f.Fatalf("no %s came", kind)
		return request{}
	}
}

func (f *fake) quietFor(d time.Duration) {
	f.Helper()
	select {
	case r := <-f.requests:
		f.Fatalf("got %v, want nothing", r.Request)
	case <-time.After(d):
	}
}

func (f *fake) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), d)
	f.Cleanup(cancel)
	return ctx
}

// is checks that err matches all of want, and has no other fate.
func (f *fake) is(err error, want ...error) {
	f.Helper()
	for _, w := range want {
		if !errors.Is(err, w) {
			f.Fatalf("got %v, want %v", err, w)
		}
	}
	if errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrUnknown) {
		f.Fatalf("%v is both refused and unknown", err)
	}
}

func (f *fake) equal(got, want any) {
	f.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		f.Fatalf("got %v, want %v", got, want)
	}
}

func (r request) reply(response *pb.Response) {
	response.Tag = r.Tag
	r.send(&pb.ServerBatch{Responses: []*pb.Response{response}})
}

func (r request) problem(p *pb.Problem) {
	r.reply(&pb.Response{Body: &pb.Response_Problem{Problem: p}})
}

func (r request) refuse(code client.Code) {
	r.problem(&pb.Problem{Fate: pb.Fate_FATE_REFUSED, Code: pb.Code(code)})
}

func (r request) state(state client.State) {
	r.reply(&pb.Response{Body: &pb.Response_Payment{Payment: &pb.Payment{Id: id.Proto(), State: pb.State(state)}}})
}

// start makes a call in the background, and returns a function that waits for its result.
func start[T any](call func() (T, error)) func() (T, error) {
	var (
		result T
		err    error
		done   = make(chan struct{})
	)
	go func() {
		result, err = call()
		close(done)
	}()
	return func() (T, error) {
		<-done
		return result, err
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	id    = client.PaymentID{Proposer: client.Terminal{Member: 12, Number: 3}, Anchor: 7, Key: client.Key{1}}
	terms = client.Transfer(7, 8, 250, "EUR")
)

func pay(ctx context.Context, c *client.Client) func() (client.Payment, error) {
	return start(func() (client.Payment, error) { return c.Pay(ctx, id, terms) })
}
