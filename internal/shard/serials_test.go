package shard_test

import (
	"math"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

const year = 365 * 24 * time.Hour

// A leaser is one terminal of two shards, whose clocks say that it is about 2030.
type leaser struct {
	*shardtest.Cluster
	t *testing.T
}

func newLeaser(t *testing.T) leaser {
	l := leaser{shardtest.New(t, 2), t}
	l.Now.Wall = domain.WallTime(60 * year)
	for shard := range domain.ShardID(2) {
		l.Open(l.Account(shard, 1), shardtest.Euros(1, 0))
	}
	return l
}

func (l leaser) on(shard domain.ShardID) call.OnResource {
	return call.OnResource{Resource: domain.Resource{Account: l.Account(shard, 1)}}
}

func (l leaser) call(request call.Request) *domain.Problem {
	problem, _ := l.Call(call.Call{Caller: domain.Terminal(1, 1), Request: request}).(*domain.Problem)
	return problem
}

func (l leaser) acquire(shard domain.ShardID, serial domain.Serial) *domain.Problem {
	return l.call(&call.Acquire{OnResource: l.on(shard), Ticket: 1, Serial: serial})
}

func (l leaser) withdraw(shard domain.ShardID, serial domain.Serial) *domain.Problem {
	return l.call(&call.Release{OnResource: l.on(shard), Ticket: 1, Serial: serial})
}

// leaseAsAClient goes on above whatever refuses it, and never lowers its serial. It must get a lease at its second try.
func (l leaser) leaseAsAClient(shard domain.ShardID, serial domain.Serial) domain.Serial {
	l.t.Helper()
	if problem := l.acquire(shard, serial); problem != nil {
		l.Advance(time.Millisecond)
		serial = max(serial+1, domain.Serial(problem.Current)+2000)
	}
	if problem := l.acquire(shard, serial); problem != nil {
		l.t.Fatalf("shard %d refuses serial %d: %v", shard, serial, problem)
	}
	return serial
}

func TestNoSerialStopsATerminalLeasing(t *testing.T) {
	for name, present := range map[string]func(leaser, domain.ShardID, domain.Serial) *domain.Problem{
		"in a withdrawal": leaser.withdraw,
		"in an attempt":   leaser.acquire, // all but the first are retries of one that holds
	} {
		for _, jump := range []time.Duration{0, -year} {
			t.Run(name+"/"+jump.String(), func(t *testing.T) {
				l := newLeaser(t)
				// A thief finds the highest serial that is accepted, bit by bit, and then does so again.
				var highest domain.Serial
				for range 2 {
					for step := domain.Serial(1 << 62); step > 0; step /= 2 {
						if highest <= math.MaxInt64-step && present(l, 0, highest+step) == nil {
							highest += step
						}
					}
				}
				l.Advance(domain.DefaultLease)
				l.Now.Wall += domain.WallTime(jump)

				serial := l.leaseAsAClient(0, 1)
				if serial <= highest {
					t.Fatalf("serial %d was granted after %d had ended", serial, highest)
				}
				if jump == 0 {
					l.leaseAsAClient(1, serial+1)
				}
			})
		}
	}
}

func TestSerialsFromAWrongClockAreAccepted(t *testing.T) {
	l := newLeaser(t)
	for _, years := range []domain.Serial{1, 60, 70, 10_000} {
		if problem := l.acquire(0, years*domain.Serial(year.Microseconds())); problem != nil {
			t.Errorf("a clock at %d years since 1970: %v", years, problem)
		}
		l.Advance(domain.DefaultLease)
	}
}
