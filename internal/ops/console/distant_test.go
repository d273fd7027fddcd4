package console

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A distantServer leads shard 0, and takes a round trip for each answer.
type distantServer struct {
	pb.OperatorClient
	trip time.Duration
}

func (s distantServer) travel(ctx context.Context) error {
	select {
	case <-time.After(s.trip):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s distantServer) Describe(ctx context.Context, _ *pb.DescribeRequest, _ ...grpc.CallOption) (*pb.ServerState, error) {
	return &pb.ServerState{Replicas: []*pb.ReplicaState{{Role: "leader"}}}, s.travel(ctx)
}

func (s distantServer) Top(ctx context.Context, _ *pb.TopRequest, _ ...grpc.CallOption) (*pb.Costs, error) {
	return new(pb.Costs), s.travel(ctx)
}

func (s distantServer) Survey(ctx context.Context, _ *pb.SurveyRequest, _ ...grpc.CallOption) (*pb.ShardSurvey, error) {
	if err := s.travel(ctx); err != nil {
		return nil, err
	}
	return new(pb.ShardSurvey), nil
}

func TestAServerThatIsNearEnoughToBeUpIsSurveyed(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var s serverView
		s.refresh(distantServer{trip: lookTimeout - time.Millisecond})
		if s.Down != "" || len(s.Surveys) != 1 || s.Costs.Message == nil {
			t.Errorf("the view is %+v", s)
		}
	})
}
