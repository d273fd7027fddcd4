package door

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

const (
	maxMessage = 1 << 20
	// maxOpenCalls bounds one caller's plain calls. More than that belong on a stream.
	maxOpenCalls = 2048
)

func (d *Door) newGRPC() *grpc.Server {
	server := grpc.NewServer(
		grpc.Creds(greeted{insecure.NewCredentials()}),
		grpc.ForceServerCodecV2(doorCodec{encoding.GetCodecV2(protocodec.Name)}),
		grpc.UnknownServiceHandler(d.admitted(grpc.StreamDesc{Handler: unknownCall})),
		grpc.ConnectionTimeout(accept.Timeout),
		grpc.MaxRecvMsgSize(maxMessage),
		grpc.MaxConcurrentStreams(maxOpenCalls),
		grpc.MaxHeaderListSize(8<<10),
		// TLS has a read buffer already.
		grpc.ReadBufferSize(0),
		// Fixed windows spare each request a ping to measure the path.
		grpc.StaticStreamWindowSize(128<<10),
		grpc.StaticConnWindowSize(1<<20),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	)
	for _, service := range services {
		desc := grpc.ServiceDesc{ServiceName: string(service.FullName()), Metadata: service.ParentFile().Path()}
		for m := range methodsOf(service) {
			// On the wire a plain call is a stream. Taken as one, it is counted before it is read.
			handler := d.servePlain(m)
			if m.IsStreamingClient() {
				handler = d.serveStream
			}
			stream := grpc.StreamDesc{StreamName: string(m.Name()), Handler: handler,
				ClientStreams: m.IsStreamingClient(), ServerStreams: m.IsStreamingServer()}
			stream.Handler = d.admitted(stream)
			desc.Streams = append(desc.Streams, stream)
		}
		server.RegisterService(&desc, nil)
	}
	healthpb.RegisterHealthServer(libraries{server, d}, d.health)
	reflection.Register(libraries{server, d})
	return server
}

// libraries registers services that the door did not write, and that know nothing of quotas or revocation.
type libraries struct {
	*grpc.Server
	door *Door
}

func (l libraries) RegisterService(original *grpc.ServiceDesc, impl any) {
	desc := *original
	desc.Methods = nil
	desc.Streams = slices.Clone(original.Streams)
	for _, m := range original.Methods {
		desc.Streams = append(desc.Streams, asStream(m))
	}
	for i := range desc.Streams {
		stream := &desc.Streams[i]
		stream.Handler = l.door.charged(stream.Handler)
		stream.Handler = l.door.admitted(*stream)
	}
	l.Server.RegisterService(&desc, impl)
}

func asStream(m grpc.MethodDesc) grpc.StreamDesc {
	return grpc.StreamDesc{StreamName: m.MethodName, Handler: func(impl any, s grpc.ServerStream) error {
		out, err := m.Handler(impl, s.Context(), s.RecvMsg, nil)
		if err != nil {
			return err
		}
		return s.SendMsg(out)
	}}
}

func unknownCall(any, grpc.ServerStream) error {
	return status.Error(codes.Unimplemented, "there is no such call: see the proto files")
}

// admitted returns a call's handler, behind revocation and the limits on open calls. Every handler
// is registered through it. An interceptor would not do: gRPC skips a stream's for plain calls.
func (d *Door) admitted(call grpc.StreamDesc) grpc.StreamHandler {
	return func(impl any, stream grpc.ServerStream) error {
		c := connOf(stream.Context()).caller()
		if p := d.checkRevoked(c); p != nil {
			return statusOf(p)
		}
		done, p := c.open(call.ClientStreams)
		if p != nil {
			d.counts.overQuota.Add(1)
			return statusOf(p)
		}
		defer done()
		if !call.ClientStreams {
			stream = gatedStream{stream, c.receiving}
		}
		return call.Handler(impl, stream)
	}
}

// charged makes a caller pay for a handler's answers as if it had sent those bytes itself.
func (d *Door) charged(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(impl any, stream grpc.ServerStream) error { return handler(impl, chargedStream{stream, d}) }
}

type chargedStream struct {
	grpc.ServerStream
	door *Door
}

func (s chargedStream) SendMsg(m any) error {
	debt := connOf(s.Context()).caller().chargeBytes(proto.Size(m.(proto.Message)), s.door.now())
	if !sleep(s.Context(), debt) {
		return status.FromContextError(s.Context().Err()).Err()
	}
	return s.ServerStream.SendMsg(m)
}

// A gatedStream takes its turn to be read, which bounds what half-sent messages can hold.
type gatedStream struct {
	grpc.ServerStream
	turns chan struct{}
}

func (s gatedStream) RecvMsg(m any) error {
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
		return s.ServerStream.RecvMsg(m)
	case <-s.Context().Done():
		return status.FromContextError(s.Context().Err()).Err()
	}
}

func (d *Door) servePlain(m method) grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		c, in := connOf(stream.Context()).caller(), m.input.New().Interface()
		request := parcel{decode: func(data []byte) *domain.Problem {
			defer func(began time.Duration) { c.chargeDecoding(len(data), 1, began, d.now()) }(d.now())
			if proto.Unmarshal(data, in) != nil {
				return wire.Undecodable(string(m.Input().Name()))
			}
			return nil
		}}
		if err := request.receive(stream); err != nil {
			return asStatus(err)
		}
		out, p := d.plain(stream.Context(), connOf(stream.Context()), m, in)
		if p != nil {
			return statusOf(p)
		}
		return stream.SendMsg(out)
	}
}

func (d *Door) serveStream(_ any, stream grpc.ServerStream) error {
	s := d.newSession(connOf(stream.Context()), &grpcCarrier{ServerStream: stream})
	defer s.end()
	for {
		pause, err := s.step()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return asStatus(err)
		}
		sleep(stream.Context(), pause)
		s.out.awaitRoom()
	}
}

// A grpcCarrier's send waits for room in the stream's window, so any may block.
type grpcCarrier struct {
	grpc.ServerStream
	in parcel
}

func (g *grpcCarrier) receive(decode func([]byte) *domain.Problem) error {
	g.in.decode = decode
	return g.in.receive(g.ServerStream)
}

func (g *grpcCarrier) send(e *encoder) error { return g.SendMsg(e) }
func (g *grpcCarrier) mayBlock() bool        { return true }
func (g *grpcCarrier) catchUp()              {}

// greeted tells gRPC of the handshake that the door has already made.
type greeted struct {
	credentials.TransportCredentials
}

func (greeted) ServerHandshake(c net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c, c.(*conn), nil
}

func (*conn) AuthType() string { return "tls" }

func connOf(ctx context.Context) *conn {
	p, _ := peer.FromContext(ctx)
	return p.AuthInfo.(*conn)
}

// A parcel decodes itself, and brings any failure to the handler. Left to itself
// gRPC would call that an internal error, with no Problem.
type parcel struct {
	decode  func([]byte) *domain.Problem
	problem *domain.Problem
}

// doorCodec adds parcels and encoders to the protobuf codec.
type doorCodec struct{ encoding.CodecV2 }

func (c doorCodec) Unmarshal(data mem.BufferSlice, v any) error {
	p, ok := v.(*parcel)
	if !ok {
		return c.CodecV2.Unmarshal(data, v)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	p.problem = p.decode(whole.ReadOnlyData())
	return nil
}

func (c doorCodec) Marshal(v any) (mem.BufferSlice, error) {
	if e, ok := v.(*encoder); ok {
		return mem.BufferSlice{mem.Copy(e.Bytes(), mem.DefaultBufferPool())}, nil
	}
	return c.CodecV2.Marshal(v)
}

func (p *parcel) receive(stream grpc.ServerStream) error {
	if err := stream.RecvMsg(p); err != nil {
		return err
	}
	if p.problem != nil {
		return p.problem
	}
	return nil
}

func asStatus(err error) error {
	if p, ok := errors.AsType[*domain.Problem](err); ok {
		return statusOf(p)
	}
	return err
}

func statusOf(p *domain.Problem) error {
	s, err := status.New(grpcCode(p), p.Error()).WithDetails(wire.ProblemOut(p))
	if err != nil {
		panic(err) // wire.ProblemOut makes only valid messages, and the code is never OK
	}
	return s.Err()
}

func grpcCode(p *domain.Problem) codes.Code {
	switch p.Reason {
	case domain.Unavailable:
		return codes.Unavailable
	case domain.Overloaded, domain.Quota, domain.DiskFull, domain.QueueFull:
		return codes.ResourceExhausted
	case domain.Malformed, domain.Unbalanced, domain.BadAmount, domain.TooLarge, domain.WrongDigest:
		return codes.InvalidArgument
	case domain.NotPermitted, domain.Confined, domain.Suspended:
		return codes.PermissionDenied
	case domain.Revoked:
		return codes.Unauthenticated
	case domain.IDReused, domain.AccountExists:
		return codes.AlreadyExists
	case domain.NotFound, domain.UnknownAccount:
		return codes.NotFound
	case domain.Busy, domain.VersionConflict, domain.StaleSerial:
		return codes.Aborted
	}
	return codes.FailedPrecondition
}
