package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A stream carries a Conn's batches. One goroutine may send while another receives.
type stream interface {
	// send takes an encoded ClientBatch. If it fails, receive says why.
	send(batch []byte) error
	receive() (*serverBatch, error)
	close()
}

var errNoFrames = errors.New("the server does not offer frames")

// openStream uses frames if it may and the server offers them, and otherwise gRPC.
func (cfg *Config) openStream(ctx context.Context, address string) (stream, error) {
	if !cfg.GRPC && cfg.TLS != nil {
		if s, err := cfg.openFrames(ctx, address); err != errNoFrames {
			return s, err
		}
	}
	channel, err := cfg.channel(address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { channel.Close() })()
	call, err := pb.NewClearingClient(channel).Connect(context.Background())
	if err != nil {
		channel.Close()
		return nil, err
	}
	return grpcStream{channel, call}, nil
}

type grpcStream struct {
	channel *grpc.ClientConn
	call    pb.Clearing_ConnectClient
}

func (s grpcStream) send(batch []byte) error {
	message := new(pb.ClientBatch)
	message.ProtoReflect().SetUnknown(batch) // written out as it is
	return s.call.Send(message)
}

func (s grpcStream) receive() (*serverBatch, error) {
	message := new(emptypb.Empty) // so every field is unknown, and is kept as it came
	if err := s.call.RecvMsg(message); err != nil {
		return nil, err
	}
	return readBatch(message.ProtoReflect().GetUnknown())
}

func (s grpcStream) close() { s.channel.Close() }

type frameStream struct {
	tls *tls.Conn
	in  frame.Reader
}

func (cfg *Config) openFrames(ctx context.Context, address string) (stream, error) {
	conn, err := cfg.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	settings := cfg.keyring.settings()
	settings.ServerName = cmp.Or(settings.ServerName, ServerName)
	settings.NextProtos = []string{frame.Protocol, "h2"} // with h2, a server that lacks frames still completes the handshake
	settings.DynamicRecordSizingDisabled = true          // one record, and so one write, for a batch
	secure := tls.Client(conn, settings)
	if err = secure.HandshakeContext(ctx); err == nil && secure.ConnectionState().NegotiatedProtocol != frame.Protocol {
		err = errNoFrames
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &frameStream{tls: secure, in: frame.Reader{From: secure, Limit: frame.MaxSize}}, nil
}

func (s *frameStream) send(batch []byte) error {
	_, err := s.tls.Write(frame.Append(make([]byte, 0, frame.HeaderSize+len(batch)), frame.Batch, batch))
	return err
}

func (s *frameStream) receive() (*serverBatch, error) {
	kind, message, err := s.in.Next()
	switch {
	case err != nil:
		return nil, err
	case kind == frame.Batch:
		return readBatch(bytes.Clone(message))
	}
	problem := new(pb.Problem)
	if kind != frame.Problem || proto.Unmarshal(message, problem) != nil {
		return nil, fmt.Errorf("a frame of kind %d makes no sense", kind)
	}
	return nil, problemError(problem)
}

func (s *frameStream) close() { s.tls.NetConn().Close() }
