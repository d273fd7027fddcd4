package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/check"
	"github.com/tollgate-clearing/tollgate/internal/lab/load"
)

// clocks is how far the parts' clocks have been seen from this machine's, at the least.
// The check orders events by them, and finds breaches that never were if it trusts them too far.
type clocks struct {
	mu            sync.Mutex
	behind, ahead time.Duration
}

// note takes a time that a part told between asked and answered.
func (c *clocks) note(asked, told, answered time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.behind = max(c.behind, asked.Sub(told))
	c.ahead = max(c.ahead, told.Sub(answered))
}

func (c *clocks) apart() time.Duration { return c.behind + c.ahead }

// readClocks needs parts that have nothing else to say: before the start, or once they have finished.
func (l *Load) readClocks(ctx context.Context) error {
	return l.eachPart(ctx, func(p *part) error {
		asked := time.Now()
		if err := p.say(load.ClockOrder); err != nil {
			return err
		}
		line, err := p.hear()
		if err != nil {
			return err
		}
		told, err := time.Parse(time.RFC3339Nano, line)
		if err != nil {
			return fmt.Errorf("said %q, not the time", line)
		}
		l.clocks.note(asked, told, time.Now())
		return nil
	})
}

// allowForClocks widens the check's usual allowance if the clocks have outrun it. One that was asked for stands.
func (l *Load) allowForClocks() {
	apart, allowed := l.clocks.apart().Round(time.Millisecond), &l.options.Check.ClockError
	switch {
	case *allowed == 0 && apart > check.DefaultClockError*4/5:
		*allowed = apart * 5 / 4
		l.log("the load machines' clocks are %v apart, so the check allows for %v: run a time service on them", apart, *allowed)
	case *allowed != 0 && apart > *allowed:
		l.log("the load machines' clocks are %v apart, more than --clock-error, so the check may find breaches that never were", apart)
	}
}
