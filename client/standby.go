package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore/throttle"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// The first standby comes within firstStandby. Any other comes between standbyFrom
	// and standbyUntil after a loss, which may have hit a third of all terminals at once.
	firstStandby              = time.Second
	standbyFrom, standbyUntil = 10 * time.Second, time.Minute
	// Meanwhile the Conn in use is pinged once it has been quiet for nudgeAfter.
	nudgeAfter, nudgePatience = 4 * time.Second, 2 * time.Second
	// While there is a standby, keepalives are this many times further apart. Those of the Conn
	// in use must still come within a vote's usual timeout: if every server loses power, no standby speaks.
	calmConn, calmStandby = 2, 12
)

// A standby is an idle stream to another site, whose server says when the one in
// use has fallen silent. The client's lock guards it.
type standby struct {
	// Invariant: if conn is set, it stands by for the Conn in use, and replaces
	// it the moment that it is lost. So no search runs while there is a standby.
	conn    *Conn
	planned bool // an attempt to connect is due, or under way
	vigil   bool // keepVigil is due
}

// planStandby does nothing if none is wanted. The caller holds c.mu.
func (c *Client) planStandby(first bool) {
	if !c.cfg.listens() || c.cfg.NoStandby || c.standby.planned || c.ctx.Err() != nil {
		return
	}
	pause := standbyFrom + rand.N(standbyUntil-standbyFrom)
	if first {
		pause = rand.N(firstStandby)
	}
	c.standby.planned = true
	go func() {
		if c.sleep(c.ctx, pause) {
			c.connectStandby()
		}
	}()
	if !c.standby.vigil {
		c.standby.vigil = true
		time.AfterFunc(rand.N(nudgeAfter), c.keepVigil) // or all who lost a server together would ping together
	}
}

// keepVigil does a standby's work until there is one. Nothing else would tell an
// idle listener that its server has frozen, since the kernel answers keepalives.
func (c *Client) keepVigil() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.standby.vigil = c.standby.planned && c.ctx.Err() == nil; !c.standby.vigil {
		return
	}
	next := nudgeAfter
	if c.conn != nil {
		next = c.conn.challenge()
	}
	time.AfterFunc(next, c.keepVigil)
}

// challenge pings a quiet server, and returns when to look again. Only if that
// is ignored does the server owe a word: after an outage it may well be slow.
func (c *Conn) challenge() (next time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w, now := &c.watch, time.Now()
	switch quiet := now.Sub(w.quiet); {
	case c.err != nil || c.owes():
	case quiet < nudgeAfter:
		return nudgeAfter - quiet
	case !w.nudged:
		w.nudged = true
		c.post(nil, false)
		return nudgePatience
	default:
		c.startWatch(now)
		w.unproven = true
	}
	return nudgeAfter
}

func (c *Client) connectStandby() {
	c.mu.Lock()
	main := c.conn
	places := c.standbyPlaces()
	c.standby.planned = len(places) > 0 // if not, the next Conn will plan again
	c.mu.Unlock()
	if len(places) == 0 {
		return
	}

	ctx, cancel := context.WithTimeout(c.ctx, throttle.MaxConnectTime)
	defer cancel()
	server := main.welcome.Server
	conn, first, err := connectWith(ctx, &pb.Hello{StandbyFor: server}, places[rand.N(len(places))], &c.cfg, c)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.standby.planned = false
	// A server that does not offer to swap roles may be too old to know of standbys.
	if err == nil && c.conn == main && c.ctx.Err() == nil && slices.Contains(conn.welcome.Standbys, server) {
		c.standby.conn = conn
		main.spaceKeepAlives(calmConn)
		conn.spaceKeepAlives(calmStandby)
		go conn.read(first)
		return
	}
	if err == nil {
		go conn.Close()
	}
	c.planStandby(false)
}

// standbyPlaces returns the addresses at which the Conn in use may have a standby.
func (c *Client) standbyPlaces() (places []string) {
	if c.conn == nil {
		return nil
	}
	for i, address := range c.welcome.Servers {
		if slices.Contains(c.welcome.Standbys, uint32(i+1)) && (!c.cfg.OnlyThese || slices.Contains(c.cfg.Servers, address)) {
			places = append(places, address)
		}
	}
	return places
}

// takeOver gives up the Conn in use. Its open attempts end unknown, and are made again.
func (c *Client) takeOver(from *Conn) {
	c.mu.Lock()
	main, current := c.conn, from == c.standby.conn
	c.mu.Unlock()
	if current {
		main.fail(errSilent)
	}
}

// promote puts the standby in place of a lost Conn. The caller holds c.mu.
func (c *Client) promote() {
	conn := c.standby.conn
	c.standby.conn = nil
	c.use(conn)
	conn.spaceKeepAlives(1)
	conn.listen()
}

// lostStandby is called with c.mu held.
func (c *Client) lostStandby() {
	c.standby.conn = nil
	c.conn.spaceKeepAlives(1)
	c.planStandby(false)
}

// listen makes a standby the listener. Its server may have died unnoticed, so it is watched until it speaks.
func (c *Conn) listen() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.startWatch(time.Now())
	c.watch.unproven = true
	c.post(encodeHello(&pb.Hello{Listen: true}), false)
}

// spaceKeepAlives sets a multiple of the configured time. If that fails, the connection is closed already.
func (c *Conn) spaceKeepAlives(times time.Duration) {
	if tcp, idle := c.tcp.Load(), c.cfg.keepAlive(); tcp != nil && idle > 0 {
		_ = tcp.SetKeepAlivePeriod(times * idle)
	}
}
