package client

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Server is an operator's line to one server. Its calls are not repeated after a failure.
// They work while the server is draining or its shard has no leader, but all except
// Describe need most replicas of some shard to be within its reach.
type Server struct {
	address string
	channel *grpc.ClientConn
}

// A ServerState is what a server says of itself.
type ServerState struct {
	Server uint32 `json:"server"`
	Shard  uint32 `json:"shard"`
	// Role is "leader", "follower", "candidate", "catching up" or "rejoining".
	Role string `json:"role"`
	Term uint64 `json:"term"`
	// Leader is the server that leads the shard, or 0.
	Leader       uint32 `json:"leader"`
	LastIndex    uint64 `json:"last_index"`
	AppliedIndex uint64 `json:"applied_index"`
	// HealthProblems say what is wrong or awaited, and what to do.
	HealthProblems []string         `json:"health_problems,omitempty"`
	Metrics        map[string]int64 `json:"metrics,omitempty"`
	Versions       Versions         `json:"versions"`
	Keys           Keys             `json:"keys"`
	// Shards is how many the cluster has, and Servers has every server's address, whether or not they are up.
	Shards  uint32   `json:"-"`
	Servers []string `json:"-"`
	// NoFourthParty says why some shard has no witnesses on other machines than its replicas'. It is empty if all have.
	NoFourthParty string `json:"-"`

	// Deprecated: use HealthProblems.
	Troubles []string `json:"-"`
	// Deprecated: use Metrics.
	Figures map[string]int64 `json:"-"`
}

// Versions say where a server stands in an upgrade.
type Versions struct {
	// Release names the server's build, and Newest is the newest version that it has.
	Release string `json:"release"`
	Newest  uint32 `json:"newest"`
	// Current is the version that its replica is at.
	Current uint32 `json:"current"`
	// OldestNeeded is the oldest that it may still need. An upgrade is finished when that is Newest on every server.
	OldestNeeded uint32 `json:"oldest_needed"`
}

// Keys say where a server stands in a rotation of the authority. Authorities are numbered from 1.
type Keys struct {
	// TrustVersion is that of its ca.pem. It rises with every rotation, retirement and revocation of a server.
	TrustVersion uint32 `json:"trust_version"`
	// Trusted are the authorities that it trusts, oldest first.
	Trusted []uint32 `json:"trusted"`
	// Issuer issued its own certificate, which lasts until Expires.
	Issuer  uint32    `json:"issuer"`
	Expires time.Time `json:"expires"`
	// BehindCount is how many terminals and operators are connected to it with a
	// certificate from an earlier authority than the newest. Behind has the first 20.
	BehindCount uint32     `json:"behind_count"`
	Behind      []Terminal `json:"behind,omitempty"`
}

func keysFrom(k *pb.Keys) Keys {
	return Keys{k.GetTrustVersion(), k.GetTrusted(), k.GetIssuer(), timeFrom(k.GetExpiresUs()), k.GetBehindCount(), each(k.GetBehind(), terminalFrom)}
}

// OpenServer returns a line to the server at address. It connects when first used.
func OpenServer(address string, cfg Config) (*Server, error) {
	cfg.keyring = newKeyring(cfg.TLS)
	channel, err := cfg.channel(address)
	if err != nil {
		return nil, err
	}
	return &Server{address, channel}, nil
}

// Close closes the line.
func (s *Server) Close() { s.channel.Close() }

// Describe asks the server how it is.
func (s *Server) Describe(ctx context.Context) (ServerState, error) {
	m, err := pb.NewOperatorClient(s.channel).Describe(ctx, &pb.DescribeRequest{})
	if err != nil {
		return ServerState{}, s.explain(err)
	}
	versions := Versions{m.Versions.GetRelease(), m.Versions.GetNewest(), m.Versions.GetCurrent(), m.Versions.GetOldestNeeded()}
	return ServerState{
		Server: m.Server, Shard: m.Shard, Role: m.Role, Term: m.Term, Leader: m.Leader,
		LastIndex: m.LastIndex, AppliedIndex: m.AppliedIndex, Versions: versions, Keys: keysFrom(m.Keys),
		HealthProblems: m.HealthProblems, Metrics: m.Metrics, Shards: m.Shards, Servers: m.Servers, NoFourthParty: m.NoFourthParty,
		Troubles: m.HealthProblems, Figures: m.Metrics,
	}, nil
}

// Vouch tells a replica that waits to rejoin that its disk is the true one.
// Vouching for an old copy of a disk can lose confirmed payments.
func (s *Server) Vouch(ctx context.Context) error {
	return s.act(ctx, func(server pb.OperatorClient, version uint64) (*pb.Done, error) {
		return server.Vouch(ctx, &pb.VouchRequest{StateVersion: version})
	})
}

// HandOver asks a leader to pass leadership to another server of its shard, or
// to the most up to date if to is 0.
func (s *Server) HandOver(ctx context.Context, to uint32) error {
	return s.act(ctx, func(server pb.OperatorClient, version uint64) (*pb.Done, error) {
		return server.HandOver(ctx, &pb.HandOverRequest{To: to, StateVersion: version})
	})
}

// Drain makes the server give up leadership and send its terminals elsewhere,
// or, if drain is false, serve again.
func (s *Server) Drain(ctx context.Context, drain bool) error {
	return s.act(ctx, func(server pb.OperatorClient, version uint64) (*pb.Done, error) {
		return server.Drain(ctx, &pb.DrainRequest{Undo: !drain, StateVersion: version})
	})
}

// maxConflicts is how often a call starts again because an election changed the server's state under it.
const maxConflicts = 4

// act makes a call that names the present version of the server's state. So if
// the call is abandoned, it cannot take effect after a later one.
func (s *Server) act(ctx context.Context, call func(server pb.OperatorClient, version uint64) (*pb.Done, error)) error {
	server := pb.NewOperatorClient(s.channel)
	for conflicts := 0; ; conflicts++ {
		state, err := server.Describe(ctx, &pb.DescribeRequest{})
		if err != nil {
			refusal := asError(s.explain(err))
			refusal.Unknown = false // nothing has been sent
			return refusal
		}
		_, err = call(server, state.StateVersion)
		err = s.explain(err)
		if !errors.Is(err, VersionConflict) || conflicts == maxConflicts {
			return err
		}
	}
}

func (s *Server) explain(err error) error {
	if err == nil {
		return nil
	}
	return statusError(s.address, err)
}
