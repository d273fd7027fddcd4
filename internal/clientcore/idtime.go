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
	heard uint64 // 0 until a server has sent one
	at    Time
	sure  bool // what was heard was no guess
}

func (c *idClock) hear(now Time, b Batch) {
	if b.Time != 0 && !(b.TimeIsGuess && c.sure) {
		*c = idClock{b.Time, now, !b.TimeIsGuess}
	}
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
