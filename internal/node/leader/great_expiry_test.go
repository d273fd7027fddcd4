package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// rigWithAPileDue returns a rig in which so many payments have just reached their deadline.
func rigWithAPileDue(payments uint64) *rig {
	r := newRig()
	pile := &shard.Entry{Version: r.version, Limits: &r.Limits.Shard}
	for n := range payments {
		k := shardtest.Transfer(hostile, n, 1, 2, 1, domain.Terminal(9, uint32(n+1)))
		if n >= 350_000 { // one member's share of the room
			k = shardtest.Transfer(honest, n, 2, 1, 1, domain.Terminal(9, uint32(n+1)))
		}
		k.Request.(*call.Pay).Terms.VoteTimeout = time.Second
		pile.Calls = append(pile.Calls, k)
	}
	r.shard.Apply(pile)
	r.time += time.Second
	return r
}

func TestAGreatExpiryEndsInTimeThoughRoundsAreSlow(t *testing.T) {
	const payments, round = 120_000, time.Second
	r := rigWithAPileDue(payments)
	for late := time.Duration(0); late < 5*time.Second; late += round {
		var entries []*shard.Entry
		for e := r.Propose(); e != nil; e = r.Propose() {
			entries = append(entries, e)
		}
		r.time += round
		for _, e := range entries {
			r.NoteReplicated()
			r.Applied(r.shard.Apply(e))
		}
	}
	if _, undecided := r.shard.Coordinator.NextDue(); undecided {
		t.Errorf("5 s after their deadline, %d of %d payments are open", r.shard.Coordinator.Open(), payments)
	}
}

// Other calls wait while a leader applies a round's entries, so it must not make up for a slow round all at once.
func TestSlowRoundsNeverGiveALeaderOverASecondOfExpiries(t *testing.T) {
	const payments, perPayment = 150_000, 15 * time.Microsecond
	r := rigWithAPileDue(payments)
	var longest time.Duration
	for range 3 {
		longest = max(longest, r.slowRound(2*time.Second, perPayment))
	}
	if longest > time.Second || longest < time.Second/2 {
		t.Errorf("the longest round took %v to apply, want from half a second to one", longest)
	}
}

// slowRound proposes all that is due, waits, and applies it. It returns how long the applying took.
func (r *rig) slowRound(wait, perPayment time.Duration) time.Duration {
	var entries []*shard.Entry
	for e := r.Propose(); e != nil; e = r.Propose() {
		entries = append(entries, e)
	}
	r.time += wait
	began := r.time
	for _, e := range entries {
		r.applySlowly(e, perPayment)
	}
	return r.time - began
}

// With quick rounds, this leader would need 2.5 s.
func TestOneMembersRoomExpiresInTimeThoughRoundsAreSlow(t *testing.T) {
	expireWithSlowRounds(t, 350_000)
}

// expireWithSlowRounds has each entry replicated a second after it is proposed. As a replica does, it proposes between two that it applies.
func expireWithSlowRounds(t *testing.T, payments uint64) {
	r := rigWithAPileDue(payments)
	due := r.time
	for r.shard.Coordinator.Open() > 0 {
		for r.Propose() != nil {
		}
		if early := r.Oldest().Lease.Add(time.Second).Sub(r.now()); early > 0 {
			r.time += min(early, r.Due())
			continue
		}
		r.applySlowly(r.Oldest(), 7*time.Microsecond)
	}
	t.Logf("the last was decided %v after its deadline", r.time-due)
	if r.time-due > 5*time.Second {
		t.Error("that is over 5 s")
	}
}

func (r *rig) applySlowly(e *shard.Entry, perPayment time.Duration) {
	r.NoteReplicated()
	results := r.shard.Apply(e)
	r.time += time.Duration(len(r.shard.Coordinator.Decided)) * perPayment
	r.Applied(results)
}
