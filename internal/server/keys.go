package server

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// maxNamedBehind keeps a description small at the start of a rotation, when everyone is behind.
const maxNamedBehind = 20

func (s *server) describeKeys() *pb.Keys {
	own, trust, behind := s.keeper.Current(), s.keeper.OnDisk(), s.door.Behind()
	keys := &pb.Keys{TrustVersion: uint32(trust.Version()), Issuer: uint32(own.Issuer()), ExpiresUs: own.Expires.UnixMicro(), BehindCount: uint32(len(behind))}
	for _, authority := range trust.Authorities {
		keys.Trusted = append(keys.Trusted, uint32(identity.NumberOf(authority)))
	}
	for _, id := range behind[:min(len(behind), maxNamedBehind)] {
		keys.Behind = append(keys.Behind, wire.TerminalOut(id))
	}
	return keys
}

func (s *server) keyProblems(rejoining bool) (problems []string) {
	if err := s.keeper.Refused(); err != nil {
		problems = append(problems, fmt.Sprintf("it keeps its old credentials, and whom they trust: %v: copy ca.pem, cert.pem and key.pem to its bundle again", err))
	}
	if s.wary() && !rejoining { // a replica would say itself whom it waits for
		problems = append(problems, "its ca.pem may be an old copy, and too few servers have shown it theirs: it must reach the peer ports of most replicas of a shard")
	}
	return problems
}
