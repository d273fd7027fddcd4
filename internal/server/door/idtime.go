package door

import "time"

const (
	lookAtIDTimeEvery = 100 * time.Millisecond
	// mostIDTimeLag is how far the id clock may get ahead of a terminal that counts on from what it was told.
	mostIDTimeLag = 500 * time.Millisecond
)

// watchIDTime sends every stream a batch, and so the time, whenever the id clock has leapt, or has fallen from a guess.
// Otherwise: a terminal connects, and is idle; the clock leaps; a window later the floor follows; so the terminal's next id has expired.
func (d *Door) watchIDTime() {
	last := d.Backend.IDTime()
	// least is the least by which the id clock has led the door's own since everyone was told, in milliseconds.
	least := int64(last) - d.now().Milliseconds()
	for sleep(d.stopping, lookAtIDTimeEvery) {
		// A pause between these readings must not look like a leap.
		before := d.now()
		idTime := d.Backend.IDTime()
		low, high := int64(idTime)-d.now().Milliseconds(), int64(idTime)-before.Milliseconds()
		if idTime < last || idTime > last && low-least > mostIDTimeLag.Milliseconds() {
			least = high
			d.tellIDTime()
		}
		last = idTime
		least = min(least, high)
	}
}

func (d *Door) tellIDTime() {
	for _, c := range d.allCallers() {
		for _, s := range c.allSessions() {
			s.out.post(func(*mail) {})
		}
	}
}
