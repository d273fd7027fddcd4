package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// A lease sends this many renewals in its length, and none waits for the answer to the last.
	// So each may take nearly four fifths of the lease, and only this many are under way.
	renewalsPerLease = 5
	// minRenewalGap ends the renewals of a lease that they no longer extend.
	minRenewalGap = 20 * time.Millisecond
	// A lease from the queue may be sure to last only a few seconds until it is renewed. That waits for
	// acceptAfter, so that a brief hold needs no renewal.
	acceptAfter = 100 * time.Millisecond
)

// renewals are guarded by their lease's lock.
type renewals struct {
	timer      *time.Timer
	length     time.Duration // the most that any answer has given
	lastSent   time.Time
	unanswered int
	// While confirming is set, Acquire has yet to return the lease, so it cannot run out. The first renewal to end closes it.
	confirming chan struct{}
}

// beginRenewals takes the grant, and how long the cluster took to answer the Acquire.
// If the lease might run out before its first renewal is answered, it waits for that.
// Such a lease may have run out meanwhile, by our clock. But nobody has relied on it, and a renewal succeeds only if it never did.
func (l *Lease) beginRenewals(ctx context.Context, granted *Attempt, trip time.Duration) {
	l.mu.Lock()
	l.renewals.lastSent = granted.Sent
	l.take(granted.Sent, granted.Response.GetStanding().GetLease())
	left, length := time.Until(l.expiry), l.renewals.length
	if l.options.NoRenewal || left >= 2*trip {
		l.setTimers()
		if granted.Request.GetAwait().GetRenews() {
			l.renewAt(time.Now().Add(min(acceptAfter, left/3)))
		}
		l.mu.Unlock()
		return
	}
	confirmed := make(chan struct{})
	l.renewals.confirming = confirmed
	l.renewAt(time.Now())
	l.mu.Unlock()

	select {
	case <-confirmed:
	case <-time.After(length):
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.renewals.confirming = nil
	l.setTimers()
}

// planRenewal needs mu to be held, as does renewAt.
func (l *Lease) planRenewal() {
	r := &l.renewals
	due := r.lastSent.Add(max(r.length/renewalsPerLease, minRenewalGap))
	if r.unanswered > 0 {
		l.renewAt(due)
		return
	}
	// A lease that was refused more, or given little, asks more often as its end nears.
	if third := time.Until(l.expiry) / 3; third >= minRenewalGap {
		l.renewAt(time.Now().Add(min(time.Until(due), third)))
	}
}

func (l *Lease) renewAt(due time.Time) {
	if l.renewals.timer != nil {
		l.renewals.timer.Stop()
	}
	if l.ctx.Err() == nil && !l.options.NoRenewal {
		l.renewals.timer = time.AfterFunc(time.Until(due), l.renew)
	}
}

func (l *Lease) renew() {
	r := &l.renewals
	l.mu.Lock()
	r.lastSent = time.Now()
	r.unanswered++
	l.planRenewal()
	l.mu.Unlock()

	a, err := l.client.call(l.Context(), &pb.Request{Body: &pb.Request_Renew{
		Renew: &pb.RenewRequest{Resource: l.Resource.Proto(), Token: l.Token, TtlMs: millis(l.options.TTL)}}})
	l.check() // a lease that ran out meanwhile stays lost
	if errors.Is(err, StaleToken) || errors.Is(err, NotHolder) || errors.Is(err, Revoked) {
		l.end(fmt.Errorf("%s: %w: %s", l.Resource, ErrLeaseLost, asError(err).Message))
	}

	// After any other failure, what was granted still holds until it runs out, unless it is ended. Only a renewal would hear of that.
	l.mu.Lock()
	defer l.mu.Unlock()
	r.unanswered--
	if err == nil && l.ctx.Err() == nil {
		l.take(a.Sent, a.Response.GetLease())
	}
	if r.confirming != nil {
		close(r.confirming)
		r.confirming = nil
	}
	l.setTimers()
}
