package door

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/operator"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const outsideRole = "may not call"

// The operator with every power has the same number and connects first, so a role that the door kept by number would be its.
func TestARoleHoldsOverGRPCJSONAndStreams(t *testing.T) {
	r := newRig(t)
	must(pb.NewOperatorClient(r.dial(admin)).Describe(t.Context(), &pb.DescribeRequest{}))
	for _, role := range []identity.Role{identity.RoleReader, identity.RoleServers, identity.RoleAccounts} {
		who := identity.Identity{Role: role, Terminal: admin.Terminal}
		conn := r.dial(who)
		web := &http.Transport{TLSClientConfig: must(r.authority.Issue(who)).ClientTLS()}
		defer web.CloseIdleConnections()
		for _, service := range services {
			for m := range methodsOf(service) {
				if slices.Contains(operator.Roles[string(m.Name())], role) {
					continue
				}
				path := fmt.Sprintf("/%s/%s", service.FullName(), m.Name())
				if err := conn.Invoke(t.Context(), path, m.input.New().Interface(), new(pb.Done)); !strings.Contains(fmt.Sprint(err), outsideRole) {
					t.Errorf("%s called %s over gRPC, and got %v", role, path, err)
				}
				response := must((&http.Client{Transport: web}).Post("https://"+r.address+path, "application/json", nil))
				if body := must(io.ReadAll(response.Body)); !bytes.Contains(body, []byte(outsideRole)) {
					t.Errorf("%s called %s as JSON, and got %s", role, path, body)
				}
				response.Body.Close()
			}
		}

		stream := must(pb.NewClearingClient(conn).Connect(t.Context()))
		batch, names := &pb.ClientBatch{Hello: &pb.Hello{}}, map[uint64]string{}
		for _, request := range everyRequest() {
			batch.Requests = append(batch.Requests, request)
			names[request.Tag] = wire.MethodOf(wire.BodyOf(request))
		}
		if err := stream.Send(batch); err != nil {
			t.Fatal(err)
		}
		for len(names) > 0 {
			for _, response := range must(stream.Recv()).Responses {
				roles, listed := operator.Roles[names[response.Tag]]
				refused := strings.Contains(response.GetProblem().GetMessage(), outsideRole)
				if !listed || refused == slices.Contains(roles, role) {
					t.Errorf("%s sent %s on a stream, and got %v", role, names[response.Tag], response)
				}
				delete(names, response.Tag)
			}
		}
	}
}

// everyRequest returns an empty request of each kind that a stream takes.
func everyRequest() (all []*pb.Request) {
	bodies := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for i := range bodies.Len() {
		request := &pb.Request{Tag: uint64(i + 1)}
		request.ProtoReflect().Mutable(bodies.Get(i))
		all = append(all, request)
	}
	return all
}

func TestWhatAReaderMayCallChangesNothing(t *testing.T) {
	for _, service := range services {
		for m := range methodsOf(service) {
			request, _ := wire.RequestIn(topology, admin.Terminal, m.input.New().Interface())
			if _, feed := request.(*wire.Feed); request == nil || feed {
				continue
			}
			if refunds, wrapped := request.(*wire.GetRefunds); wrapped {
				request = &refunds.Status
			}
			if operator.Permit(identity.RoleReader, string(m.Name()), nil) == nil && !call.Reads(request) {
				t.Errorf("a reader may call %s", m.Name())
			}
		}
	}
}

func TestOnlyAnOperatorWithEveryPowerRevokesAnOperator(t *testing.T) {
	r := newRig(t)
	r.backend.answerWith(func(call.Call) call.Answer { return &domain.Done{} })
	limited := identity.Identity{Role: identity.RoleAccounts, Terminal: domain.Terminal(0, 2)}
	for _, test := range []struct {
		who     identity.Identity
		member  uint32
		allowed bool
	}{{limited, 1, true}, {limited, 0, false}, {admin, 0, true}} {
		_, err := pb.NewOperatorClient(r.dial(test.who)).Revoke(t.Context(), &pb.RevokeRequest{Terminal: &pb.Terminal{Member: test.member, Number: 3}})
		if (err == nil) != test.allowed {
			t.Errorf("%s revoked %d.3, and got %v", test.who, test.member, err)
		}
	}
}
