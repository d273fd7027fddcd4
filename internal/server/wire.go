package server

import (
	"context"
	"net"
	"os"

	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/peer"
)

// chooseWire returns framed TLS or, with TOLLGATE_PEER_GRPC=1, gRPC. All servers must choose the same.
func (s *server) chooseWire() peer.Wire {
	if os.Getenv("TOLLGATE_PEER_GRPC") == "1" {
		s.Log.Info("speaking gRPC to other servers")
		return peer.NewGRPC(s.transport)
	}
	return s.transport
}

func (s *server) runWire(ctx context.Context, listener net.Listener) {
	wire, ok := s.node.Wire.(*peer.GRPC)
	if !ok {
		s.transport.Run(ctx, listener, s.node.Receive)
		return
	}
	// The poller does not read these packets, so it cannot make their answers leave together.
	wire.Run(ctx, listener, func(via domain.ServerID, packet []byte) error {
		s.door.Hold()
		defer s.door.Release()
		return s.node.Receive(via, packet)
	})
}
