package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	pollInterval    = 20 * time.Millisecond
	describeTimeout = 2 * time.Second
	// Patience bounds each wait. It is long enough for a busy machine with two cores.
	Patience = 2 * time.Minute
)

func (c *Cluster) dial(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.Operator.ClientTLS())),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: pollInterval, Multiplier: 1.5, MaxDelay: 200 * time.Millisecond},
			MinConnectTimeout: 10 * time.Second,
		}))
}

// Conn returns an operator's connection to a server's door. It outlasts the
// server's restarts, and the cluster closes it.
func (c *Cluster) Conn(id domain.MachineID) *grpc.ClientConn { return c.servers[id-1].conn }

// HangUp closes the connections of Conn for good, so that they are not counted as behind in a rotation that someone else makes.
func (c *Cluster) HangUp() {
	for _, s := range c.servers {
		s.conn.Close()
	}
}

// Operate returns the operator's calls on a server.
func (c *Cluster) Operate(id domain.MachineID) pb.OperatorClient {
	return pb.NewOperatorClient(c.Conn(id))
}

// Drain drains a server, or undoes that, in one attempt.
func (c *Cluster) Drain(ctx context.Context, id domain.MachineID, on bool) error {
	state, err := c.Describe(ctx, id)
	if err == nil {
		_, err = c.Operate(id).Drain(ctx, &pb.DrainRequest{Undo: !on, StateVersion: state.StateVersion})
	}
	return err
}

// Vouch vouches for a server's replica of a shard, in one attempt.
func (c *Cluster) Vouch(ctx context.Context, id domain.MachineID, shard domain.ShardID) error {
	state, err := c.DescribeReplica(ctx, id, shard)
	if err == nil {
		_, err = c.Operate(id).Vouch(ctx, &pb.VouchRequest{StateVersion: state.StateVersion, Shard: new(uint32(shard))})
	}
	return err
}

// Clearing returns the terminals' calls on each of the Holders, made as an operator.
func (c *Cluster) Clearing() (clients []pb.ClearingClient) {
	for _, id := range c.Holders() {
		clients = append(clients, pb.NewClearingClient(c.Conn(id)))
	}
	return clients
}

// Describe asks a server for its state and metrics.
func (c *Cluster) Describe(ctx context.Context, id domain.MachineID) (*pb.ServerState, error) {
	if !c.Awake(id) {
		return nil, fmt.Errorf("server %d is down or frozen", id)
	}
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	state, err := c.Operate(id).Describe(ctx, &pb.DescribeRequest{})
	if err != nil {
		return nil, fmt.Errorf("describe server %d: %w", id, err)
	}
	return state, nil
}

// States describes the servers at once, in order. One that does not answer is nil.
func (c *Cluster) States(ctx context.Context, ids ...domain.MachineID) []*pb.ServerState {
	states := make([]*pb.ServerState, len(ids))
	var group sync.WaitGroup
	for i, id := range ids {
		group.Go(func() { states[i], _ = c.Describe(ctx, id) })
	}
	group.Wait()
	return states
}

// DescribeReplica is Describe, as if the server had no replica but that of one shard.
func (c *Cluster) DescribeReplica(ctx context.Context, id domain.MachineID, shard domain.ShardID) (*pb.ServerState, error) {
	state, err := c.Describe(ctx, id)
	return Narrow(state, shard), err
}

// ShardStates is DescribeReplica for all of a shard's replicas at once. One that does not answer is nil.
func (c *Cluster) ShardStates(ctx context.Context, shard domain.ShardID) []*pb.ServerState {
	states := c.States(ctx, c.Topology.MachinesOf(shard)...)
	for i, state := range states {
		states[i] = Narrow(state, shard)
	}
	return states
}

// Narrow returns a server's state as if it had no replica but that of one shard.
func Narrow(s *pb.ServerState, shard domain.ShardID) *pb.ServerState {
	i := slices.IndexFunc(s.GetReplicas(), func(r *pb.ReplicaState) bool { return r.Shard == uint32(shard) })
	if i < 0 || len(s.Replicas) == 1 {
		return s
	}
	r := s.Replicas[i]
	return &pb.ServerState{Server: s.Server, Shard: r.Shard, Role: r.Role, Term: r.Term, Leader: r.Leader, LastIndex: r.LastIndex, AppliedIndex: r.AppliedIndex,
		HealthProblems: r.HealthProblems, Metrics: r.Metrics, StateVersion: r.StateVersion}
}

// Sum adds up a metric over the servers that answer.
func (c *Cluster) Sum(ctx context.Context, metric string) (sum int64) {
	for _, state := range c.States(ctx, c.Servers()...) {
		sum += Metric(state, metric)
	}
	return sum
}

// Metric returns one of a server's own metrics, or else the sum of its replicas'.
func Metric(state *pb.ServerState, name string) int64 {
	sum, own := state.GetMetrics()[name]
	if !own {
		for _, r := range state.GetReplicas() {
			sum += r.Metrics[name]
		}
	}
	return sum
}

// Leader waits until a shard has a leader that a majority follows, and returns it.
func (c *Cluster) Leader(ctx context.Context, shard domain.ShardID) (leader domain.MachineID, err error) {
	err = Poll(ctx, func() error {
		leader = leaderOf(c.ShardStates(ctx, shard))
		if leader == 0 {
			return fmt.Errorf("shard %d has no leader", shard)
		}
		return nil
	})
	return leader, err
}

func leaderOf(replicas []*pb.ServerState) domain.MachineID {
	for _, claimant := range replicas {
		following := 0
		for _, r := range replicas {
			if r.GetLeader() == claimant.GetServer() && r.GetTerm() == claimant.GetTerm() {
				following++
			}
		}
		if claimant.GetRole() == "leader" && following > len(replicas)/2 {
			return domain.MachineID(claimant.GetServer())
		}
	}
	return 0
}

// WaitReady is WaitShard for every shard. It also waits until every door that is awake hears every leader.
func (c *Cluster) WaitReady(ctx context.Context) error {
	shards := make([]domain.ShardID, c.Topology.Shards())
	for i := range shards {
		shards[i] = domain.ShardID(i)
	}
	if err := c.WaitShard(ctx, shards...); err != nil {
		return err
	}
	return c.await(ctx, c.Doors(), func(states map[domain.MachineID]*pb.ServerState) error {
		for id, state := range states {
			if state.Metrics["leaders_in_reach"] < int64(len(shards)) {
				return fmt.Errorf("door %d does not hear every leader: %q", id, state.HealthProblems)
			}
		}
		return nil
	})
}

// waitWitnesses waits until no witness is blank. Before that, the loss of a site may stop a new shard.
func (c *Cluster) waitWitnesses(ctx context.Context) error {
	return c.await(ctx, c.Servers(), func(states map[domain.MachineID]*pb.ServerState) error {
		for id, state := range states {
			if due := c.Topology.Witnessed(id); len(state.Witnessed) < len(due) {
				return fmt.Errorf("server %d witnesses only %v of shards %v: %q", id, state.Witnessed, due, state.HealthProblems)
			}
		}
		return nil
	})
}

// WaitShard waits until each shard has had a leader, while each of its replicas that is awake
// led or followed. It gives up at once if one's server has crashed.
func (c *Cluster) WaitShard(ctx context.Context, shards ...domain.ShardID) error {
	var ids []domain.MachineID
	for _, shard := range shards {
		ids = append(ids, c.Topology.MachinesOf(shard)...)
	}
	slices.Sort(ids)
	shards = slices.Clone(shards)
	return c.await(ctx, slices.Compact(ids), func(states map[domain.MachineID]*pb.ServerState) error {
		shards = slices.DeleteFunc(shards, func(shard domain.ShardID) bool { return c.ready(shard, states) == nil })
		if len(shards) > 0 {
			return c.ready(shards[0], states)
		}
		return nil
	})
}

// await polls until those of the servers that are awake all answer, and their states pass a check.
func (c *Cluster) await(ctx context.Context, ids []domain.MachineID, check func(map[domain.MachineID]*pb.ServerState) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return Poll(ctx, func() error {
		states := map[domain.MachineID]*pb.ServerState{}
		for i, state := range c.States(ctx, ids...) {
			id := ids[i]
			if err := c.down(id); err != nil {
				cancel()
				return err
			}
			if state != nil {
				states[id] = state
			} else if c.Awake(id) {
				return fmt.Errorf("server %d does not answer:\n%s", id, c.LogTail(id))
			}
		}
		return check(states)
	})
}

func (c *Cluster) ready(shard domain.ShardID, states map[domain.MachineID]*pb.ServerState) error {
	var replicas []*pb.ServerState
	for _, id := range c.Topology.MachinesOf(shard) {
		state := Narrow(states[id], shard)
		if state != nil && state.Role != "leader" && state.Role != "follower" {
			return fmt.Errorf("server %d is %s in shard %d: %q", id, state.Role, shard, state.HealthProblems)
		}
		replicas = append(replicas, state)
	}
	if leaderOf(replicas) == 0 {
		return fmt.Errorf("shard %d has no leader", shard)
	}
	return nil
}

// Poll calls try until it returns nil. When the context ends, or after two
// minutes, it returns try's last error.
func Poll(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	for {
		err := try()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}
