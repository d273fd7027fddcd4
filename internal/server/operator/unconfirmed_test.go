package operator

import (
	"context"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A doubtingBackend gives that verdict on every operator.
type doubtingBackend struct {
	Backend
	verdict error
}

func (b doubtingBackend) ConfirmOperator(context.Context, domain.TerminalID) error { return b.verdict }
func (doubtingBackend) Top(context.Context, int) (*pb.Costs, error)                { return &pb.Costs{}, nil }
func (doubtingBackend) Describe(context.Context) (*pb.ServerState, error) {
	return &pb.ServerState{Server: 1, SlowPayments: []*pb.SlowPayment{{}}}, nil
}

func TestAnUnconfirmedOperatorLearnsOfNoMemberOrPayment(t *testing.T) {
	for _, verdict := range []error{nil, domain.Refuse(domain.Revoked, "elsewhere"), domain.Refuse(domain.Unavailable, "alone")} {
		o := Service{Topology: topology, Backend: doubtingBackend{verdict: verdict}}
		if _, p := o.Serve(t.Context(), fakeCaller{}, &pb.TopRequest{}); (p == nil) != (verdict == nil) {
			t.Errorf("with the verdict %v, Top got %v", verdict, p)
		}
		out, p := o.Serve(t.Context(), fakeCaller{}, &pb.DescribeRequest{})
		if state, _ := out.(*pb.ServerState); p != nil || state.GetServer() != 1 || (len(state.SlowPayments) > 0) != (verdict == nil) {
			t.Errorf("with the verdict %v, Describe got {%v} and %v", verdict, state, p)
		}
	}
}

type rotatingBackend struct{ doubtingBackend }

func (rotatingBackend) Describe(context.Context) (*pb.ServerState, error) {
	return &pb.ServerState{Keys: &pb.Keys{BehindCount: 1, Behind: []*pb.Terminal{{Member: 7, Number: 1}}}}, nil
}

func TestAnUnconfirmedOperatorIsNotToldWhoIsBehindInARotation(t *testing.T) {
	for verdict, named := range map[error]int{nil: 1, domain.Refuse(domain.Revoked, "elsewhere"): 0} {
		o := Service{Topology: topology, Backend: rotatingBackend{doubtingBackend{verdict: verdict}}}
		out, p := o.Serve(t.Context(), fakeCaller{}, &pb.DescribeRequest{})
		if state, _ := out.(*pb.ServerState); state.GetKeys().GetBehindCount() != 1 || len(state.Keys.Behind) != named {
			t.Errorf("with the verdict %v, Describe got {%v} and %v", verdict, state, p)
		}
	}
}
