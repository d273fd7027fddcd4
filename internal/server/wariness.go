package server

import (
	"crypto/tls"
	"crypto/x509"
	"maps"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A server whose disk may be an old copy may also have forgotten that a server was revoked, or an authority retired. So it
// starts wary: its mesh carries only what rejoining needs, and it neither honours session tickets nor swaps their keys.
// It becomes sure once it has compared its trust with enough other servers, when an operator vouches for it, or when
// a replica's sync marker shows that the machine has not rebooted. So one without replicas always starts wary.

type wariness struct {
	over chan struct{} // is closed once the server is sure

	mu    sync.Mutex
	heard map[domain.MachineID]informant
}

// An informant is a server whose withdrawals this one has taken up since it started.
type informant struct {
	certificate *x509.Certificate
	sure        bool
}

func (s *server) wary() bool {
	select {
	case <-s.wariness.over:
		return false
	default:
		return true
	}
}

// beginWary comes before any replica is opened, and before anything is sent or received.
func (s *server) beginWary() {
	s.wariness = wariness{over: make(chan struct{}), heard: map[domain.MachineID]informant{}}
	s.node.Mesh.SetWary(true)
	if heardEnough(s.topology, s.self.ID, nil) {
		s.becomeSure()
	}
}

// hear follows a swap of trust. A server counts only if this one could verify all of its withdrawals.
func (s *server) hear(handshake tls.ConnectionState, its stance) error {
	who, err := identity.Of(handshake)
	if err != nil || !s.wary() {
		return err
	}
	if its.Sure { // its time is not believed yet, but an empty disk's door can now guess one that is not from before a restore
		s.node.Mesh.RecallIDTime(domain.IDTimeAt(s.current().FirstGeneration(), 0))
	}
	w, trust := &s.wariness, s.keeper.Trust()
	w.mu.Lock()
	if its.Withdrawals <= trust.Withdrawals() {
		w.heard[who.Server] = informant{handshake.PeerCertificates[0], its.Sure || w.heard[who.Server].sure}
	}
	maps.DeleteFunc(w.heard, func(_ domain.MachineID, i informant) bool { return trust.CheckStanding(i.certificate) != nil })
	enough := heardEnough(s.topology, s.self.ID, w.heard)
	w.mu.Unlock()
	if enough {
		s.becomeSure()
	}
	return nil
}

// heardEnough reports whether, of some shard, most replicas are sure, or all have been heard.
//
// That is two other servers at least, and they are on two machines, so the thief of one machine cannot hide a withdrawal that the
// honest ones have. Every case in which a replica may rejoin, or a shard needs its witness, meets it too: see rejoin.Verdict.
// The sole replica of a shard has nobody to ask, and believes its disk.
func heardEnough(topology *domain.Topology, self domain.MachineID, heard map[domain.MachineID]informant) bool {
	for shard := range domain.ShardID(topology.Shards()) {
		replicas := topology.MachinesOf(shard)
		var sure, silent int
		for _, id := range replicas {
			if i, ok := heard[id]; i.sure && id != self {
				sure++
			} else if !ok && id != self {
				silent++
			}
		}
		if sure > len(replicas)/2 || silent == 0 {
			return true
		}
	}
	return false
}

func (s *server) becomeSure() {
	s.wariness.mu.Lock()
	defer s.wariness.mu.Unlock()
	if !s.wary() {
		return
	}
	// Or a thief of whom it has just learnt would be believed until its connection is next checked.
	s.transport.Drop(func(certificate *x509.Certificate) bool { return s.keeper.Trust().CheckStanding(certificate) != nil })
	s.node.Mesh.SetWary(false)
	close(s.wariness.over)
}
