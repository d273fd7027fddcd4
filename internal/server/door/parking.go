package door

import (
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
)

// parking has the poller see to the calls that wait in callers' windows, a pass's worth at a time.
type parking struct {
	wake func() // has tendParked run

	mu  sync.Mutex // taken after any caller's
	due []*caller  // each at most once
}

// tendLater arranges for a caller's windows to be looked at when they next need it. The caller's lock is held.
func (d *Door) tendLater(c *caller, now time.Duration) {
	if !c.mayWait {
		return
	}
	first, waits := c.newWork.Due(now)
	second, finishingWaits := c.finishing.Due(now)
	third, awaitsWait := c.awaits.Due(now)
	fourth, strandedWait := c.stranded.Due(now)
	c.mayWait = waits || finishingWaits || awaitsWait || strandedWait
	switch wait := min(first, second, third, fourth) - now; {
	case !c.mayWait, c.due:
	case wait <= 0:
		d.tendSoon(c)
	case !c.timing: // a timer that runs already is for a call that has waited longer
		c.timing = true
		d.after(wait, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.timing = false
			d.tendLater(c, d.now())
		})
	}
}

func (d *Door) tendSoon(c *caller) {
	c.due = true
	d.parking.mu.Lock()
	d.parking.due = append(d.parking.due, c)
	d.parking.mu.Unlock()
	d.parking.wake()
}

func (d *Door) tendParked() {
	d.parking.mu.Lock()
	due := d.parking.due
	d.parking.due = nil
	d.parking.mu.Unlock()

	d.Hold()
	for _, c := range due {
		d.tend(c, &c.finishing)
		d.tend(c, &c.awaits)
		d.tend(c, &c.stranded)
		d.tend(c, &c.newWork)
		c.mu.Lock()
		c.noteWindow()
		c.due = false
		d.tendLater(c, d.now())
		c.mu.Unlock()
	}
	d.Backend.Flush()
	d.Release()
}

func (d *Door) tend(c *caller, w *admission.Window[*request]) {
	for now := d.now(); ; {
		c.mu.Lock()
		r, step := w.Next(now)
		c.mu.Unlock()
		switch step {
		case admission.None:
			return
		case admission.Send:
			d.Backend.Submit(r.start(nil, now)...)
		case admission.Answer:
			r.finish(r.refusal)
		case admission.Refuse:
			d.counts.shed.Add(1)
			r.refuse(domain.Overloaded, "your member has its share, and you have sent more than the window: wait, then ask again")
		}
	}
}
