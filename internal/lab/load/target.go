package load

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Target is a cluster to put load on, seen by someone who holds its authority.
type Target struct {
	Config    *clusterfile.Config
	Authority *identity.Authority
	Operator  *identity.Credentials
	// Conns are the operator's, one for each server in order. They connect when first used.
	Conns []*grpc.ClientConn
	// Holders are those of the Conns that take operators' calls.
	Holders []*grpc.ClientConn
}

// OpenTarget reads a cluster's folder, of which it needs only the cluster file and the authority.
func OpenTarget(dir string) (t *Target, err error) {
	t = new(Target)
	t.Config, err = clusterfile.Load(filepath.Join(dir, clusterfile.FileName))
	if err != nil {
		return nil, err
	}
	t.Authority, err = identity.LoadAuthority(filepath.Join(dir, "authority"))
	if err != nil {
		return nil, err
	}
	t.Authority = t.Authority.Following(filepath.Join(dir, "authority"))
	t.Operator, err = t.Authority.Issue(identity.Operator(1))
	if err != nil {
		return nil, err
	}
	// A restarted server should be seen again at once.
	eager := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 500 * time.Millisecond}
	for _, server := range t.Config.Present() {
		conn, err := grpc.NewClient("passthrough:///"+server.Door,
			grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(t.Operator.ClientTLS())),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: eager, MinConnectTimeout: 5 * time.Second}))
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.Conns = append(t.Conns, conn)
		if !server.DoorOnly {
			t.Holders = append(t.Holders, conn)
		}
	}
	return t, nil
}

// followers returns the doors for terminals of the servers that lead no shard now.
func (t *Target) followers(ctx context.Context) ([]string, error) {
	doors := t.Config.ForTerminals()
	for i, server := range t.Config.Present() {
		state, err := pb.NewOperatorClient(t.Conns[i]).Describe(ctx, &pb.DescribeRequest{})
		if err != nil {
			return nil, fmt.Errorf("ask server %d whether it leads: %w", server.ID, err)
		}
		if slices.ContainsFunc(state.Replicas, func(r *pb.ReplicaState) bool { return r.Role == "leader" }) {
			doors = slices.DeleteFunc(doors, func(door string) bool { return door == server.Door })
		}
	}
	if len(doors) == 0 {
		return nil, errors.New("every server leads, so terminals cannot keep to followers")
	}
	return doors, nil
}

// Close ends the operator's connections.
func (t *Target) Close() (err error) {
	for _, conn := range t.Conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}
