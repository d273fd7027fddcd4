package router

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// follow asks for alice's postings twice a second, and returns how often she was sent to read the shard.
func (r *rig) follow(d time.Duration) (reads int) {
	for end := r.now + d; r.now < end; r.run(time.Second / 2) {
		reads += len(r.AwaitPostings(alice.Member(), []uint64{7}, 0, func(bool) {}))
	}
	return reads
}

func (r *rig) expectSubscriptions(when string, want ...string) {
	r.t.Helper()
	if !slices.Equal(r.subscribed, want) {
		r.t.Errorf("%s the door sent %q, want %q", when, r.subscribed, want)
	}
	r.subscribed = nil
}

func TestAnIdleFeedSendsNothingAndEachLeaderIsSubscribedToOnce(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.run(time.Second)
	r.expectSubscriptions("with no follower")
	r.follow(time.Second / 2)
	r.Receive(2, &peer.PostingsReport{Through: 7})
	if reads := r.follow(time.Minute); reads > 0 {
		t.Errorf("an idle follower read the shard %d times", reads)
	}
	r.expectSubscriptions("in a minute of following", "2 {0 false}")

	r.elect(3, 6)
	r.expectSubscriptions("after an election", "3 {7 false}")
	r.Receive(3, &peer.PostingsReport{After: 7, Through: 7})
	r.run(time.Minute)
	r.expectSubscriptions("when the follower had gone", "3 {0 true}")
}

// Otherwise a follower would take the silence of a shard that is down for a lack of postings.
func TestAFollowerReadsAShardThatDoesNotReport(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"its leader is dead":              func(r *rig) { r.dead = 2 },
		"its new leader has not answered": func(r *rig) { r.elect(3, 6) },
	} {
		r := newRig(t)
		r.elect(2, 5)
		r.follow(time.Second / 2)
		r.Receive(2, &peer.PostingsReport{Through: 7, Owners: []domain.MemberID{alice.Member()}})
		fault(r)
		r.follow(2 * time.Second)
		if r.follow(time.Second/2) == 0 {
			t.Errorf("%s, and the follower only waits", name)
		}
	}
}
