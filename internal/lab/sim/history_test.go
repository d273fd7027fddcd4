package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

const shortWindow = 2 * time.Second

// ageing returns a story in which everything is sealed as soon as it may be.
func ageing(t *testing.T, shards int) *story {
	s := calm(shards, 3)
	s.limits.Window = shortWindow
	s.limits.SegmentRows = 1
	return newStory(t, s)
}

func (s *story) small() *call.Pay {
	return s.transfer(s.alice, s.account(0, 1), s.account(s.shards-1, 2))
}

// busyUntil makes payments, so that there is something to seal.
func (s *story) busyUntil(what string, done func() bool) {
	s.t.Helper()
	for end := s.now + 10*shortWindow; !done(); s.runFor(50 * time.Millisecond) {
		if s.now > end || s.failure != nil {
			s.t.Fatalf("at %v: waited in vain until %s", s.now, what)
		}
		s.carol.send(pick(s.world, s.servers...), s.transfer(s.carol, s.account(0, 0), s.account(0, 1)), ignore)
	}
}

// sealPast waits until the rows that an id has now, or would have, are deleted everywhere.
func (s *story) sealPast(id domain.PaymentID) {
	s.t.Helper()
	k := &s.oracle.truths[0].Catalogue
	next := k.Begun.Number + 1
	s.busyUntil("it is sealed", func() bool { return k.Sealed.Below > id.Time && k.Sealed.Number >= next })
	s.awaitCollection()
}

func (s *story) expectReason(want domain.Code, answer call.Answer) {
	s.t.Helper()
	switch a := answer.(type) {
	case *domain.Payment:
		if a.Reason == want {
			return
		}
	case *domain.Problem:
		if a.Reason == want {
			return
		}
	}
	s.t.Fatalf("at %v: want %v, got %s", s.now, want, describe(answer))
}

func TestASealedPaymentAnswersAsItAlwaysDid(t *testing.T) {
	t.Parallel()
	s := ageing(t, 2)
	pay := s.small()
	yes := needing(pay, s.bob)
	s.expect("pending", s.alice.once(pay))
	s.expect("committed", s.bob.await(yes))
	s.sealPast(pay.ID)

	no, other := *yes, *pay
	no.Yes = false
	other.Terms.Memo = "other terms"
	s.expect("committed", s.bob.await(&no))
	s.expect("committed", s.alice.await(pay))
	s.expect("committed", s.alice.await(&call.Cancel{ID: pay.ID}))
	s.expectReason(domain.IDReused, s.alice.await(&other))
	s.expectReason(domain.NotFound, s.carol.await(&call.Status{ID: pay.ID}))
	s.expectReason(domain.NotFound, s.carol.await(yes))
	s.end()
}

// once makes one attempt at any door.
func (t *terminal) once(request call.Request) (answer call.Answer) {
	t.insist(request, 1, func(a call.Answer) { answer = a })
	t.world.runUntil(time.Minute, func() bool { return answer != nil })
	return answer
}

func TestAnIDThatNeverArrivedExpiresForGood(t *testing.T) {
	t.Parallel()
	s := ageing(t, 1)
	pay := s.small()
	s.expectReason(domain.NotFound, s.alice.await(&call.Status{ID: pay.ID}))
	s.sealPast(pay.ID)
	for _, request := range []call.Request{&call.Status{ID: pay.ID}, pay, &call.Cancel{ID: pay.ID}} {
		s.expectReason(domain.Expired, s.alice.await(request))
	}
	ahead := s.small()
	ahead.ID.Time = ahead.ID.Time.Add(time.Hour)
	s.expectReason(domain.IDAhead, s.alice.await(ahead))
	s.expectReason(domain.IDAhead, s.alice.await(&call.Cancel{ID: ahead.ID}))
	s.end()
}

// Each id is proposed, cancelled or asked about just as the floor reaches it. The oracle allows one outcome.
func TestProposalsRaceTheFloor(t *testing.T) {
	t.Parallel()
	s := ageing(t, 1)
	k := &s.oracle.truths[0].Catalogue
	s.busyUntil("there is a floor", func() bool { return k.Floor > 0 })
	for range 400 {
		pay := s.small()
		pay.ID.Time = k.Floor.Add(s.between(0, 3*time.Millisecond))
		for _, request := range []call.Request{pay, &call.Status{ID: pay.ID}, pay} {
			s.soon(20*time.Millisecond, func() { s.alice.insist(request, 10, ignore) })
		}
		s.runFor(10 * time.Millisecond)
	}
	s.end()
	if s.counts["ids told as expired"] < 10 || s.counts["committed"] < 300 {
		t.Errorf("there was no race: %v", s.counts)
	}
}

// One follower's rows are from before the payment, and nobody has sealed it.
func TestNotInTheSegmentsIsNotExpired(t *testing.T) {
	t.Parallel()
	s := ageing(t, 1)
	leader, followers := s.cast(0)
	// Only one save is slow. Otherwise the follower's reads would be too, and it would answer none.
	state := followers[0].node().Raft.Store.State
	followers[0].rowsLag = time.Minute
	last := state.Applied()
	s.busyUntil("a save is held up", func() bool { return state.Applied() != last })
	followers[0].rowsLag = 0
	held := state.Applied()
	pay := s.small()
	s.expect("committed", s.once(s.alice, leader, pay))
	s.busyUntil("the floor passes it", func() bool { return s.oracle.truths[0].Floor > pay.ID.Time })
	for range 10 {
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	}
	if state.Applied() != held || !state.Saving() {
		t.Error("the follower saved its rows too soon")
	}
	s.runFor(time.Minute)
	s.end()
}

func TestAnAuthorisationOutlivesManyWindows(t *testing.T) {
	t.Parallel()
	s := ageing(t, 2)
	pay := s.small()
	yes := needing(pay, s.bob)
	s.expect("pending", s.alice.once(pay))
	for range 3 {
		s.sealPast(s.small().ID)
		s.expect("pending", s.alice.once(pay))
	}
	s.expect("committed", s.bob.await(yes))
	s.expect("committed", s.alice.await(pay))
	for range 4 * s.oracle.truths[0].Catalogue.Begun.Number { // its outcome waits for its segment
		s.sealPast(s.small().ID)
		s.expect("committed", s.alice.await(pay))
		if s.counts["payments sealed far from their time"] > 0 {
			break
		}
	}
	s.end()
	if s.counts["payments sealed far from their time"] == 0 {
		t.Error("it was sealed with the others of its time")
	}
}

func TestNoClockStopsNewIDsOrStartsOneTwice(t *testing.T) {
	t.Parallel()
	const month = 30 * 24 * time.Hour
	skewAll := func(s *story, by time.Duration) {
		for _, server := range s.servers {
			server.skew = by
			server.clockJumped = true
		}
		s.runFor(time.Second / 2)
	}
	restartAll := func(s *story, after time.Duration) {
		for _, server := range s.servers {
			server.powerOff()
		}
		s.runFor(after)
		for _, server := range s.servers {
			server.start()
		}
		s.awaitRecovery()
	}
	for name, upset := range map[string]func(*story){
		"every clock jumps ahead":          func(s *story) { skewAll(s, month) },
		"every clock jumps back":           func(s *story) { skewAll(s, -month) },
		"every clock jumps ahead and back": func(s *story) { skewAll(s, month); skewAll(s, 0) },
		"and then all restart":             func(s *story) { skewAll(s, month); s.clear(s.servers[0]); skewAll(s, 0); restartAll(s, time.Second) },
		"the cluster is off for a week":    func(s *story) { restartAll(s, 7*24*time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			s := ageing(t, 2)
			old := s.small()
			s.expect("committed", s.alice.await(old))
			s.sealPast(old.ID)
			young := s.small()
			upset(s)
			s.expect("committed", s.alice.await(young))
			for range 3 {
				s.alice.await(&call.Status{ID: young.ID}) // whose answer brings the time
				s.expect("committed", s.alice.await(s.small()))
				s.sealPast(young.ID)
				s.expect("committed", s.alice.await(old))
				s.expect("committed", s.alice.await(young))
			}
			s.end()
		})
	}
}

func TestWrongPagesOfAStatementAreCaught(t *testing.T) {
	t.Parallel()
	var all []domain.Posting
	for n := range uint64(4) {
		all = append(all, domain.Posting{Number: n + 1, Previous: n, At: domain.WallTime(10 * (n + 1))})
	}
	from := func(number uint64) domain.Postings {
		return domain.Postings{Postings: all[number-1 : number], Cursor: number - 1, More: true}
	}
	seeking := func(cursor uint64) domain.Postings { return domain.Postings{Cursor: cursor, More: true} }
	for _, c := range []struct {
		what    string
		request call.Statement
		page    domain.Postings
		took    time.Duration
		wrong   bool
	}{
		{"a page from its cursor", call.Statement{Cursor: 3, Until: 99, Limit: 1}, from(3), 0, false},
		{"a page that repeats what came before its cursor", call.Statement{Cursor: 2, Until: 99, Limit: 1}, from(3), 0, true},
		{"a search that goes on", call.Statement{Cursor: 4, Until: 15, Limit: 1}, seeking(3), 0, false},
		{"a search that turns back", call.Statement{Cursor: 2, Until: 15, Limit: 1}, seeking(3), 0, true},
		{"a search with nothing to look for", call.Statement{Limit: 1}, seeking(4), 0, true},
		{"a last page with a cursor", call.Statement{From: 35, Limit: 2}, domain.Postings{Postings: all[3:], Cursor: 3}, 0, true},
		{"an end before the range's last posting", call.Statement{From: 15, Limit: 4}, domain.Postings{Postings: all[3:]}, 0, true},
		{"a posting that is too new", call.Statement{Cursor: 3, Until: 25, Limit: 1}, from(3), 0, true},
		{"a short page that was slow", call.Statement{Limit: 2}, from(4), slowPage, false},
		{"a short page that was quick", call.Statement{Limit: 2}, from(4), slowPage - 1, true},
	} {
		w := &world{counts: map[string]int{}}
		w.archives = true
		o := &oracle{world: w}
		w.topology = domain.Unreplicated(1)
		o.truths = []*truth{{Shard: shard.Load(0, w.topology, rows.Memory{})}}
		o.payments.postings = [][]domain.Posting{all}
		rules := historyRules{oracle: o}
		rules.checkStatement(&c.request, &c.page, all, c.took)
		if (w.failure != nil) != c.wrong {
			t.Errorf("%s: the verdict is %v", c.what, w.failure)
		}
	}
}
