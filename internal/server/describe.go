package server

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (s *server) Describe(ctx context.Context) (*pb.ServerState, error) {
	state, view, err := s.Measure(ctx)
	if err != nil {
		return nil, err
	}
	state.SlowPayments = s.slowPayments()
	state.Keys = s.describeKeys()
	state.Shards = uint32(s.topology.Shards())
	state.NoFourthParty = s.current().NoFourthParty()
	state.Servers = s.current().Doors()
	return state, view.Fill(state)
}

// Measure returns the server's state, and its metrics apart.
func (s *server) Measure(ctx context.Context) (*pb.ServerState, metrics.View, error) {
	type description struct {
		state    *pb.ServerState
		readings []metric.Reading
		rates    []admission.Rate
	}
	d, err := onReplica(ctx, s, func() description {
		status, readings := s.replica.Describe()
		state := &pb.ServerState{Server: uint32(s.self.ID), Shard: uint32(s.self.Shard), Role: status.Role, Term: status.Term,
			Leader: uint32(status.Leader), LastIndex: status.LastIndex, AppliedIndex: status.AppliedIndex,
			HealthProblems: slices.Concat(status.HealthProblems, s.disk.healthProblems(), s.keyProblems(), s.registerProblems(), s.fileProblems()), StateVersion: s.stateVersion(status),
			Versions: &pb.Versions{Release: s.Release.Name, Newest: uint32(s.Release.Newest),
				Current: uint32(s.replica.Shard.Version), OldestNeeded: uint32(s.replica.OldestVersion())}}
		return description{state, readings, s.replica.Rates()}
	})
	if err != nil {
		return nil, metrics.View{}, err
	}
	byMember := memberReadings(append(d.rates, s.door.Rates()...))
	return d.state, s.registry.View(append(d.readings, byMember...)...), nil
}

func (s *server) declareMetrics(r *metrics.Registry) {
	s.disk.declareMetrics(r)
	r.Func("trust_version", "The version of the ca.pem that this server uses. It rises with every rotation, retirement and revocation of a server.",
		func() int64 { return int64(s.keeper.OnDisk().Version()) })
	r.Func("peer_bytes_sent_total", "Bytes that this server has sent to other servers, before encryption.", s.transport.BytesSent.Load)
	r.Func("peer_packets_sent_total", "Packets that this server has sent to other servers. Each is a batch of messages.", s.transport.PacketsSent.Load)
	r.Func("peer_copies_total", "Packets that this server has also sent through a relay, because their path was late.", func() int64 { return s.node.Mesh.Copies.Load() })
	r.Func("cpu_us_total", "Processor time that this process has used, in user and system mode.", func() int64 { return processorTime().Microseconds() })
	r.Func("rss_bytes", "This process's resident memory, or 0 where the system does not report it.", residentBytes)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func residentBytes() int64 {
	var size, resident int64
	if pages, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(pages), &size, &resident) // if it fails, the figure is zero
	}
	return resident * int64(os.Getpagesize())
}
