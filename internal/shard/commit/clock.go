package commit

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const (
	// maxWobble is the most by which stamps move against lease time because clocks that agree are not quite equal.
	maxWobble = time.Second
	// leastLag is the least by which a leader corrects its stamps. Less is the noise of reading two clocks.
	leastLag = 100 * time.Millisecond
)

// A Doubt is how much later than its stamp it may be, while a leader cannot tell how long the shard was without one.
type Doubt struct {
	Most time.Duration
	// Blur, unless it is zero, says that only two clocks were read, and how exactly. So the truth is within that of none, or of Most.
	Blur time.Duration
	// Skew is how much less time may have passed since an earlier leader's stamp than the two stamps say, because clocks that agree are not quite equal.
	Skew time.Duration
}

func (d *Doubt) Fields(c *codec.Coder) {
	codec.Int(c, &d.Most)
	codec.Int(c, &d.Blur)
	codec.Int(c, &d.Skew)
}

// A Gap is the time between two leaders, as monotonic clocks have measured it. It is zero if none has.
type Gap struct {
	Least time.Duration
	// Slack is how much longer it may have been. It is zero if too few clocks have lived through it to say.
	Slack time.Duration
}

func (g *Gap) Fields(c *codec.Coder) {
	codec.Int(c, &g.Least)
	codec.Int(c, &g.Slack)
}

// madeUp returns how much of a leap, to a stamp that has the next doubt, may be this lag being made up, and not time that has passed since.
func (d Doubt) madeUp(leap time.Duration, next Doubt) time.Duration {
	// If the earlier clock was right, there was next to no lag. If the later was, the stamps lagged by at least this.
	least := d.Most - d.Blur - maxWobble
	switch {
	case d.Blur == 0:
	case leap+next.Most < least: // they still would, and they do not
		return min(leap, d.Most, d.Blur)
	case leap < least && next.Blur != 0: // they still do, so the later clock is still the right one
		return min(leap, d.Most, max(d.Blur, d.Most-next.Most+next.Blur))
	}
	return min(leap, d.Most)
}

// gaps is what the deadline clock keeps in order to count the time between leaders once, and only once.
type gaps struct {
	// gained is how far stamps have wobbled back. When they make that up, no time has passed. Otherwise: one
	// replica's clock is a little ahead; each time that it takes over, every deadline comes that much closer.
	gained time.Duration
	// Invariant (termination): at most doubt.Most has passed without being counted, all of it
	// before the deadline clock showed doubtedAt. It is counted as soon as the stamps show it.
	doubt     Doubt
	doubtedAt domain.LeaseTime
	// If one gap was still in doubt at the next, at most earlier of that time passed before the clock showed earlierAt.
	earlier   time.Duration
	earlierAt domain.LeaseTime
	// leapt is how much of the clock was measured between leaders, and not by a leader's monotonic clock. skew is that of the last such stamp.
	leapt, skew time.Duration
}

func (g *gaps) Fields(c *codec.Coder) {
	codec.Int(c, &g.gained)
	g.doubt.Fields(c)
	codec.Int(c, &g.doubtedAt)
	codec.Int(c, &g.earlier)
	codec.Int(c, &g.earlierAt)
	codec.Int(c, &g.leapt)
	codec.Int(c, &g.skew)
}

// Advance moves the deadline clock. The shard calls it before it changes Now.
//
// Lease time leaves out the time between leaders, so a new leader's first entry goes by the wall clock, within what was measured. If that
// leader is in doubt, it stamps the earliest that the time can be, and the rest is counted when later stamps
// show it. At any other time, a leap of the stamps means that clocks have been set, and does not count.
func (c *Coordinator) Advance(to domain.Stamp, newLeader bool, suspended time.Duration, gap Gap, doubt Doubt) {
	g := &c.gaps
	passed := to.Lease.Sub(c.Now.Lease) + suspended + gap.Least
	leap := g.steady(min(time.Duration(to.Wall-c.Now.Wall), domain.LongestGap) - passed)
	lag := g.doubt.madeUp(leap, doubt)
	if !newLeader {
		lag = min(leap, g.doubt.Most)
		if lag < leastLag {
			lag = 0
		}
		leap = lag
		doubt.Most = min(doubt.Most, g.doubt.Most-lag)
	}
	if gap.Slack > 0 {
		leap = min(leap, lag+gap.Slack)
		if most := g.doubt.Most + gap.Slack - leap; doubt.Most > most {
			doubt.Most = most
			doubt.Blur = 0
		}
	}
	c.clock = c.clock.Add(passed + leap)
	if lag > 0 {
		c.postpone(lag)
	}
	if leap+gap.Least > 0 {
		g.leapt += leap + gap.Least
		g.skew = doubt.Skew
	}
	if left := g.doubt.Most - lag; doubt.Most > left { // this gap is in doubt too
		if g.earlier == 0 {
			g.earlierAt = g.doubtedAt
		}
		g.earlier = left
		g.doubtedAt = c.clock
	}
	g.earlier = min(g.earlier, doubt.Most)
	g.doubt = doubt
}

// Clock returns the deadline clock.
func (c *Coordinator) Clock() domain.LeaseTime { return c.clock }

// Doubt returns how much later than the last stamp it may have been.
func (c *Coordinator) Doubt() time.Duration { return c.gaps.doubt.Most }

// steady takes how far the stamps have moved against lease time, and returns how much of that is a leap ahead.
func (g *gaps) steady(moved time.Duration) time.Duration {
	if moved < -maxWobble {
		return 0
	}
	leap := max(moved-g.gained, 0)
	g.gained = min(max(g.gained-moved, 0), maxWobble)
	return leap
}

// postpone gives a lag of the stamps back to the payments whose time began to run during it.
// Those that began between two gaps get no more than the first can account for.
func (c *Coordinator) postpone(lag time.Duration) {
	g := &c.gaps
	earlier := min(lag, g.earlier)
	var younger, between []*Payment
	for p := range c.deadlines.All() {
		if p.began() >= g.doubtedAt {
			younger = append(younger, p)
		} else if earlier > 0 && p.began() >= g.earlierAt {
			between = append(between, p)
		}
	}
	c.moveDeadlines(younger, lag)
	c.moveDeadlines(between, earlier)
	g.earlier -= earlier
	g.doubtedAt = g.doubtedAt.Add(lag) // so that it still divides the two lots
}

// timesOutAt returns when an undecided payment has surely had its time.
//
// What it has had between leaders was measured by stamps, of which the first may have been behind and the last ahead. The errors
// of those in between cancel out, so the allowance for that does not grow with elections. What it has had of lease time is sure.
func (c *Coordinator) timesOutAt(p *Payment) domain.LeaseTime {
	return p.Due.Add(min(c.gaps.skew, c.gaps.leapt-p.leaptBefore))
}

func (c *Coordinator) timedOut(p *Payment) bool { return c.timesOutAt(p) <= c.clock }

func (c *Coordinator) moveDeadlines(payments []*Payment, by time.Duration) {
	for _, p := range payments {
		p.Deadline += domain.WallTime(by)
		p.leaptBefore += by
		c.deadlines.Set(p, p.Due.Add(by))
		c.dirty.Touch(p)
	}
}

// checkDeadline refuses what would make a payment, which may be nil, commit while its time may be up.
//
// That is so only after a blackout, while the clocks in reach disagree by more than a round trip can explain.
func (c *Coordinator) checkDeadline(p *Payment) *domain.Problem {
	g := &c.gaps
	if g.doubt.Most <= maxWobble || c.Version < version.Fourth || p == nil || p.Final() || c.timedOut(p) || p.began() >= g.doubtedAt {
		return nil
	}
	doubt := g.doubt.Most
	if p.began() >= g.earlierAt {
		doubt -= g.earlier
	}
	if c.timesOutAt(p) > c.clock.Add(doubt-maxWobble) {
		return nil
	}
	return domain.Refuse(domain.Unavailable, "shard %d's clocks disagree, so it cannot tell whether payment %s has timed out: ask again", c.Self, p.ID).After(time.Second)
}

// began returns when an open payment's present time began to run.
func (p *Payment) began() domain.LeaseTime {
	if p.State == domain.Authorised {
		return p.Due.Add(-p.Terms.CaptureWithin)
	}
	return p.Due.Add(-p.Terms.VoteTimeout)
}
