package door

import (
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// All doors together name other servers to so many terminals a second. Each door may name them to referralBurst at once.
const referralsPerSecond, referralBurst = 500, 16

// A terminal that is sent back to a balancer counts as blindTries, since it must dial until it is given the right door.
const blindTries = 4

// A referral rations a Reach's list of servers to try instead. Otherwise: a shard's servers are cut off; every
// terminal of the cluster shakes hands with those few at once; payments that avoid the shard wait behind that.
type referral struct {
	// Invariant: these differ only in that bare has no Instead.
	full, bare *pb.Reach

	mu   sync.Mutex
	each time.Duration
	used ratelimit.Bucket
}

// setReach takes nil if no shard is missing.
func (d *Door) setReach(reach *pb.Reach) {
	if reach == nil {
		d.reach.Store(nil)
		return
	}
	each := ratelimit.Cost(len(d.Topology.Machines()), referralsPerSecond)
	if d.isAmong(reach.Instead) {
		each *= blindTries
	}
	d.reach.Store(&referral{full: reach, bare: &pb.Reach{Missing: reach.Missing, CutOff: reach.CutOff}, each: each})
}

func (d *Door) cutOff() bool { return d.reach.Load().whole().GetCutOff() }

func (r *referral) whole() *pb.Reach {
	if r == nil {
		return nil
	}
	return r.full
}

// reachToTell is for the stream's next batch. Its outbox is locked.
func (s *session) reachToTell(now time.Duration) *pb.Reach {
	r := s.door.reach.Load()
	if !s.mayHear(r, referralBurst, now) {
		return r.bare
	}
	return r.whole()
}

// tellReach sends an idle stream the whole reach, or reports that it is not yet its turn. It leaves half of the burst to those that make calls.
func (s *session) tellReach(now time.Duration) bool {
	s.out.mu.Lock()
	if !s.mayHear(s.door.reach.Load(), referralBurst/2, now) {
		s.out.mu.Unlock()
		return false
	}
	s.out.unlockAndSend()
	return true
}

// mayHear takes the stream's turn, if it needs one. Its outbox is locked.
func (s *session) mayHear(r *referral, burst, now time.Duration) bool {
	switch {
	case len(r.whole().GetInstead()) == 0, s.referred == r:
		return true
	case s.conn.gateway(), s.conn.claims(now): // they are few, and a lease or a place in a queue will not wait
		return true
	case !s.inUse(): // its list sends nobody anywhere, unless the first stream has it too
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.used.Try(now, r.each, burst*r.each) == 0 {
		s.referred = r
	}
	return s.referred == r
}

// inUse reports whether the stream is no standby.
func (s *session) inUse() bool { return s.listens.Load() || !s.paired.Load() }
