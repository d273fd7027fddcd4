package peer

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/tollgate-clearing/tollgate/internal/codec"
	"github.com/tollgate-clearing/tollgate/internal/domain"
)

const (
	// window is large so that flow control seldom speaks, and fixed so that no pings measure the path.
	window   = 16 << 20
	maxBatch = maxBacklog + maxPacket
)

// The service's name holds the version, so servers that differ refuse each other.
var (
	service  = fmt.Sprintf("tollgate.peer.v%d.Peer", Version)
	exchange = grpc.StreamDesc{StreamName: "Exchange", ClientStreams: true, ServerStreams: true}
)

// A GRPC is a Wire of gRPC streams. Two servers share one stream, opened by the
// lower id. Each message is a batch: the packets of a flush, each after its length.
type GRPC struct {
	// The Transport lends its settings and counters, and carries packets to this server itself.
	*Transport
	streams []atomic.Pointer[stream] // by server - 1
}

// NewGRPC returns a wire that is used and run in place of t.
func NewGRPC(t *Transport) *GRPC {
	return &GRPC{Transport: t, streams: make([]atomic.Pointer[stream], t.Servers)}
}

// Write implements Wire.
func (g *GRPC) Write(to domain.ServerID, head, body []byte) {
	if to == g.Self {
		g.Transport.Write(to, head, body)
	} else if s := g.streams[to-1].Load(); s != nil {
		s.add(head, body)
		g.BytesSent.Add(int64(len(head) + len(body)))
	}
}

// Flush implements Wire.
func (g *GRPC) Flush(to domain.ServerID) {
	if to == g.Self {
		g.Transport.Flush(to)
	} else if s := g.streams[to-1].Load(); s != nil {
		select {
		case s.flushed <- struct{}{}:
		default:
		}
		g.PacketsSent.Add(1)
	}
}

// Run keeps streams to all servers and passes their packets to receive, until ctx ends.
func (g *GRPC) Run(ctx context.Context, listener net.Listener, receive func(domain.ServerID, []byte) error) {
	g.receive = receive
	g.running.Store(true)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(g.AcceptTLS)), grpc.ConnectionTimeout(deadAfter),
		grpc.ForceServerCodecV2(rawCodec{}), grpc.MaxRecvMsgSize(maxBatch),
		grpc.ReadBufferSize(0), // TLS has one already
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: deadAfter, Timeout: deadAfter}))
	served := exchange
	served.Handler = g.accept
	server.RegisterService(&grpc.ServiceDesc{ServiceName: service, Streams: []grpc.StreamDesc{served}}, nil)

	var running sync.WaitGroup
	defer running.Wait()
	defer server.Stop()
	running.Go(func() { g.report(ctx, "any server", server.Serve(listener)) })
	for id := g.Self + 1; int(id) <= g.Servers; id++ {
		running.Go(func() {
			for last := ""; ctx.Err() == nil; sleep(ctx, redialIn) {
				if err := g.dial(ctx, id); err.Error() != last {
					last = err.Error()
					g.report(ctx, fmt.Sprint("server ", id), err)
				}
			}
		})
	}
	<-ctx.Done()
}

func (g *GRPC) accept(_ any, call grpc.ServerStream) error {
	caller, _ := grpcpeer.FromContext(call.Context())
	id, err := g.Identify(caller.AuthInfo.(credentials.TLSInfo).State)
	if err != nil {
		return err
	} else if id == 0 || int(id) > g.Servers || id == g.Self {
		return fmt.Errorf("server %d is not a peer in this cluster file: give every server the same list", id)
	}
	return g.carry(id, call)
}

// dial makes a new channel each time, since the address may have changed.
func (g *GRPC) dial(ctx context.Context, id domain.ServerID) error {
	channel, err := grpc.NewClient("passthrough:///"+g.Address(id),
		grpc.WithTransportCredentials(credentials.NewTLS(g.DialTLS(id))), grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: deadAfter}),
		grpc.WithReadBufferSize(0), grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
	if err != nil {
		return err
	}
	defer channel.Close()
	call, err := channel.NewStream(ctx, &exchange, "/"+service+"/"+exchange.StreamName,
		grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(maxBatch))
	if err != nil {
		return err
	}
	return g.carry(id, call)
}

// An end is either end of a gRPC stream.
type end interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// carry returns when a call fails or falls silent. Its caller must then end the call.
func (g *GRPC) carry(id domain.ServerID, e end) (err error) {
	s, done := &stream{flushed: make(chan struct{}, 1)}, make(chan struct{})
	defer close(done)
	g.streams[id-1].Store(s)
	defer g.streams[id-1].CompareAndSwap(s, nil)

	var heard atomic.Bool
	failed := make(chan error, 1)
	go s.keepSending(e, done)
	go func() { failed <- g.keepReceiving(id, e, &heard) }()
	for quiet, ticks := 0, time.Tick(deadAfter/3); err == nil; {
		select {
		case err = <-failed:
		case <-ticks:
			if quiet++; heard.Swap(false) {
				quiet = 0
			} else if quiet == 3 {
				err = os.ErrDeadlineExceeded
			}
		}
	}
	return err
}

func (g *GRPC) keepReceiving(from domain.ServerID, e end, heard *atomic.Bool) error {
	for batch := new([]byte); ; {
		if err := e.RecvMsg(batch); err != nil {
			return err
		}
		heard.Store(true)
		for rest := *batch; len(rest) > 0; {
			if len(rest) < 4 || int(binary.BigEndian.Uint32(rest)) > len(rest)-4 {
				return fmt.Errorf("a batch from server %d: %w", from, codec.ErrMalformed)
			}
			n := 4 + int(binary.BigEndian.Uint32(rest))
			if err := g.receive(from, rest[4:n:n]); err != nil {
				return err
			}
			rest = rest[n:]
		}
	}
}

// A stream holds packets for a goroutine that sends them, because gRPC's send may block.
type stream struct {
	flushed chan struct{}

	mu    sync.Mutex
	batch *[]byte // nil if empty; packets beyond maxBacklog are dropped
}

func (s *stream) add(head, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch == nil {
		s.batch = batches.Get(0)
	}
	if b := *s.batch; len(b) < maxBacklog {
		b = binary.BigEndian.AppendUint32(b, uint32(len(head)+len(body)))
		*s.batch = append(append(b, head...), body...)
	}
}

// keepSending leaves errors to the receiver, which gRPC tells the reason.
func (s *stream) keepSending(e end, done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-s.flushed:
		}
		s.mu.Lock()
		batch := s.batch
		s.batch = nil
		s.mu.Unlock()
		if batch != nil && e.SendMsg(batch) != nil {
			return
		}
	}
}

// rawCodec passes a *[]byte through.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

// Marshal copies nothing. gRPC returns the batch to the pool once it is written.
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.NewBuffer(v.(*[]byte), batches)}, nil
}

// Unmarshal copies out of gRPC's pool, since messages keep pointing into their packet.
func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

// A batchPool is a mem.BufferPool for buffers that grow as they are filled.
type batchPool struct{ pool sync.Pool }

var batches = new(batchPool)

func (p *batchPool) Get(length int) *[]byte {
	b, _ := p.pool.Get().(*[]byte)
	if b == nil || cap(*b) < length {
		b = new(make([]byte, max(length, 4<<10))) // gRPC does not return small ones
	}
	*b = (*b)[:length]
	return b
}

func (p *batchPool) Put(b *[]byte) {
	if cap(*b) <= maxKept {
		p.pool.Put(b)
	}
}
