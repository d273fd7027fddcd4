package router

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestTheDoorsStageIsAllButTheTimeAtTheLeader(t *testing.T) {
	r := newRig(t)
	r.Trace = new(trace.Recorder)
	began := r.now
	r.submit(shardtest.Transfer(alice, 1, 1, 2, 1).Request)
	r.run(300 * time.Millisecond)
	r.elect(2, 5)
	r.run(100 * time.Millisecond)
	const held = 70 * time.Millisecond
	r.Receive(2, &peer.Reply{Tag: r.asks[0].Tag, Held: held, Answer: new(domain.Payment)})
	if got, want := r.Trace.Slowest(r.now), r.now-began-held; len(got) != 1 || got[0].Wait() != want {
		t.Errorf("the trace is %v, and should have one wait of %v", got, want)
	}
}
