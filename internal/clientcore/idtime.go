package clientcore

import "time"

// FreshFor is how long a time that a server sent needs no confirming. It is the shortest window that a cluster can have.
const FreshFor = time.Second

// An idClock tells the time for payments' ids. It counts on from the last time that a server
// sent, by the monotonic clock, so the terminal's wall clock plays no part. It takes the last
// time and not the highest: otherwise one server's wrong guess would spoil every later id.
//
// A server that has restarted guesses from its own date, until it hears from a leader. Counting on is better than that.
type idClock struct {
	idReading      // zero until a server has sent one
	sure      bool // it was no guess
	// doubted is the first of some readings that agree with each other, and are behind the clock.
	doubted idReading
}

// A reading that is over mostBehind the clock may have lain unread. It is taken only from a stream that
// has just been dialled, or once another agrees with it, at least as much later.
//
// Otherwise: a client stalls with a batch in its socket; it takes that batch's time for the present; its next id has expired.
const mostBehind = FreshFor / 2

type idReading struct {
	heard uint64
	instant
}

// An instant is on both of a client's clocks, since the monotonic one stands still while its machine is suspended.
type instant struct{ at, wall Time }

func (i instant) since(earlier instant) time.Duration {
	return max(i.at-earlier.at, i.wall-earlier.wall)
}

func (r idReading) behind(earlier idReading) (ms int64) {
	return r.since(earlier.instant).Milliseconds() - int64(r.heard-earlier.heard)
}

func (c *Client) instant(now Time) instant {
	if c.config.Wall == nil {
		return instant{at: now}
	}
	return instant{now, c.config.Wall()}
}

func (c *idClock) hear(now, dialled instant, b Batch) {
	r, most := idReading{b.Time, now}, mostBehind.Milliseconds()
	if b.Time == 0 || b.TimeIsGuess && c.sure {
		return
	}
	if c.sure && r.behind(c.idReading) > most && now.since(dialled) > mostBehind {
		if apart := r.behind(c.doubted); c.doubted.heard == 0 || max(apart, -apart) > most/2 {
			c.doubted = r
		}
		if now.since(c.doubted.instant) < mostBehind {
			return
		}
	}
	*c = idClock{idReading: r, sure: !b.TimeIsGuess}
}

// IDTime returns the time for a new payment's id, or 0 if no server has sent one.
func (c *Client) IDTime(now Time) uint64 {
	if c.idClock.heard == 0 {
		return 0
	}
	return c.idClock.heard + uint64((now - c.idClock.at).Milliseconds())
}

// IDTimeHeardAt returns when the time that IDTime counts on from was heard.
func (c *Client) IDTimeHeardAt() Time { return c.idClock.at }
