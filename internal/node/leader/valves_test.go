package leader

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// Bursts of payments, some with a voter that never votes, meet a log whose delay and load change at random.
func TestWhatAValveLetsInIsFinishedAndWhatItRefusesNeverBegins(t *testing.T) {
	for seed := range uint64(4) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig()
		r.Swamped = func() bool { return random.IntN(20) > 0 }
		asked := map[uint64]domain.PaymentID{}
		var delay time.Duration
		for step := range 600 {
			if step%50 == 10 {
				delay = time.Duration(100+random.IntN(200)) * time.Millisecond
			} else if step%50 == 0 && random.IntN(2) == 0 {
				delay = 0
			}
			for n := random.IntN(100); n > 0 && step < 400; n-- {
				k := shardtest.Transfer(hostile, r.tags, 1, 2, 1)
				pay := k.Request.(*call.Pay)
				pay.Wait = random.IntN(4) > 0
				if random.IntN(10) == 0 {
					pay.Terms.Voters = []domain.TerminalID{honest}
				}
				asked[r.ask(k, time.Second)] = pay.ID
			}
			r.time += 10 * time.Millisecond
			r.Propose()
			for len(r.inFlight) > 0 && r.now().Sub(r.Oldest().Lease) > delay {
				r.Applied(r.shard.Apply(r.Oldest()))
			}
			r.Tend()
		}

		refused := 0
		for tag, id := range asked {
			problem, _ := r.answers[tag].(*domain.Problem)
			if began := r.shard.Coordinator.Find(id) != nil; r.answers[tag] == nil || began != (problem == nil) {
				t.Fatalf("seed %d: payment %v was answered %v, and began is %v", seed, id, r.answers[tag], began)
			}
			if problem != nil && problem.Reason == domain.Overloaded {
				refused++
			}
		}
		if refused == 0 || r.valves.byMember.Total() != 0 || r.valveOf(0).Room() <= 0 {
			t.Errorf("seed %d: %d were refused, %d are still counted, and there is room for %d", seed, refused, r.valves.byMember.Total(), r.valveOf(0).Room())
		}
	}
}

func TestAShardsDelayIsForgottenOnceItFallsSilent(t *testing.T) {
	r, _ := rigWithALink()
	r.receiveLink(1, &peer.Link{Delay: time.Second})
	r.pass(time.Second)
	narrowed := r.valveOf(1).Room()
	r.pass(stalledAfter)
	if room := r.valveOf(1).Room(); narrowed == math.MaxInt32 || room != math.MaxInt32 {
		t.Errorf("its valve had room for %d, and then for %d", narrowed, room)
	}
}
