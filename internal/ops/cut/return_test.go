package cut

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

type emptyShard struct{ pb.UnimplementedOperatorServer }

func (emptyShard) ReadCut(context.Context, *pb.ReadCutRequest) (*pb.CutChunk, error) {
	return &pb.CutChunk{}, nil
}

func TestAServerThatWasDownIsReadAsSoonAsItIsBack(t *testing.T) {
	shorttest.Skip(t)
	failed, err := grpc.NewClient("passthrough:///down", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, errors.New("down") }))
	if err != nil {
		t.Fatal(err)
	}
	failed.Connect()
	for state := failed.GetState(); state != connectivity.TransientFailure; state = failed.GetState() {
		failed.WaitForStateChange(t.Context(), state)
	}
	readsAfter(t, failed)
}

func TestAServerThatHangsUpOnceIsRead(t *testing.T) {
	shorttest.Skip(t)
	hungUp, err := grpc.NewClient("passthrough:///starting", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			return near, far.Close()
		}))
	if err != nil {
		t.Fatal(err)
	}
	readsAfter(t, hungUp)
}

// readsAfter reads a sound server, whose first connection is of no use.
func readsAfter(t *testing.T, failed *grpc.ClientConn) {
	service := grpc.NewServer()
	pb.RegisterOperatorServer(service, emptyShard{})
	server := httptest.NewUnstartedServer(service)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	c := &Cut{Topology: domain.Unreplicated(1), conns: map[domain.MachineID]connection{1: {failed, func() (*grpc.ClientConn, error) {
		return dial(server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	}}}}
	c.hold(hungAfter)
	defer c.Close()
	if _, err := c.lineTo(1, 0).ReadCut(t.Context(), &pb.ReadCutRequest{}); err != nil {
		t.Error(err)
	}
}
