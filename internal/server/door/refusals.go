package door

import (
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
)

// refusals are counted at doors and not at leaders, because every answer passes a door, and a flood may get no further.
type refusals struct {
	mu    sync.Mutex
	meter admission.Meter
}

// countRefusal counts an answer against its caller, if it is a refusal that is no fault of the cluster's.
func (d *Door) countRefusal(c *caller, answer call.Answer) {
	if p, ok := answer.(*domain.Problem); ok && p.Reason != domain.Unavailable {
		d.addRefusal(c)
	}
}

func (d *Door) addRefusal(c *caller) {
	d.refusals.mu.Lock()
	defer d.refusals.mu.Unlock()
	d.refusals.meter.Age(d.now())
	d.refusals.meter.Add(c.id, admission.Refusals, 1)
}

// Rates returns how often members and terminals have lately been refused at this door.
func (d *Door) Rates() []admission.Rate {
	d.refusals.mu.Lock()
	defer d.refusals.mu.Unlock()
	return d.refusals.meter.Rates(d.now())
}
