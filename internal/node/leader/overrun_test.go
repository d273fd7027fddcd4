package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAJumpOfTheWallClockAbortsNothingAndHidesNoOverrun(t *testing.T) {
	// A leader that is alone in jumping leaves it out of its stamps, so only the second case tries the deadlines.
	for _, othersJump := range []bool{false, true} {
		r := newRig()
		if othersJump {
			r.OtherClocks = func(clocks []domain.WallTime) []domain.WallTime { return append(clocks, r.Wall(), r.Wall()) }
		}
		propose := func(key uint64) {
			r.ask(shardtest.Transfer(hostile, key, 1, 2, 1, honest), time.Second)
			r.pass(0)
		}
		propose(1)
		r.jump = time.Hour
		r.pass(tickEvery)
		if stamped := time.Duration(r.shard.Now.Wall) > time.Hour; stamped != othersJump {
			t.Errorf("with othersJump %v, the stamp is %v", othersJump, time.Duration(r.shard.Now.Wall))
		}
		if r.Tally.Aborted != 0 || r.Tally.Overrun != 0 {
			t.Errorf("after a jump, the tally is %+v, want no abort and no overrun", *r.Tally)
		}
		r.pass(17*time.Second - tickEvery)
		if r.Tally.Overrun != 7*time.Second {
			t.Errorf("a payment from before the jump was aborted 7 s late, and the overrun is %v", r.Tally.Overrun)
		}
		propose(2)
		r.pass(19 * time.Second)
		if r.Tally.Overrun != 9*time.Second {
			t.Errorf("a payment from after the jump was aborted 9 s late, and the overrun is %v", r.Tally.Overrun)
		}
	}
}

func TestABacklogOfOverduePaymentsSkipsThePace(t *testing.T) {
	r := newRig()
	const pile = 10_000
	for key := range uint64(pile) {
		r.ask(shardtest.Transfer(hostile, key, 1, 2, 1, domain.Terminal(2, 1+uint32(key%1000))), time.Second)
		r.pass(0)
	}
	r.pace.beat.Set(time.Millisecond)
	before := r.Tally.Entries
	r.pass(time.Minute) // and no more time passes
	if entries := r.Tally.Entries - before; r.Tally.Aborted != pile || entries != 10 {
		t.Errorf("%d of %d were aborted, in %d entries", r.Tally.Aborted, pile, entries)
	}
}

func TestOnlyFullEntriesOfCallsSkipThePace(t *testing.T) {
	r := newRig()
	r.pace.beat.Set(time.Millisecond)
	const full = 2 * beat.Burst
	for key := range uint64(full*maxCost + 1) {
		r.ask(shardtest.Transfer(domain.Terminal(domain.MemberID(1+key%50), 1), key, 1, 2, 1), time.Second)
		if key%maxCost == maxCost-1 {
			r.pass(0)
		}
	}
	r.pass(0)
	if r.Tally.Entries != full || r.queue.Len() != 1 {
		t.Errorf("with the clock stopped there were %d entries and %d calls left, want %d and 1", r.Tally.Entries, r.queue.Len(), full)
	}
}

func TestAHolderThatQueuesAgainSharesTheNextReleasesEntry(t *testing.T) {
	const round, waiters = 500 * time.Microsecond, 6
	r := newRig()
	lock := call.OnResource{Resource: domain.Resource{Owner: honest.Member(), Name: "hot"}}
	join := func(n int) uint64 {
		return r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: lock, Ticket: domain.Ticket(n), Serial: domain.Serial(n), TTL: time.Minute, WaitLimit: time.Minute}}, time.Second)
	}
	for n := 1; n <= waiters; n++ {
		join(n)
		r.slowRound(round, 0)
		r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: lock, Ticket: domain.Ticket(n), Wait: true, Renews: true}}, time.Second)
	}
	var joined uint64
	for n := 1; n < waiters; n++ {
		before := r.Tally.Entries
		released := r.ask(call.Call{Caller: honest, Request: &call.Release{OnResource: lock, Token: domain.Token(n)}}, time.Second)
		r.slowRound(round, 0)
		joined = join(waiters + n)
		r.slowRound(round, 0)
		if entries := r.Tally.Entries - before; !r.served(released) || n > 1 && entries != 1 {
			t.Fatalf("release %d got %v, and took %d entries", n, r.answers[released], entries)
		}
	}
	r.pass(longestRide)
	if !r.served(joined) {
		t.Error("the queue has stopped, and a call still waits for its next release")
	}
}

func TestALargerServerMakesLargerEntries(t *testing.T) {
	for threads, want := range map[int]int{1: 256, 2: 512, 64: 1024} {
		r := newRig()
		r.Threads = threads
		for key := range uint64(2000) {
			r.ask(shardtest.Transfer(domain.Terminal(1, 1), key, 1, 2, 1), time.Second)
		}
		if got := len(r.Propose().Calls); got != want {
			t.Errorf("with %d threads an entry had %d calls, want %d", threads, got, want)
		}
	}
}

// A shard may have 500,000 authorisations, so the promised 5 s need 100,000 expiries a second, or an entry every 10 ms.
func TestSlowRoundsHaveMoreOverdueEntriesInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		wait, apply time.Duration
		inFlight    int
	}{
		"quick rounds":    {2 * time.Millisecond, 0, fullInFlight},
		"rounds of 60 ms": {60 * time.Millisecond, 0, 12},
		"a busy leader":   {2 * time.Millisecond, 30 * time.Millisecond, fullInFlight},
	} {
		r := newRig()
		pile := &shard.Entry{Version: r.version, Limits: &r.Limits.Shard}
		for n := range uint64(20_000) {
			k := shardtest.Transfer(hostile, n, 1, 2, 1, domain.Terminal(9, uint32(n+1)))
			k.Request.(*call.Pay).Terms.VoteTimeout = time.Second
			pile.Calls = append(pile.Calls, k)
		}
		r.shard.Apply(pile)
		r.time += time.Second

		var entries []*shard.Entry
		for range 3 {
			entries = nil
			for e := r.Propose(); e != nil; e = r.Propose() {
				entries = append(entries, e)
			}
			r.time += test.wait
			for _, e := range entries {
				r.NoteReplicated()
				r.time += test.apply
				r.Applied(r.shard.Apply(e))
			}
		}
		if len(entries) != test.inFlight {
			t.Errorf("%s: %d entries were in flight, want %d", name, len(entries), test.inFlight)
		}
	}
}
