package drill

import (
	"context"
	"errors"
	"net"
	"path"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A trap stands between one client and one server, and catches the first attempt of one call.
// Once the client has gone, the trap stays connected to the server, and so hears what
// became of the attempt. Without it, nothing could tell a harmless attempt from a lost one.
type trap struct {
	// call is a field of Request, such as "set_delegates", or a method of Operator, such as "Drain".
	call    string
	address string
	// config is the client's. It names the trap first, and then every server but the one behind it.
	config client.Config

	ctx    context.Context
	front  *grpc.Server
	server *grpc.ClientConn

	sprung atomic.Bool
	caught chan struct{} // closed once send is set
	send   func() fate
	fate   chan fate
}

// A fate is what the server's answer says of a caught attempt.
type fate int

const (
	lost fate = iota // or shed, and so never judged
	refused
	accepted // which a harmless repeat is too
)

func (r *run) setTrap(call string, caller identity.Identity, server domain.MachineID) *trap {
	asCaller, err := r.cluster.Authority.Issue(caller)
	r.must(err)
	asServer, err := r.cluster.Authority.Issue(identity.Server(server))
	r.must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)

	t := &trap{call: call, address: listener.Addr().String(), ctx: r.ctx, caught: make(chan struct{}), fate: make(chan fate, 1)}
	t.config = client.Config{First: t.address, OnlyThese: true, TLS: asCaller.ClientTLS()}
	for _, other := range r.cluster.Servers() {
		if other != server {
			t.config.Servers = append(t.config.Servers, r.cluster.Config.Server(other).Door)
		}
	}
	t.server, err = grpc.NewClient("passthrough:///"+r.cluster.Config.Server(server).Door,
		grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(asCaller.ClientTLS())))
	r.must(err)
	t.front = grpc.NewServer(grpc.Creds(credentials.NewTLS(asServer.Keeper().DoorTLS())), grpc.UnknownServiceHandler(t.pass))
	go func() { _ = t.front.Serve(listener) }() // returns only when we close its listener
	context.AfterFunc(r.ctx, func() {
		t.front.Stop()
		t.server.Close()
	})
	return t
}

// spring reports whether this is the attempt to catch, and if so keeps the way to send it.
func (t *trap) spring(call string, send func() fate) bool {
	if call != t.call || !t.sprung.CompareAndSwap(false, true) {
		return false
	}
	t.send = send
	close(t.caught)
	return true
}

// hangUp ends the client's connection, and takes no other.
func (t *trap) hangUp() { t.front.Stop() }

// letGo sends the caught attempt on to the server.
func (t *trap) letGo() { go func() { t.fate <- t.send() }() }

func (t *trap) pass(_ any, caller grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(caller)
	if method == pb.Clearing_Connect_FullMethodName {
		return t.passStream(caller)
	}
	in, out := new(emptypb.Empty), new(emptypb.Empty) // they keep fields that they do not know
	if err := caller.RecvMsg(in); err != nil {
		return err
	}
	send := func() fate {
		switch status.Code(t.server.Invoke(t.ctx, method, in, out)) {
		case codes.OK:
			return accepted
		case codes.Unavailable, codes.ResourceExhausted:
			return lost
		}
		return refused
	}
	if t.spring(path.Base(method), send) {
		<-caller.Context().Done()
		return caller.Context().Err()
	}
	if err := t.server.Invoke(caller.Context(), method, in, out); err != nil {
		return err
	}
	return caller.SendMsg(out)
}

func (t *trap) passStream(caller grpc.ServerStream) error {
	server, err := pb.NewClearingClient(t.server).Connect(t.ctx)
	if err != nil {
		return err
	}
	var caughtTag atomic.Uint64
	answer := make(chan *pb.Response, 1)
	go func() {
		defer close(answer)
		for {
			batch, err := server.Recv()
			if err != nil {
				return
			}
			for _, response := range batch.Responses {
				if tag := caughtTag.Load(); tag != 0 && response.Tag == tag {
					answer <- response
					return
				}
			}
			if !t.sprung.Load() {
				_ = caller.SendMsg(batch) // if the client has gone, RecvMsg says so
			}
		}
	}()

	for {
		batch := new(pb.ClientBatch)
		if err := caller.RecvMsg(batch); err != nil {
			return err
		}
		for _, request := range batch.Requests {
			send := func() fate {
				caughtTag.Store(request.Tag)
				_ = server.Send(batch) // if this fails, so does Recv
				return fateOf(<-answer)
			}
			if t.spring(callOf(request), send) {
				<-caller.Context().Done()
				return caller.Context().Err()
			}
		}
		if err := server.Send(batch); err != nil {
			return err
		}
	}
}

func callOf(request *pb.Request) string {
	m := request.ProtoReflect()
	return string(m.WhichOneof(m.Descriptor().Oneofs().ByName("body")).Name())
}

func fateOf(response *pb.Response) fate {
	code := client.Code(response.GetProblem().GetCode())
	switch {
	case response == nil, code == client.Unavailable, code == client.Overloaded:
		return lost
	case response.GetProblem() != nil:
		return refused
	}
	return accepted
}

// awaitCatch waits until the trap holds its attempt.
func (r *run) awaitCatch(t *trap) {
	select {
	case <-t.caught:
	case <-time.After(patience):
		r.must(errors.New("no client sent " + t.call + " through its trap"))
	case <-r.ctx.Done():
	}
	r.must(nil)
}

// awaitFate waits for the answer to an attempt that has been let go.
func (r *run) awaitFate(t *trap) (f fate) {
	select {
	case f = <-t.fate:
	case <-time.After(patience):
		r.violate("a late %s was never answered", t.call)
	case <-r.ctx.Done():
	}
	r.must(nil)
	return f
}
