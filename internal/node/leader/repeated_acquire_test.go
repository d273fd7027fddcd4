package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// passWithSlowSyncs applies each entry only some time after it was proposed.
func (r *rig) passWithSlowSyncs(d, sync time.Duration) {
	type flying struct {
		entry *shard.Entry
		lands time.Duration
	}
	var log []flying
	for end := r.time + d; r.time < end || len(log) > 0; r.time += step {
		if r.time < end {
			if e := r.Propose(); e != nil {
				log = append(log, flying{e, r.time + sync})
			}
		}
		for len(log) > 0 && log[0].lands <= r.time {
			r.Applied(r.shard.Apply(log[0].entry))
			log = log[1:]
		}
		r.Tend()
	}
}

// The repeat comes at each moment around the end of the waiter's grace. It may come too late, but then it must not be told a place.
func TestARepeatedAcquireKeepsThePlaceThatItIsTold(t *testing.T) {
	for name, silentWaiter := range map[string]func() *rig{
		"in the queue": func() *rig {
			r, _ := rigWithAWaiter()
			return r
		},
		"set aside in a cut": func() *rig {
			r, _ := rigWithAWaiter()
			r.Network = darkNetwork{rigNetwork{r}, map[domain.MachineID]bool{2: true, 3: true}}
			r.passInSteps(grace + time.Second)
			r.Network = rigNetwork{r}
			return r
		},
	} {
		told := 0
		for silence := grace - 2*time.Second; silence < grace+2*time.Second; silence += 50 * time.Millisecond {
			r := silentWaiter()
			r.passInSteps(silence)
			repeat := r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: onAccount, Ticket: 2, Serial: 2, TTL: time.Minute, WaitLimit: time.Hour}}, 1500*time.Millisecond)
			r.passWithSlowSyncs(2*time.Second, 400*time.Millisecond)
			if !r.served(repeat) {
				continue
			}
			told++
			if !r.hasClaim(2) {
				t.Errorf("%s: after a silence of %v it was told %+v, and dropped", name, silence, r.answers[repeat])
			}
		}
		if told == 0 {
			t.Errorf("%s: no repeat was told a place", name)
		}
	}
}

func TestARepeatedAcquireThatIsShedShowsLife(t *testing.T) {
	r, waits := rigWithAWaiter()
	r.Limits.Budget.OtherWork = 1
	r.ask(call.Call{Caller: honest, Request: &call.Statement{OnAccount: call.OnAccount{Account: 2}, Limit: domain.MaxPage}}, time.Second)
	for range 2 * grace / time.Second {
		r.passInSteps(tickEvery)
		repeat := r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: onAccount, Ticket: 2, Serial: 2, TTL: time.Minute, WaitLimit: time.Hour}}, 500*time.Millisecond)
		r.passInSteps(time.Second)
		if !refusedAs(domain.Overloaded)(r.answers[repeat]) {
			t.Fatalf("a repeat beyond its member's budget got %+v", r.answers[repeat])
		}
	}
	if !waits() {
		t.Error("a waiter that asked every second was dropped")
	}
}
