package leader

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAReadThatWasQueuedInAStallIsRefusedOnceTheShardKnowsThatItWentBack(t *testing.T) {
	r := newRig()
	r.Log = slog.New(slog.DiscardHandler)
	r.ask(shardtest.Transfer(honest, 1, 2, 1, 1), time.Second)
	r.time += tickEvery
	r.Propose()
	r.time += stalledAfter + time.Second
	read := r.ask(call.Call{Caller: honest, Request: &call.GetAccount{OnAccount: call.OnAccount{Account: 2}}}, time.Second)
	r.NoteWentBack()
	r.EarlyAnswers()()
	if r.answers[read] == nil || r.served(read) {
		t.Errorf("it got %v", r.answers[read])
	}
}
