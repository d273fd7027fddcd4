package door

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A slowLine sends 16 kB a second.
type slowLine struct{ net.Conn }

func (l slowLine) Write(b []byte) (int, error) {
	for packet := range slices.Chunk(b, 400) {
		if _, err := l.Conn.Write(packet); err != nil {
			return 0, err
		}
		time.Sleep(25 * time.Millisecond)
	}
	return len(b), nil
}

func TestACallerIsToldThatItsBatchIsStillComingIn(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		config, line := must(r.authority.Issue(alice)).ClientTLS(), slowLine{must(net.Dial("tcp", r.address))}
		defer line.Close()
		var s stream
		if r.frames {
			config.NextProtos = []string{frame.Protocol}
			secure := tls.Client(line, config)
			s.batches = &framesClient{secure, frame.Reader{From: secure, Limit: frame.MaxSize}}
		} else {
			channel := must(grpc.NewClient(r.address, grpc.WithTransportCredentials(credentials.NewTLS(config)),
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return line, nil })))
			t.Cleanup(func() { channel.Close() })
			s.batches = must(pb.NewClearingClient(channel).Connect(t.Context()))
		}
		s.Send(&pb.ClientBatch{Hello: new(pb.Hello)})
		must(s.Recv())
		go s.send(payRequests(1024)...)
		for got := new(pb.ServerBatch); got.BehindMs < 300; {
			got = must(s.Recv())
			if len(got.Responses) > 0 {
				t.Fatal("it was told nothing until all had come")
			}
		}
	})
}

func TestAnOverlongListIsNotParked(t *testing.T) {
	r := newRig(t)
	r.backend.answerWith(hold)
	s := r.connect(alicesGateway, false)
	s.send(payRequests(int(s.welcome.Window))...)
	got := s.do(&pb.Request{Body: &pb.Request_SetInviters{SetInviters: &pb.SetInvitersRequest{Members: make([]uint32, 10_000)}}})
	wantRefusal(t, got.GetProblem(), pb.Code_CODE_TOO_LARGE)
}
