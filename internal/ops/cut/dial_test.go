package cut

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A pileUp is a server whose open payments credit 300,000 accounts.
type pileUp struct{ pb.UnimplementedOperatorServer }

func (pileUp) SummariseCut(context.Context, *pb.SummariseCutRequest) (*pb.CutSummary, error) {
	return &pb.CutSummary{Credited: slices.Repeat([]*pb.CreditedAccount{{Account: 4e15, Currency: "EUR"}}, 300_000)}, nil
}

func TestTheSummaryOfAPileUpCanBeRead(t *testing.T) {
	shorttest.Skip(t)
	service := grpc.NewServer()
	pb.RegisterOperatorServer(service, pileUp{})
	server := httptest.NewUnstartedServer(service)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	conn, err := dial(server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := pb.NewOperatorClient(conn).SummariseCut(t.Context(), &pb.SummariseCutRequest{}); err != nil {
		t.Error(err)
	}
}
