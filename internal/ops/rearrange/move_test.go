package rearrange

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A newlyStarted stands for all of a cluster's servers. They have no leader, and know no version, when they are first asked.
type newlyStarted struct {
	pb.UnimplementedOperatorServer
	file      string
	unasked   atomic.Int32
	published atomic.Bool
}

func (n *newlyStarted) Describe(context.Context, *pb.DescribeRequest) (*pb.ServerState, error) {
	if n.unasked.Add(-1) >= 0 {
		return &pb.ServerState{Role: "candidate", Replicas: []*pb.ReplicaState{{Role: "candidate"}}}, nil
	}
	return &pb.ServerState{Role: "follower", Leader: 1, Replicas: []*pb.ReplicaState{{Role: "follower", Leader: 1}}, Versions: &pb.Versions{Current: uint32(version.Fourth)}}, nil
}

func (n *newlyStarted) GetLayout(context.Context, *pb.GetLayoutRequest) (*pb.Layout, error) {
	return &pb.Layout{File: n.file}, nil
}

func (n *newlyStarted) PublishLayout(_ context.Context, r *pb.PublishLayoutRequest) (*pb.Layout, error) {
	n.published.Store(true)
	return &pb.Layout{File: r.File}, nil
}

func startNewly(t *testing.T) (*newlyStarted, *Servers, *provision.Folder) {
	shorttest.Skip(t)
	config, err := clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 3, Machines: 6, Port: 1, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}})
	if err != nil {
		t.Fatal(err)
	}
	config.Witnesses = nil
	cluster, service := new(newlyStarted), grpc.NewServer()
	cluster.unasked.Store(int32(len(config.Servers)))
	pb.RegisterOperatorServer(service, cluster)
	var operator *http.Transport
	for i := range config.Servers {
		server := httptest.NewUnstartedServer(service)
		server.EnableHTTP2 = true
		server.StartTLS()
		t.Cleanup(server.Close)
		config.Servers[i].Door = server.Listener.Addr().String()
		operator = server.Client().Transport.(*http.Transport)
	}
	cluster.file, err = config.Text()
	if err != nil {
		t.Fatal(err)
	}
	folder, err := provision.Init(t.TempDir(), config)
	if err != nil {
		t.Fatal(err)
	}
	servers := Servers{Config: config, Operator: operator.TLSClientConfig}
	servers.Operator.ServerName = "example.com" // as in its certificate
	return cluster, &servers, folder
}

func TestNoChangeTakesAnUnknownVersionForAnEarlierOne(t *testing.T) {
	cluster, servers, folder := startNewly(t)
	if err := servers.Change(t.Context(), folder, (*provision.Folder).Publish); err != nil || !cluster.published.Load() {
		t.Errorf("the change gave error %v, and was published: %v", err, cluster.published.Load())
	}
}

func TestAMoveAsksForTheVersionOnceTheShardIsReady(t *testing.T) {
	cluster, servers, folder := startNewly(t)
	if _, _, err := servers.Move(t.Context(), folder, 0, 3, 4); err != nil || !cluster.published.Load() {
		t.Errorf("the move gave error %v, and was published: %v", err, cluster.published.Load())
	}
}
