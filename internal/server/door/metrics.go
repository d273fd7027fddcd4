package door

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// WaitBounds are the upper bounds of the wait's histogram.
var WaitBounds = [...]time.Duration{
	1 * time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond, 7 * time.Millisecond,
	10 * time.Millisecond, 15 * time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second,
}

// These metrics make a histogram of the wait: the time from a payment's last
// yes reaching this door to its answer. No terminal's think time is in it.
const (
	WaitCount = "wait_count_total"
	WaitSum   = "wait_us_total"
)

// WaitBucket names the metric that counts waits of at most bound.
func WaitBucket(bound time.Duration) string {
	return fmt.Sprintf("wait_le_%dms_total", bound.Milliseconds())
}

type counts struct {
	connections, sessions, inFlight          atomic.Int64
	requests, shed, overQuota, unavailable   atomic.Int64
	invitations, dropped, connectionsDropped atomic.Int64
	standbys, takeOvers                      atomic.Int64
	waits                                    histogram
}

type histogram struct {
	buckets [len(WaitBounds) + 1]atomic.Int64
	sum     atomic.Int64
}

func (h *histogram) add(d time.Duration) {
	i, _ := slices.BinarySearch(WaitBounds[:], d)
	h.buckets[i].Add(1)
	h.sum.Add(d.Microseconds())
}

// Connections returns how many connections the door has admitted and not yet closed.
func (d *Door) Connections() int { return int(d.counts.connections.Load()) }

// Metrics returns the door's metrics by name. Those that end in _total count up.
func (d *Door) Metrics() map[string]int64 {
	c := &d.counts
	metrics := map[string]int64{
		"connections":               c.connections.Load(),
		"sessions":                  c.sessions.Load(),
		"standbys":                  c.standbys.Load(),
		"take_overs_total":          c.takeOvers.Load(),
		"requests_in_flight":        c.inFlight.Load(),
		"requests_total":            c.requests.Load(),
		"shed_total":                c.shed.Load(),
		"over_quota_total":          c.overQuota.Load(),
		"unavailable_total":         c.unavailable.Load(),
		"invitations_total":         c.invitations.Load(),
		"notices_dropped_total":     c.dropped.Load(),
		"connections_dropped_total": c.connectionsDropped.Load(),
		"handshakes_failed_total":   d.port.Refused(),
		"narrowest_window":          int64(d.shedder.narrowest()),
		"draining":                  0,
		WaitSum:                     c.waits.sum.Load(),
	}
	if d.Leaving() {
		metrics["draining"] = 1
	}
	for i := range c.waits.buckets {
		metrics[WaitCount] += c.waits.buckets[i].Load()
		if i < len(WaitBounds) {
			metrics[WaitBucket(WaitBounds[i])] = metrics[WaitCount]
		}
	}
	return metrics
}
