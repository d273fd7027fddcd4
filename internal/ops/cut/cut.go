// Package cut is the operator's side of audits and backups. Both read a cut: a
// picture of the whole cluster that is consistent across shards.
package cut

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Cut has been taken, and can be read from any replica.
type Cut struct {
	Number   uint64
	Cluster  string
	Origin   string
	Topology *domain.Topology
	// Replica returns the line to a server's replica of a shard.
	Replica func(domain.MachineID, domain.ShardID) pb.OperatorClient
	// Progress, if set, is told how far each shard has come. Several goroutines call it.
	Progress func(shard domain.ShardID, state string)

	conns map[domain.MachineID]connection
	// letGo ends the holding of the cut, and waits for that.
	letGo  func()
	pulses map[domain.ReplicaID]*pulse
	// retake, if set, takes a later cut of the same cluster.
	retake func(context.Context) (*Cut, error)
}

// holdEvery is well within the time for which a replica keeps a cut that another reader has released.
const holdEvery = 2 * time.Second

// Take takes a cut through any of the servers, trying until ctx ends.
func Take(ctx context.Context, servers []string, operator *tls.Config) (*Cut, error) {
	for try := 0; ; try++ {
		taken, err := takeThrough(ctx, servers[try%len(servers)], operator)
		if err == nil {
			return open(taken, servers, operator)
		}
		if code := status.Code(err); code != codes.PermissionDenied && code != codes.Unauthenticated {
			select {
			case <-time.After(100 * time.Millisecond):
				continue
			case <-ctx.Done():
			}
		}
		return nil, fmt.Errorf("take a cut: %w", plain(err))
	}
}

func takeThrough(ctx context.Context, address string, operator *tls.Config) (*pb.Cut, error) {
	conn, err := dial(address, operator)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// Cancelling would hide why the cluster does not answer, and a door says so within seconds.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 4*time.Second)
	defer cancel()
	return pb.NewOperatorClient(conn).TakeCut(ctx, &pb.TakeCutRequest{})
}

func open(taken *pb.Cut, servers []string, operator *tls.Config) (_ *Cut, err error) {
	c := &Cut{Number: taken.Number, Cluster: taken.Cluster, Origin: taken.Origin, conns: map[domain.MachineID]connection{}}
	c.Replica = c.lineTo
	c.retake = func(ctx context.Context) (*Cut, error) { return Take(ctx, servers, operator) }
	layout := domain.Layout{Founded: int(taken.Founded)}
	for i, holder := range taken.Servers {
		id := domain.MachineID(cmp.Or(holder.Server, uint32(i+1)))
		layout.Replicas = append(layout.Replicas, domain.Place{Shard: domain.ShardID(holder.Shard), Machine: id})
		if _, ok := c.conns[id]; ok {
			continue
		}
		// The addresses are from one door's file, which may be old. Otherwise one shard's rows could be saved as another's.
		dialIt := func() (*grpc.ClientConn, error) { return dial(holder.Address, identity.OnlyServer(operator, id)) }
		conn, err := dialIt()
		if err != nil {
			c.Close()
			return nil, err
		}
		c.conns[id] = connection{conn, dialIt}
		layout.Machines = append(layout.Machines, id)
	}
	c.Topology, err = domain.TopologyOf(layout)
	if err != nil {
		c.Close()
		return nil, err
	}
	c.hold(hungAfter)
	return c, nil
}

func (c *Cut) lineTo(id domain.MachineID, shard domain.ShardID) pb.OperatorClient {
	return pb.NewOperatorClient(partLine{c.conns[id], shard, c.pulses[c.Topology.ReplicaOn(id, shard)]})
}

// A partLine names a shard in each request that reads a part of a cut.
type partLine struct {
	connection
	shard domain.ShardID
	pulse *pulse
}

func (l partLine) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	named := proto.Clone(request.(proto.Message)).ProtoReflect() // several lines may be given one request
	if part := named.Descriptor().Fields().ByName("part"); part != nil {
		named.Set(part, protoreflect.ValueOfUint32(uint32(l.shard)))
	}
	ofSegment := named.Descriptor().Fields().ByName("segment") != nil
	return l.pulse.unlessHung(ctx, ofSegment, func(ctx context.Context) error {
		return l.connection.Invoke(ctx, method, named.Interface(), reply, options...)
	})
}

// hold reads nothing from each replica, again and again, until the cut is closed. Otherwise those
// that are not being read let the cut go, and cannot stand in when the one that is being read fails.
// Readers of a replica take short turns, so this also notices one that has hung, however long a sound read may take.
func (c *Cut) hold(patience time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	c.letGo = func() {
		cancel()
		group.Wait()
	}
	c.pulses = map[domain.ReplicaID]*pulse{}
	for i := range c.Topology.ReplicaCount() {
		id := domain.ReplicaID(i + 1)
		p := &pulse{patience: patience}
		c.pulses[id] = p
		replica := pb.NewOperatorClient(partLine{c.conns[c.Topology.MachineOf(id)], c.Topology.ShardOf(id), new(pulse)}) // its own read is never given up, or the others would miss the hang
		group.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-time.After(holdEvery):
				}
				p.askedAt.Store(new(time.Now()))
				// No table begins with this byte. A server that fails shows that when it is needed.
				_, _ = replica.ReadCut(ctx, &pb.ReadCutRequest{Cut: c.Number, After: []byte{0xff}})
				p.askedAt.Store(nil)
			}
		})
	}
}

// dial pings, since reading a cut has no deadline that would notice a frozen server.
// It takes answers of any size, since a summary lists every account that a shard's open payments count on.
func dial(address string, operator *tls.Config) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(operator)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}))
}

func (c *Cut) progress(shard domain.ShardID, format string, args ...any) {
	if c.Progress != nil {
		c.Progress(shard, fmt.Sprintf(format, args...))
	}
}

// Close releases the cut, which keeps every replica from giving back the space of old rows, and closes the lines.
func (c *Cut) Close() {
	if c.letGo != nil {
		c.letGo()
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var group sync.WaitGroup
	for _, conn := range c.conns {
		group.Go(func() {
			defer conn.Close()
			_, _ = pb.NewOperatorClient(conn).ReleaseCut(ctx, &pb.ReleaseCutRequest{Cut: c.Number}) // a server that misses it lets go later
		})
	}
	group.Wait()
}

// plain returns a call's error without gRPC's wrapping.
func plain(err error) error { return errors.New(status.Convert(err).Message()) }
