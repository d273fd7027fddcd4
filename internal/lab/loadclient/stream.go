package loadclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	"github.com/tollgate-clearing/tollgate/proto/frame"
	"github.com/tollgate-clearing/tollgate/proto/tcp"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A stream carries batches. It has no goroutine: senders write to the socket
// themselves, and the agenda reads it.
type stream interface {
	// send never blocks, so a frozen server cannot hold up the goroutine that serves
	// every other. It keeps no reference to the message. One may send at a time.
	send(message []byte)
	// receive returns the next message, which is good until the next call.
	receive() ([]byte, error)
	// watch has a poller call read whenever there may be something to receive. From then on, receive may fail with netpoll.ErrWouldBlock.
	watch(poller *netpoll.Driven, read func(*netpoll.Task) (finished bool)) error
	// close drops the connection without a goodbye, as a crash would. It ends a receive.
	close()
	// keepAlive sets the time between TCP keepalives.
	keepAlive(time.Duration)
	// resendWithin is as in package tcp.
	resendWithin(time.Duration)
}

// A secured connection is what both kinds of stream run over.
type secured struct {
	tls *tls.Conn
	tcp *netpoll.Conn
}

func (s secured) close()                       { s.tcp.Close() }
func (s secured) keepAlive(idle time.Duration) { s.tcp.SetKeepAliveIdle(idle) }

func (s secured) resendWithin(longest time.Duration) {
	s.tcp.Control(func(fd uintptr) { tcp.ResendWithinOnFile(fd, longest) })
}

func (s secured) watch(poller *netpoll.Driven, read func(*netpoll.Task) bool) error {
	return poller.Watch(s.tcp, netpoll.Trusted, read)
}

// dialStream uses frames if the server offers them, unless told to use gRPC.
func dialStream(ctx context.Context, state *clientcore.Stream, config *Config, ticket tls.ClientSessionCache, h *handshake) (stream, error) {
	dialer := net.Dialer{Timeout: cmp.Or(state.ConnectWithin, clientcore.DialLimit), Control: useAllPorts, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: config.KeepAlive, Interval: time.Second, Count: 3}}
	var tcp net.Conn
	var err error
	h.await(func() { tcp, err = dialer.DialContext(ctx, "tcp", state.Address) })
	if err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil { // it may have had no turn
		tcp.Close()
		return nil, err
	}
	settings := config.TLS.Clone()
	settings.ClientSessionCache = ticket
	settings.DynamicRecordSizingDisabled = true // one record, and so one write, for a batch
	settings.NextProtos = []string{frame.Protocol, "h2"}
	if config.GRPC {
		settings.NextProtos = []string{"h2"}
	}
	socket := netpoll.Wrap(tcp.(*net.TCPConn))
	secure := tls.Client(takingTurns{netpoll.NewQueue(socket), h}, settings)
	if err := secure.HandshakeContext(ctx); err != nil {
		tcp.Close()
		return nil, err
	}
	if secure.ConnectionState().NegotiatedProtocol != frame.Protocol {
		return newGRPCStream(secured{secure, socket}, settings.ServerName), nil
	}
	return &frameStream{secured: secured{secure, socket}, in: frame.Reader{From: secure, Limit: frame.MaxSize}}, nil
}

// A frameStream has no window. What it queues is bounded by the time for which a line bears silence.
type frameStream struct {
	secured
	in  frame.Reader
	out []byte
}

// send leaves it to the receiver to find that the socket has failed.
func (s *frameStream) send(message []byte) {
	s.out = frame.Append(s.out[:0], frame.Batch, message)
	_, _ = s.tls.Write(s.out) // if it fails, so does the next read
}

func (s *frameStream) receive() ([]byte, error) {
	kind, message, err := s.in.Next()
	if kind != frame.Batch {
		problem := new(pb.Problem)
		_ = proto.Unmarshal(message, problem) // if it makes no sense, the stream has still ended
		return nil, fmt.Errorf("the server ended the stream: %v", problem)
	}
	return message, err
}
