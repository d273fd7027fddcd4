package commit

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// maxWobble is the most by which stamps move against lease time because clocks that agree are not quite equal.
	maxWobble = time.Second
	// leastLag is the least by which a leader corrects its stamps. Less is the noise of reading two clocks.
	leastLag = 100 * time.Millisecond
)

// gaps is what the deadline clock keeps in order to count the time between leaders once, and only once.
type gaps struct {
	// gained is how far stamps have wobbled back. When they make that up, no time has passed. Otherwise: one
	// replica's clock is a little ahead; each time that it takes over, every deadline comes that much closer.
	gained time.Duration
	// Invariant (termination): at most doubt has passed without being counted, all of it
	// before the deadline clock showed doubtedAt. It is counted as soon as the stamps show it.
	doubt     time.Duration
	doubtedAt domain.LeaseTime
}

func (g *gaps) Fields(c *codec.Coder) {
	codec.Int(c, &g.gained)
	codec.Int(c, &g.doubt)
	codec.Int(c, &g.doubtedAt)
}

// Advance moves the deadline clock. The shard calls it before it changes Now.
//
// Lease time leaves out the time between leaders, so a new leader's first entry goes by the wall clock. If that
// leader is in doubt, it stamps the earliest that the time can be, and the rest is counted when later stamps
// show it. At any other time, a leap of the stamps means that clocks have been set, and does not count.
func (c *Coordinator) Advance(to domain.Stamp, newLeader bool, suspended, doubt time.Duration) {
	g := &c.gaps
	passed := to.Lease.Sub(c.Now.Lease) + suspended
	leap := g.steady(min(time.Duration(to.Wall-c.Now.Wall), domain.LongestGap) - passed)
	if !newLeader {
		leap = min(leap, g.doubt)
		if leap < leastLag {
			leap = 0
		}
	}
	c.clock = c.clock.Add(passed + leap)

	lag := min(leap, g.doubt)
	if lag > 0 {
		c.postpone(g.doubtedAt, lag)
	}
	if g.doubt == 0 && newLeader {
		g.doubtedAt = c.clock
	}
	if newLeader {
		g.doubt = doubt
	} else {
		g.doubt = min(g.doubt-lag, doubt)
	}
}

// steady takes how far the stamps have moved against lease time, and returns how much of that is a leap ahead.
func (g *gaps) steady(moved time.Duration) time.Duration {
	if moved < -maxWobble {
		return 0
	}
	leap := max(moved-g.gained, 0)
	g.gained = min(max(g.gained-moved, 0), maxWobble)
	return leap
}

// postpone gives a lag of the stamps back to the payments whose time began to run since some moment, and so during it.
func (c *Coordinator) postpone(since domain.LeaseTime, lag time.Duration) {
	var younger []*Payment
	for p := range c.deadlines.All() {
		allowed := p.Terms.VoteTimeout
		if p.State == domain.Authorised {
			allowed = p.Terms.CaptureWithin
		}
		if p.Due >= since.Add(allowed) {
			younger = append(younger, p)
		}
	}
	for _, p := range younger {
		p.Deadline += domain.WallTime(lag)
		c.deadlines.Set(p, p.Due.Add(lag))
		c.dirty.Touch(p)
	}
}
