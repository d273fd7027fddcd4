package client

import (
	"errors"
	"time"
)

// answerLimit is how long one attempt may wait. Servers promise an answer in 2 s.
const answerLimit = 4 * time.Second

var (
	errSilent  = errors.New("the server fell silent")
	errOverdue = errors.New("the answer is overdue")
)

// A watch notices a server that is frozen, or dead without having said so. It
// has one timer, which requests do not reset and which stops while none is open.
type watch struct {
	timer   *time.Timer
	running bool
	quiet   time.Time // since when an answer has been owed and nothing heard
	pinged  time.Time // zero unless a ping is unanswered
	// unproven means that the Conn was a standby or was challenged, and has said nothing since.
	unproven bool
	nudged   bool // by challenge, since it last spoke
}

func (w *watch) heard(now time.Time) {
	w.quiet, w.pinged, w.unproven, w.nudged = now, time.Time{}, false, false
}

// owes reports whether the server must say something soon. The caller holds c.mu.
func (c *Conn) owes() bool { return c.err == nil && (len(c.open) > 0 || c.watch.unproven) }

func (w *watch) stop() {
	if w.timer != nil {
		w.timer.Stop()
	}
}

func (c *Conn) pingAfter() time.Duration { return c.cfg.silence() * 3 / 10 }

// startWatch is called, under c.mu, when an answer comes to be owed.
func (c *Conn) startWatch(now time.Time) {
	w := &c.watch
	w.heard(now)
	switch {
	case w.timer == nil:
		w.timer = time.AfterFunc(c.pingAfter(), c.checkWatch)
	case !w.running:
		w.timer.Reset(c.pingAfter())
	}
	w.running = true
}

func (c *Conn) checkWatch() {
	now := time.Now()
	c.mu.Lock()
	overdue := c.takeOverdue(now)
	alive := c.probe(now)
	retired := c.retired
	c.mu.Unlock()

	for _, a := range overdue {
		a.lost = errOverdue
		c.finish(a, now)
	}
	if !alive {
		c.fail(errSilent)
	} else if retired {
		c.retire()
	}
}

// probe pings if it is time to, and reports whether the server may be alive.
// The verdict counts from the ping, so a client that was itself frozen does not
// blame its server.
func (c *Conn) probe(now time.Time) bool {
	w := &c.watch
	if !c.owes() {
		w.running = false
		return true
	}
	next := w.quiet.Add(c.pingAfter())
	if !now.Before(next) {
		if w.pinged.IsZero() {
			w.pinged = now
			c.post(nil, false)
		}
		next = w.pinged.Add(c.cfg.silence() - c.pingAfter())
		if !now.Before(next) {
			return false
		}
	}
	w.timer.Reset(min(next.Sub(now), c.pingAfter()))
	return true
}

func (c *Conn) takeOverdue(now time.Time) (overdue []*Attempt) {
	for tag, a := range c.open {
		if now.Sub(a.Sent) > max(answerLimit, c.cfg.silence()) {
			delete(c.open, tag)
			overdue = append(overdue, a)
		}
	}
	return overdue
}
