package server

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func newRecorder(r *metrics.Registry) *trace.Recorder {
	recorder := new(trace.Recorder)
	r.Histograms("stage_seconds", "The time that payments spent in each stage, which tollgate slow --help explains.", "stage", recorder.Histograms)
	return recorder
}

func (s *server) TakeSamples() []trace.Sample { return s.node.Trace.TakeSamples() }

func (s *server) slowPayments() (slow []*pb.SlowPayment) {
	now := s.node.Clock.Now()
	for _, p := range s.node.Trace.Slowest(now) {
		out := &pb.SlowPayment{Id: wire.IDOut(&p.ID), EndedAtUs: time.Now().Add(p.Ended - now).UnixMicro(),
			WaitUs: p.Wait().Microseconds(), StagesUs: map[string]int64{}}
		for stage, took := range p.Stages[:trace.Answer+1] {
			if took > 0 {
				out.StagesUs[trace.Stages[stage].Name] = took.Microseconds()
			}
		}
		if p.Voter != 0 {
			out.LastVoter = wire.TerminalOut(p.Voter)
		}
		for _, shard := range p.Shards {
			out.AwaitedShards = append(out.AwaitedShards, uint32(shard))
		}
		slow = append(slow, out)
	}
	return slow
}
