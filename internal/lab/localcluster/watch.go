package localcluster

import (
	"context"
	"errors"
	"fmt"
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
	// patience bounds each wait. It is long enough for a busy machine with two cores.
	patience = 2 * time.Minute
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

// Vouch vouches for a server's disk, in one attempt.
func (c *Cluster) Vouch(ctx context.Context, id domain.MachineID) error {
	state, err := c.Describe(ctx, id)
	if err == nil {
		_, err = c.Operate(id).Vouch(ctx, &pb.VouchRequest{StateVersion: state.StateVersion})
	}
	return err
}

// Clearing returns the terminals' calls on each server, made as an operator.
func (c *Cluster) Clearing() []pb.ClearingClient {
	clients := make([]pb.ClearingClient, len(c.servers))
	for i, s := range c.servers {
		clients[i] = pb.NewClearingClient(s.conn)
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

// Sum adds up a metric over the servers that answer.
func (c *Cluster) Sum(ctx context.Context, metric string) (sum int64) {
	for _, state := range c.States(ctx, c.Servers()...) {
		sum += state.GetMetrics()[metric]
	}
	return sum
}

// Leader waits until a shard has a leader that a majority follows, and returns it.
func (c *Cluster) Leader(ctx context.Context, shard domain.ShardID) (leader domain.MachineID, err error) {
	err = Poll(ctx, func() error {
		leader = leaderOf(c.States(ctx, c.Topology.MachinesOf(shard)...))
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

// WaitReady is WaitShard for every shard.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for shard := range domain.ShardID(c.Topology.Shards()) {
		if err := c.WaitShard(ctx, shard); err != nil {
			return err
		}
	}
	return nil
}

// WaitShard waits until a shard has a leader, and each replica that is awake
// leads or follows. It gives up at once if one has crashed.
func (c *Cluster) WaitShard(ctx context.Context, shard domain.ShardID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return Poll(ctx, func() error {
		for _, id := range c.Topology.MachinesOf(shard) {
			if err := c.down(id); err != nil {
				cancel()
				return err
			}
		}
		return c.ready(ctx, shard)
	})
}

func (c *Cluster) ready(ctx context.Context, shard domain.ShardID) error {
	replicas := c.Topology.MachinesOf(shard)
	states := c.States(ctx, replicas...)
	for i, state := range states {
		switch id := replicas[i]; {
		case !c.Awake(id):
		case state == nil:
			return fmt.Errorf("server %d does not answer:\n%s", id, c.LogTail(id))
		case state.Role != "leader" && state.Role != "follower":
			return fmt.Errorf("server %d is %s: %q", id, state.Role, state.HealthProblems)
		}
	}
	if leaderOf(states) == 0 {
		return fmt.Errorf("shard %d has no leader", shard)
	}
	return nil
}

// Poll calls try until it returns nil. When the context ends, or after two
// minutes, it returns try's last error.
func Poll(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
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
