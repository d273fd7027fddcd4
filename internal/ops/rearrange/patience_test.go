package rearrange

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A hiccup stands for every server of a shard that server 1 leads. During the first try it has another role, or refuses to hand over.
type hiccup struct {
	pb.UnimplementedOperatorServer
	role    string
	refusal pb.Code
	tries   atomic.Int32
}

func (h *hiccup) Describe(context.Context, *pb.DescribeRequest) (*pb.ServerState, error) {
	role := "follower"
	if h.tries.Load() == 1 && h.role != "" {
		role = h.role
	}
	return &pb.ServerState{Role: role, Leader: 1, Witnessed: []uint32{0}, Replicas: []*pb.ReplicaState{{Role: role, Leader: 1}}}, nil
}

func (h *hiccup) HandOver(context.Context, *pb.HandOverRequest) (*pb.Done, error) {
	if h.tries.Load() > 1 || h.refusal == 0 {
		return new(pb.Done), nil
	}
	refused, err := status.New(codes.Unavailable, "").WithDetails(&pb.Problem{Code: h.refusal, Fate: pb.Fate_FATE_REFUSED})
	if err != nil {
		return nil, err
	}
	return nil, refused.Err()
}

func (h *hiccup) serve(t *testing.T) Servers {
	service := grpc.NewServer()
	pb.RegisterOperatorServer(service, h)
	server := httptest.NewUnstartedServer(service)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	config, err := clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 3, Machines: 6, Port: 1, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range config.Servers {
		config.Servers[i].Door = server.Listener.Addr().String()
	}
	servers := Servers{Config: config, Operator: server.Client().Transport.(*http.Transport).TLSClientConfig}
	servers.Operator.ServerName = "example.com" // as in its certificate
	return servers
}

func TestAMoveOutlastsAMomentInWhichTheLeadCannotBePassedOn(t *testing.T) {
	shorttest.Skip(t)
	for name, c := range map[string]struct {
		*hiccup
		passes bool
	}{
		"an election":           {&hiccup{role: "candidate"}, true},
		"a leader that is new":  {&hiccup{role: "catching up"}, true},
		"a late successor":      {&hiccup{refusal: pb.Code_CODE_UNAVAILABLE}, true},
		"a lead that has moved": {&hiccup{refusal: pb.Code_CODE_NOT_FOUND}, true},
		"a disk in doubt":       {&hiccup{role: "rejoining"}, false},
		"a revoked operator":    {&hiccup{refusal: pb.Code_CODE_REVOKED}, false},
	} {
		servers := c.serve(t)
		err := Patiently(t.Context(), func() error {
			c.tries.Add(1)
			return servers.Prepare(t.Context(), servers.Config.MoveOf(0, 1, 4))
		})
		if tries := c.tries.Load(); (err == nil) != c.passes || (tries == 2) != c.passes {
			t.Errorf("%s: after %d tries it says %v", name, tries, err)
		}
	}
}

func TestALeadThatMovesByItselfDuringAHandoverIsNoRefusal(t *testing.T) {
	shorttest.Skip(t)
	h := &hiccup{refusal: pb.Code_CODE_NOT_FOUND}
	servers := h.serve(t)
	for leader, want := range map[uint32]error{1: nil, 2: client.NotFound} {
		err := servers.ask(t.Context(), 1, func(ctx context.Context, line *client.Server) error {
			return HandOver(ctx, line, client.ServerState{Server: 1, Leader: leader}, 0)
		})
		if !errors.Is(err, want) {
			t.Errorf("if server %d led at first, server 1's handover gives %v", leader, err)
		}
	}
}

func TestARefusalThatLastsIsGivenAndOneInDoubtIsNotRepeated(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		for refusal, want := range map[*client.Error]time.Duration{{Code: client.Unavailable}: passesWithin, {Code: client.Unavailable, Unknown: true}: 0} {
			began := time.Now()
			err := Patiently(t.Context(), func() error { return passingIf(refusal, client.Unavailable) })
			if took := time.Since(began); !errors.Is(err, refusal) || took != want {
				t.Errorf("%+v gave %v after %v", *refusal, err, took)
			}
		}
	})
}
