package cut

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A hungDisk is a server that answers pings, and never ends a read.
type hungDisk struct{ pb.UnimplementedOperatorServer }

func (hungDisk) ReadCut(ctx context.Context, _ *pb.ReadCutRequest) (*pb.CutChunk, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAReplicaWhoseDiskHangsIsGivenUp(t *testing.T) {
	shorttest.Skip(t)
	service := grpc.NewServer()
	pb.RegisterOperatorServer(service, hungDisk{})
	server := httptest.NewUnstartedServer(service)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	conn, err := dial(server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	c := &Cut{Topology: domain.Unreplicated(1), conns: map[domain.MachineID]connection{1: {ClientConn: conn}}}
	c.Replica = c.lineTo
	c.hold(time.Second)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, _, err := c.chunks(ctx, 0)(); err == nil || ctx.Err() != nil {
		t.Errorf("the read ended with error %v", err)
	}
}
