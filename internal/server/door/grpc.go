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
	"google.golang.org/grpc/experimental"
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
	// maxLibraryMessage bounds a request to health or reflection, which may keep it.
	maxLibraryMessage = 1 << 10
)

func (d *Door) newGRPC() *grpc.Server {
	server := grpc.NewServer(
		grpc.Creds(greeted{insecure.NewCredentials()}),
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.UnknownServiceHandler(d.admitted(grpc.StreamDesc{Handler: unknownCall})),
		grpc.InTapHandle(d.beginStream),
		// The pool's buffers are up to 32 times what is put in them, which the holdings would miss.
		experimental.BufferPool(mem.NopBufferPool{}),
		grpc.ConnectionTimeout(accept.Timeout),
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
	return statusWith(codes.Unimplemented, domain.Refuse(domain.NotFound, "there is no such call: see the proto files"))
}

// admitted returns a call's handler, behind revocation and the limits on open calls. Every handler
// is registered through it. An interceptor would not do: gRPC skips a stream's for plain calls.
func (d *Door) admitted(call grpc.StreamDesc) grpc.StreamHandler {
	return func(impl any, stream grpc.ServerStream) error {
		v := &visit{conn: connOf(stream.Context())}
		vacate, p := d.admit(v.conn, call.ClientStreams)
		if p != nil {
			d.settle(v, true)
			return statusOf(p)
		}
		source := grpc.ServerTransportStreamFromContext(stream.Context()).(transportStream)
		counted := &countedStream{ServerStream: stream, source: source, ctx: context.WithValue(stream.Context(), visitKey{}, v),
			held: streamOf(stream.Context()), plain: !call.ClientStreams}
		defer counted.held.serve(vacate)()
		err := call.Handler(impl, counted)
		d.settle(v, err != nil && !call.ClientStreams && !call.ServerStreams)
		return err
	}
}

type transportStream interface {
	messageSource
	RecvCompress() string
}

// A countedStream tells the holdings of its messages. It receives only parcels.
type countedStream struct {
	grpc.ServerStream
	source transportStream
	ctx    context.Context
	held   *http2Stream
	plain  bool // it has one request, which is held to the end
}

func (s *countedStream) Context() context.Context { return s.ctx }

func (s *countedStream) RecvMsg(m any) error {
	var message raw
	v, p := visitOf(s.ctx), m.(*parcel)
	v.queued = 0
	if err := s.receive(v, &message); err != nil {
		return err
	}
	if s.plain {
		p.problem = v.decodePlain(message, p.decode)
	} else {
		p.problem = v.decodeInTurn(message, p.decode)
		s.held.release(len(message))
	}
	return nil
}

// receive has a plain call take its turn to be read, so that a caller's long messages do not all arrive at once.
func (s *countedStream) receive(v *visit, message *raw) (err error) {
	if name := s.source.RecvCompress(); name != "" && name != encoding.Identity { // gRPC would compress the answers too
		return compressed()
	}
	if turns := s.held.conn.caller().receiving; s.plain {
		asked := time.Now()
		select {
		case turns <- struct{}{}:
			v.queued = time.Since(asked)
			defer func() { <-turns }()
		case <-s.ctx.Done():
			return status.FromContextError(s.ctx.Err()).Err()
		}
	}
	s.held.beginReceiving(s.plain)
	defer s.held.endReceiving()
	if s.plain {
		*message, err = readOnlyMessage(s.source)
	} else {
		*message, err = readMessage(s.source)
	}
	return err
}

// SendMsg gives gRPC one message at a time, since thousands of short ones would take far more than their bytes.
func (s *countedStream) SendMsg(m any) (err error) {
	message, ok := m.(raw)
	if !ok {
		message, err = proto.Marshal(m.(proto.Message))
	}
	if err != nil {
		return status.Errorf(codes.Internal, "encoding the answer: %v", err)
	}
	if err := s.held.catchUp(s.ctx); err != nil {
		return err
	}
	s.held.queue(len(message))
	return s.ServerStream.SendMsg(message)
}

// charged makes a caller pay for a handler's answers as if it had sent those bytes itself.
func (d *Door) charged(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(impl any, stream grpc.ServerStream) error { return handler(impl, chargedStream{stream, d}) }
}

type chargedStream struct {
	grpc.ServerStream
	door *Door
}

func (s chargedStream) RecvMsg(m any) error {
	s.door.spend(connOf(s.Context()).caller(), libraryCost, s.door.now())
	request := parcel{decode: func(data []byte) *domain.Problem {
		if len(data) > maxLibraryMessage {
			return domain.Refuse(domain.TooLarge, "a request of %d bytes: send at most %d", len(data), maxLibraryMessage)
		}
		if proto.Unmarshal(data, m.(proto.Message)) != nil {
			return wire.Undecodable("request")
		}
		// gRPC's health server would keep each name that is watched for ever.
		if probe, ok := m.(*healthpb.HealthCheckRequest); ok && probe.Service != "" {
			return domain.Refuse(domain.NotFound, "only the whole server has a health: leave the service's name empty")
		}
		return nil
	}}
	return asStatus(request.receive(s.ServerStream))
}

func (s chargedStream) SendMsg(m any) error {
	c, size := connOf(s.Context()), proto.Size(m.(proto.Message))
	c.hold(size)
	defer c.hold(-size)
	if !sleep(s.Context(), s.door.spendBytes(c.caller(), size, s.door.now())) {
		return status.FromContextError(s.Context().Err()).Err()
	}
	return s.ServerStream.SendMsg(m)
}

func (d *Door) servePlain(m method) grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		c, in := connOf(stream.Context()).caller(), m.input.New().Interface()
		request := parcel{decode: d.decoderInto(c, in)}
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

// decoderInto is for a plain call's message.
func (d *Door) decoderInto(c *caller, in proto.Message) func([]byte) *domain.Problem {
	return func(data []byte) *domain.Problem {
		defer d.spendDecoding(c, len(data), 1, d.now())
		if proto.Unmarshal(data, in) != nil {
			return wire.Undecodable(string(in.ProtoReflect().Descriptor().Name()))
		}
		return nil
	}
}

func (d *Door) serveStream(_ any, stream grpc.ServerStream) error {
	carrier := &grpcCarrier{ServerStream: stream}
	s := d.newSession(connOf(stream.Context()), carrier)
	carrier.session = s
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

// A grpcCarrier's batches wait for room in the stream's window, so any may block.
type grpcCarrier struct {
	grpc.ServerStream
	session *session
	in      parcel
}

func (g *grpcCarrier) receive(decode func([]byte) *domain.Problem) error {
	g.in.decode = decode
	err := g.in.receive(g.ServerStream)
	g.session.unread = visitOf(g.Context()).waited()
	g.session.rested = g.session.unread
	return err
}

func (g *grpcCarrier) send(e *encoder) error { return g.SendMsg(raw(slices.Clone(e.Bytes()))) }
func (g *grpcCarrier) mayBlock() bool        { return true }

func (g *grpcCarrier) catchUp() {
	_ = streamOf(g.Context()).catchUp(g.Context()) // the next send fails too
}

// greeted tells gRPC of the handshake that the door has already made.
type greeted struct {
	credentials.TransportCredentials
}

func (greeted) ServerHandshake(c net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c, c.(*http2Conn).conn, nil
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

// raw is a message's bytes. gRPC is given nothing else, so nothing is decoded before a plain call has all arrived.
type raw []byte

type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*raw) = data.Materialize()
	return nil
}

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.(raw))}, nil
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

func statusOf(p *domain.Problem) error { return statusWith(grpcCode(p), p) }

// statusWith is for a refusal whose code gRPC's own rules give.
func statusWith(code codes.Code, p *domain.Problem) error {
	out := wire.ProblemOut(p)
	s, err := status.Newf(code, "%s: %s", p.Reason, out.Message).WithDetails(out)
	if err != nil {
		panic(err) // wire.ProblemOut makes only valid messages, and the code is never OK
	}
	return s.Err()
}

func grpcCode(p *domain.Problem) codes.Code {
	switch p.Reason {
	case domain.Unavailable:
		return codes.Unavailable
	case domain.Overloaded, domain.Quota, domain.DiskFull, domain.QueueFull, domain.VoterBehind:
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
