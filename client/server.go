package client

import (
	"context"
	"errors"
	"maps"
	"slices"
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
	shard   *uint32 // nil unless the line is to one of its replicas
}

// A ServerState is what a server says of itself. If it has exactly one replica, the fields that a ReplicaState
// has are that replica's. Otherwise Role is "door", "witness", "spare" or "replicas": see ByReplica.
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
	// Replicas are in order of shard, as are the shards that it has Witnessed.
	Replicas  []ReplicaState `json:"replicas,omitempty"`
	Witnessed []uint32       `json:"witnessed,omitempty"`
	// A server that is DoorOnly holds neither, and takes no operator's call but Describe and Top.
	DoorOnly bool `json:"door_only,omitempty"`
	// Shards is how many the cluster has, and Servers has every server's address, whether or not they are up. A removed one's is empty.
	Shards  uint32   `json:"-"`
	Servers []string `json:"-"`
	// NoFourthParty says why some shard has no witnesses on other machines than its replicas'. It is empty if all have.
	NoFourthParty string `json:"-"`

	// Deprecated: use HealthProblems.
	Troubles []string `json:"-"`
	// Deprecated: use Metrics.
	Figures map[string]int64 `json:"-"`
}

// A ReplicaState is what a server says of one of its replicas.
type ReplicaState struct {
	Shard uint32 `json:"shard"`
	// Role is as a ServerState's, or "starting", "stuck" or "stopped".
	Role           string           `json:"role"`
	Term           uint64           `json:"term"`
	Leader         uint32           `json:"leader"`
	LastIndex      uint64           `json:"last_index"`
	AppliedIndex   uint64           `json:"applied_index"`
	HealthProblems []string         `json:"health_problems,omitempty"`
	Metrics        map[string]int64 `json:"metrics,omitempty"`
	// Shortage, from a leader, names the replicas and witnesses that its shard has lacked for some seconds, and says what to do.
	Shortage string `json:"-"`
}

// ByReplica returns, for each of the server's replicas, the state that it would have if that were its only one.
func (s ServerState) ByReplica() (states []ServerState) {
	if len(s.Replicas) == 1 {
		return []ServerState{s}
	}
	for _, r := range s.Replicas {
		one := s
		one.Replicas = []ReplicaState{r}
		one.Shard = r.Shard
		one.Role = r.Role
		one.Term = r.Term
		one.Leader = r.Leader
		one.LastIndex = r.LastIndex
		one.AppliedIndex = r.AppliedIndex
		one.HealthProblems = slices.Concat(r.HealthProblems, s.HealthProblems)
		one.Troubles = one.HealthProblems
		one.Metrics = map[string]int64{}
		maps.Copy(one.Metrics, s.Metrics)
		maps.Copy(one.Metrics, r.Metrics)
		one.Figures = one.Metrics
		states = append(states, one)
	}
	return states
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
	return &Server{address: address, channel: channel}, nil
}

// Shard returns the same line, with Describe, Vouch and HandOver addressed to the server's replica of a shard.
// Vouch and HandOver need that if it has several.
func (s *Server) Shard(shard uint32) *Server { return &Server{s.address, s.channel, &shard} }

// Close closes the line.
func (s *Server) Close() { s.channel.Close() }

// Describe asks the server how it is.
func (s *Server) Describe(ctx context.Context) (ServerState, error) {
	m, replica, err := s.describe(ctx)
	if err != nil {
		return ServerState{}, err
	}
	versions := Versions{m.Versions.GetRelease(), m.Versions.GetNewest(), m.Versions.GetCurrent(), m.Versions.GetOldestNeeded()}
	state := ServerState{
		Server: m.Server, Shard: m.Shard, Role: m.Role, Term: m.Term, Leader: m.Leader,
		LastIndex: m.LastIndex, AppliedIndex: m.AppliedIndex, Versions: versions, Keys: keysFrom(m.Keys),
		HealthProblems: m.HealthProblems, Metrics: m.Metrics, Shards: m.Shards, Servers: m.Servers, NoFourthParty: m.NoFourthParty,
		Replicas: each(m.Replicas, replicaFrom), Witnessed: m.Witnessed, DoorOnly: m.DoorOnly,
		Troubles: m.HealthProblems, Figures: m.Metrics,
	}
	if s.shard != nil {
		return state.ByReplica()[replica], nil
	}
	return state, nil
}

func replicaFrom(r *pb.ReplicaState) ReplicaState {
	return ReplicaState{r.Shard, r.Role, r.Term, r.Leader, r.LastIndex, r.AppliedIndex, r.HealthProblems, r.Metrics, r.Shortage}
}

// describe also returns the index of the replica that the line is to, if it is to one.
func (s *Server) describe(ctx context.Context) (m *pb.ServerState, replica int, _ error) {
	m, err := pb.NewOperatorClient(s.channel).Describe(ctx, &pb.DescribeRequest{})
	if err != nil {
		return nil, 0, s.explain(err)
	}
	if s.shard == nil {
		return m, 0, nil
	}
	replica = slices.IndexFunc(m.Replicas, func(r *pb.ReplicaState) bool { return r.Shard == *s.shard })
	if replica < 0 {
		return nil, 0, refusal(NotFound, "server %d has no replica of shard %d: see tollgate status", m.Server, *s.shard)
	}
	return m, replica, nil
}

// Vouch tells a replica that waits to rejoin that its disk is the true one.
// Vouching for an old copy of a disk can lose confirmed payments.
func (s *Server) Vouch(ctx context.Context) error {
	return s.act(ctx, func(server pb.OperatorClient, version uint64) (*pb.Done, error) {
		return server.Vouch(ctx, &pb.VouchRequest{StateVersion: version, Shard: s.shard})
	})
}

// HandOver asks a leader to pass leadership to another server of its shard, or
// to the most up to date if to is 0.
func (s *Server) HandOver(ctx context.Context, to uint32) error {
	return s.act(ctx, func(server pb.OperatorClient, version uint64) (*pb.Done, error) {
		return server.HandOver(ctx, &pb.HandOverRequest{To: to, StateVersion: version, Shard: s.shard})
	})
}

// Drain makes the server give up all leadership that others can take, and send its terminals elsewhere,
// or, if drain is false, serve again. For one that is only a door, see DrainDoor.
func (s *Server) Drain(ctx context.Context, drain bool) error {
	whole := &Server{address: s.address, channel: s.channel}
	return whole.act(ctx, func(server pb.OperatorClient, version uint64) (*pb.Done, error) {
		return server.Drain(ctx, &pb.DrainRequest{Undo: !drain, StateVersion: version})
	})
}

// DrainDoor has this server drain another that is only a door, and so cannot have an operator's act recorded.
func (s *Server) DrainDoor(ctx context.Context, door *Server, drain bool) error {
	m, _, err := door.describe(ctx)
	if err != nil {
		return notSent(err)
	}
	_, err = pb.NewOperatorClient(s.channel).Drain(ctx, &pb.DrainRequest{Undo: !drain, StateVersion: m.StateVersion, Door: m.Server})
	return s.explain(err)
}

// Layout returns the cluster file, as far as the server has heard.
func (s *Server) Layout(ctx context.Context) (file string, _ error) {
	m, err := pb.NewOperatorClient(s.channel).GetLayout(ctx, &pb.GetLayoutRequest{})
	return m.GetFile(), s.explain(err)
}

// PublishLayout makes a file the cluster's next, and returns it as it was logged. It is for the commands that rearrange servers.
func (s *Server) PublishLayout(ctx context.Context, file string, warrants ...[]byte) (logged string, _ error) {
	m, err := pb.NewOperatorClient(s.channel).PublishLayout(ctx, &pb.PublishLayoutRequest{File: file, Warrants: warrants})
	return m.GetFile(), s.explain(err)
}

func notSent(err error) error {
	refusal := asError(err)
	refusal.Unknown = false
	return refusal
}

// maxConflicts is how often a call starts again because an election changed the server's state under it.
const maxConflicts = 4

// act makes a call that names the present version of the server's state. So if
// the call is abandoned, it cannot take effect after a later one.
func (s *Server) act(ctx context.Context, call func(server pb.OperatorClient, version uint64) (*pb.Done, error)) error {
	server := pb.NewOperatorClient(s.channel)
	for conflicts := 0; ; conflicts++ {
		state, replica, err := s.describe(ctx)
		if err != nil {
			return notSent(err)
		}
		version := state.StateVersion
		if s.shard != nil {
			version = state.Replicas[replica].StateVersion
		}
		_, err = call(server, version)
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
