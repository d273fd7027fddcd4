package door

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	lookAtIDTimeEvery = 100 * time.Millisecond
	// mostIDTimeLag is how far the id clock may get ahead of a terminal that counts on from what it was told.
	mostIDTimeLag = 500 * time.Millisecond
)

func (d *Door) idTime() (_ domain.IDTime, guess bool) {
	guess = d.KnowsIDTime != nil && !d.KnowsIDTime()
	return d.Backend.IDTime(), guess
}

// watchIDTime sends every stream a batch, and so the time, whenever the id clock has leapt or fallen, or is no longer a guess.
// Otherwise: a terminal connects, and is idle; the clock leaps; a window later the floor follows; so the terminal's next id has expired.
func (d *Door) watchIDTime() {
	last, guessed := d.idTime()
	// least is the least by which the id clock has led the door's own since everyone was told, in milliseconds.
	least := int64(last) - d.now().Milliseconds()
	for sleep(d.stopping, lookAtIDTimeEvery) {
		// A pause between these readings must not look like a leap.
		before := d.now()
		idTime, guess := d.idTime()
		low, high := int64(idTime)-d.now().Milliseconds(), int64(idTime)-before.Milliseconds()
		if guess != guessed || idTime < last || idTime > last && low-least > mostIDTimeLag.Milliseconds() {
			least = high
			d.tellIDTime()
		}
		last, guessed = idTime, guess
		least = min(least, high)
	}
}

// tellIDTime rests for longer, the busier the poller is. Otherwise: a blackout ends; the first
// leader brings the time; the poller writes to every stream, just as all that they held back can be served.
func (d *Door) tellIDTime() {
	changedAt := d.now()
	for callers := range slices.Chunk(d.allCallers(), toldEachTick) {
		for _, c := range callers {
			for _, s := range c.allSessions() {
				s.out.refresh(changedAt)
			}
		}
		sleep(d.stopping, d.Poller.Lag()/8)
	}
}

// refresh sends a batch, unless one has been sent after a time.
func (o *outbox) refresh(after time.Duration) {
	o.mu.Lock()
	if o.last > after {
		o.mu.Unlock()
		return
	}
	o.unlockAndSend()
}
