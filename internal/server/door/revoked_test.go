package door

import (
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The calls come from the server's own list, so a service that is added later is tried too.
func TestARevokedCallerIsServedNothing(t *testing.T) {
	r := newRig(t)
	conn := r.dial(alice)
	must(pb.NewClearingClient(conn).Pay(t.Context(), pay(1)))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: must(r.authority.Issue(alice)).ClientTLS()}}
	defer web.CloseIdleConnections()
	r.backend.with(func() { r.backend.revoked = alice.Terminal })

	paths := []string{"/no.Such/Call"}
	for service, info := range r.door.grpc.GetServiceInfo() {
		for _, m := range info.Methods {
			paths = append(paths, "/"+service+"/"+m.Name)
		}
	}
	for _, path := range paths {
		stream := must(conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, path))
		stream.SendMsg(&pb.Done{})
		stream.CloseSend()
		if err := stream.RecvMsg(&pb.Done{}); problemIn(err).GetCode() != pb.Code_CODE_REVOKED {
			t.Errorf("over gRPC, %s got %v", path, err)
		}
		response := must(web.Post("https://"+r.address+path, "application/json", nil))
		response.Body.Close()
		if response.StatusCode != http.StatusUnauthorized {
			t.Errorf("as JSON, %s got %s", path, response.Status)
		}
	}
}

func TestARevokedCallerKeepsNeitherAConnectionNorItsRate(t *testing.T) {
	r := newRig(t)
	gateway := identity.Gateway(alice.Terminal)
	r.backend.with(func() { r.backend.revoked = gateway.Terminal })
	r.clearing(gateway).Pay(t.Context(), pay(1))
	c, now := r.door.caller(gateway.Terminal), r.door.now()
	if doomed := c.sweep(now+time.Minute, r.door.Keys.Trust()); len(doomed) != 1 {
		t.Errorf("%d connections are to be dropped", len(doomed))
	}
	if debt := r.door.spendBytes(c, maxMessage, now); debt < time.Second {
		t.Errorf("a megabyte costs it only %v", debt)
	}
}

func TestReflectionIsChargedForItsAnswers(t *testing.T) {
	r := newRig(t)
	s := must(reflectionpb.NewServerReflectionClient(r.dial(alice)).ServerReflectionInfo(t.Context()))
	request := &reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "tollgate.v1.Clearing"}}
	began, pulled := time.Now(), 0
	// A terminal may move maxMessage at once, and as much again each second.
	for pulled < maxMessage*3/2 {
		s.Send(request)
		pulled += proto.Size(must(s.Recv()))
	}
	if took := time.Since(began); took < time.Second/2 {
		t.Errorf("it pulled %d bytes in %v", pulled, took)
	}
}
