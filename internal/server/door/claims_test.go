package door

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAConnectionKeepsALongLeaseUntilItEnds(t *testing.T) {
	const ttl = time.Hour
	on := func(account uint64) *pb.Resource { return &pb.Resource{Account: account} }
	answer := func(k call.Call) call.Answer {
		switch r := k.Request.(type) {
		case *call.Await: // the grant comes long after the Acquire, which alone gave the time
			return &domain.Standing{Lease: &domain.Lease{Resource: r.Resource, Token: 7, ValidFor: ttl}}
		case *call.Renew:
			return &domain.Lease{Resource: r.Resource, Token: 7, ValidFor: ttl}
		case *call.Release:
			return &domain.Released{Ended: true}
		}
		return &domain.Standing{Position: 1}
	}
	expect := func(r *rig, when string, want bool) {
		r.Helper()
		c, now := r.connsOfAlice()[0], r.door.now()
		if c.claims(now+ttl/2) != want || c.claims(now+2*ttl) {
			r.Errorf("%s, the connection keeps a lease: %v", when, !want)
		}
	}
	overBoth(t, func(t *testing.T, r *rig) {
		r.backend.answerWith(answer)
		s := r.connectAlice()
		release := func(account uint64) {
			s.do(&pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: on(account), Token: 7}}})
		}
		s.do(&pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: on(1), Ticket: 1}}})
		expect(r, "after a grant", true)
		release(1)
		expect(r, "after its release", false)
		for _, account := range []uint64{1, 2} {
			s.do(&pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Resource: on(account), Token: 7, TtlMs: 1000}}})
		}
		release(2)
		expect(r, "after the release of one of two", true)
	})
	r := newRig(t)
	r.backend.answerWith(answer)
	must(r.clearing(alice).Await(t.Context(), &pb.AwaitRequest{Resource: on(1), Ticket: 1}))
	expect(r, "after a plain call", true)
}
