package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// No renewal is answered during a handover, and a holder can trust only the answers that it has. Between distant sites that outlasts a
// short lease. So a leader that has such leases takes notice of its handover, and meanwhile renews them for long enough.

// A holder renews every fifth of its lease, and stops its work when a tenth is left. So it bears a silence of seven tenths.
func bearsSilence(ttl, silence time.Duration) bool { return 7*ttl/10 >= silence }

type notice struct {
	// shortest is of the leases that have been asked for lately. It counts until forgetAt.
	shortest, forgetAt time.Duration
	// A handover will keep holders waiting for silence, which is over by overAt.
	silence, overAt time.Duration
}

// Forewarn returns how long a handover should wait, if it is to keep holders waiting for a time. That lets each short lease be renewed once.
func (l *Leader) Forewarn(silence time.Duration) (wait time.Duration) {
	n, now := &l.notice, l.Clock.Now()
	if now >= n.forgetAt || bearsSilence(n.shortest, silence) {
		return 0
	}
	wait = silence / 3 // over a fifth of the longest lease that cannot bear it
	n.silence = silence
	n.overAt = now + wait + silence
	return wait
}

func (n *notice) noteLease(ttl, now time.Duration) {
	if ttl <= n.shortest || now >= n.forgetAt {
		n.shortest = ttl
		n.forgetAt = now + ttl
	}
}

// outlast returns a renewal as it is to be logged. Its door may send the original again.
func (n *notice) outlast(r *call.Renew, now time.Duration) *call.Renew {
	n.noteLease(r.TTL, now)
	if now >= n.overAt || bearsSilence(r.TTL, n.silence) {
		return r
	}
	longer := *r
	longer.TTL += n.overAt - now
	return &longer
}
