package server

import (
	"crypto/tls"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/transport"
)

// This is who the other servers are, and which of them callers should use.

func (s *server) peerAddress(id domain.MachineID) string { return s.current().Server(id).Peer }

// sharesRounds reports whether entries wait for the packets between this server and another: they are mates, or one witnesses a shard of the other.
func (s *server) sharesRounds(id domain.MachineID) bool {
	witnesses := func(a, b domain.MachineID) bool {
		return slices.ContainsFunc(s.topology.Duties(a), func(d domain.Duty) bool { return s.topology.ReplicaOn(b, d.Shard) != 0 })
	}
	return slices.Contains(s.topology.Mates(s.self.ID), id) || witnesses(id, s.self.ID) || witnesses(s.self.ID, id)
}

// identify returns the server at the other end of a connection, if that may be one of this cluster's now.
//
// Invariant: a certificate that is only a door's is taken only for a server that the topology has as one, and the mesh believes little from those.
func (s *server) identify(handshake tls.ConnectionState) (domain.MachineID, error) {
	who, err := identity.Of(handshake)
	if err != nil {
		return 0, err
	}
	config, certificate := s.current(), handshake.PeerCertificates[0]
	if err := config.Known(who.Server); err != nil {
		return 0, fmt.Errorf("%w: give every server the newest cluster file", err)
	}
	if identity.PostOf(certificate).DoorOnly && !config.Server(who.Server).DoorOnly {
		return 0, fmt.Errorf("server %d has the certificate of a door, and the cluster file lets it hold replicas: copy both again", who.Server)
	}
	return who.Server, s.keeper.Trust().CheckStanding(certificate)
}

// identifyForMesh also refuses a moved server's old machine. The transport does that too, but forgets it in a restart.
func (s *server) identifyForMesh(handshake tls.ConnectionState) (domain.MachineID, error) {
	<-s.informed
	id, err := s.identify(handshake)
	if err == nil && s.Holding().Replaced(id, identity.PostOf(handshake.PeerCertificates[0]).Moves) {
		return 0, fmt.Errorf("server %d has been moved, and this is its old machine: stop it there", id)
	}
	return id, err
}

// notForDoors guards a call that speaks for an operator, or reads a replica.
func (s *server) notForDoors(answer transport.Aside) transport.Aside {
	return func(caller *tls.Conn) error {
		id, err := s.identify(caller.ConnectionState())
		if err != nil {
			return err
		}
		if s.current().Server(id).DoorOnly {
			return fmt.Errorf("server %d is only a door, and cannot speak for an operator", id)
		}
		return answer(caller)
	}
}

// keepsToDoors reports whether terminals should use the servers that are only doors. They need not while none is within reach.
func (s *server) keepsToDoors() bool {
	return s.self.DoorOnly || slices.ContainsFunc(s.read.Load().doors, s.node.Mesh.Alive)
}

// listedFor returns the addresses for a welcome. The caller must not change them.
func (s *server) listedFor(operator bool) []string {
	switch read := s.read.Load(); {
	case operator:
		return read.forOperators
	case s.keepsToDoors():
		return read.forTerminals
	default:
		return read.withoutDoors
	}
}

func (s *server) isProxy(address netip.Addr) bool { return s.read.Load().proxies.Has(address) }

// unwanted reports whether a caller would do better at another kind of server.
func (s *server) unwanted(operator bool) bool {
	if s.self.DoorOnly {
		return operator
	}
	return !operator && s.keepsToDoors()
}

func (s *server) standbys() []domain.MachineID { return s.read.Load().standbys }
