//go:build heavy

package attack

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Each has a stream, and watches the server's health, as gRPC's own balancers do.
func TestThousandsOfOneMembersIdleGRPCTerminalsKeepTheirConnections(t *testing.T) {
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	var lost atomic.Int64
	connect := func(number uint32) error {
		keys, err := c.Authority.Issue(identity.Terminal(domain.Terminal(1, number)))
		if err != nil {
			return err
		}
		conn, err := grpc.NewClient(c.Config.Doors()[0], grpc.WithTransportCredentials(credentials.NewTLS(keys.ClientTLS())))
		if err != nil {
			return err
		}
		t.Cleanup(func() { conn.Close() })
		stream, err := pb.NewClearingClient(conn).Connect(ctx)
		if err != nil {
			return err
		}
		if err := stream.Send(&pb.ClientBatch{Hello: &pb.Hello{}}); err != nil {
			return err
		}
		go func() {
			for err := error(nil); err == nil; {
				_, err = stream.Recv()
			}
			lost.Add(1)
		}()
		watch, err := healthpb.NewHealthClient(conn).Watch(ctx, &healthpb.HealthCheckRequest{})
		if err == nil {
			_, err = watch.Recv()
		}
		return err
	}
	var connecting errgroup.Group
	connecting.SetLimit(16)
	for number := range uint32(2200) {
		connecting.Go(func() error { return connect(number + 1) })
	}
	err := connecting.Wait()
	time.Sleep(time.Second)
	if err != nil || lost.Load() > 0 {
		t.Errorf("%d terminals lost their streams, and connecting gave %v", lost.Load(), err)
	}
}
