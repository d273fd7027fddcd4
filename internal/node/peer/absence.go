package peer

import "time"

const firstAbsence, longestAbsence = time.Minute, 16 * time.Minute

// An Absence is how long a machine that has given work away does not ask for it back. It doubles each time.
// Otherwise: a machine is sound only while it is idle; so it is given work; so it gives that away again.
type Absence struct {
	Until time.Duration
	last  time.Duration
}

// Begin starts one, or starts the present one again.
func (a *Absence) Begin(now time.Duration) {
	switch {
	case a.last == 0 || now-a.Until >= longestAbsence:
		a.last = firstAbsence
	case now >= a.Until:
		a.last = min(2*a.last, longestAbsence)
	}
	a.Until = now + a.last
}
