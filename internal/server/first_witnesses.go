package server

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A running server follows a file that gives a shard its first witnesses only once every server in reach has that file, or one has followed it.
// Those in reach must include most of the shard's replicas, and most of those witnesses.
// Otherwise: one replica has it, and needs witnesses that have never heard of it; another dies; the shard stops.

// In movesReadProtocol a server says how many moves of witnesses its cluster file has, followed or not.
const movesReadProtocol = "tollgate-witness-moves-read/1"

func (s *server) tellWitnessMovesRead(caller *tls.Conn) error {
	return binary.Write(caller, binary.BigEndian, s.witnessMovesRead.Load())
}

// awaitedFor returns the servers that must have a file before this one follows it.
func (s *server) awaitedFor(ctx context.Context, config *clusterfile.Config) (lacking []domain.MachineID) {
	s.witnessMovesRead.Store(uint32(len(config.WitnessMoves)))
	followed := s.witnessMoves.Load()
	first := slices.IndexFunc(config.WitnessMoves[followed:], func(m clusterfile.WitnessMove) bool { return m.From == 0 })
	if first < 0 {
		return nil
	}
	through := followed + uint32(first) + 1
	var away clusterfile.Machines
	for _, other := range config.Holders() {
		var its uint32
		ask := func(conn *tls.Conn) error { return binary.Read(conn, binary.BigEndian, &its) }
		switch id := other.ID; {
		case id == s.self.ID || !s.topology.HasMachine(id):
		case !s.node.Mesh.Alive(id):
			away = append(away, id)
		case s.hasFollowed(ctx, id, through):
			return nil
		case !s.answers(ctx, id, movesReadProtocol, ask) || its < through:
			lacking = append(lacking, id)
		}
	}
	mostAway := func(group []domain.MachineID) bool {
		present := slices.DeleteFunc(slices.Clone(group), func(id domain.MachineID) bool { return slices.Contains(away, id) })
		return len(present) <= len(group)/2
	}
	t := config.Topology()
	for _, m := range config.WitnessMoves[followed:] {
		if m.From == 0 && (mostAway(t.MachinesOf(m.Shard)) || mostAway(t.Witnesses(m.Shard))) {
			return append(lacking, away...)
		}
	}
	return lacking
}
