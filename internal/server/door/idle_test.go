package door

import (
	"runtime"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// BenchmarkIdleConnection measures what the door keeps for a terminal that is
// silent. Only the other ends' sockets are counted with it. Run it with -benchtime 5000x.
func BenchmarkIdleConnection(b *testing.B) {
	b.Run("standby", func(b *testing.B) { idleConnections(b, &pb.Hello{StandbyFor: 2}) })
	b.Run("listener", func(b *testing.B) { idleConnections(b, &pb.Hello{Listen: true}, payRequest(1)) })
}

func idleConnections(b *testing.B, hello *pb.Hello, requests ...*pb.Request) {
	r := newRig(b)
	inUse := func() (m runtime.MemStats) {
		for range 3 { // each collection halves a stack at most
			runtime.GC()
		}
		runtime.ReadMemStats(&m)
		return m
	}
	before := inUse()
	for n := range uint32(b.N) {
		s := stream{batches: r.dialFrames(identity.Terminal(domain.Terminal(1, n+1)))}
		s.Send(&pb.ClientBatch{Hello: hello})
		must(s.Recv())
		s.send(requests...)
		s.responses(len(requests))
	}
	after := inUse()
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(b.N), "heap-B/conn")
	b.ReportMetric(float64(after.StackInuse-before.StackInuse)/float64(b.N), "stack-B/conn")
}
