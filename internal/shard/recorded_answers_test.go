package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func (s *story) askAll(request func(call.OnShard) call.Request) {
	for id := range domain.ShardID(s.Topology.Shards()) {
		if problem, refused := s.Call(call.Call{Caller: shardtest.Operator, Request: request(call.OnShard{To: id})}).(*domain.Problem); refused {
			s.t.Fatal(problem)
		}
	}
	s.Flow()
}

// activate repeats the recorded answers twice, as after an attempt that failed.
func (s *story) activate(recorded call.Recorded) {
	for range 2 {
		s.askAll(func(on call.OnShard) call.Request {
			return &call.Activate{OnShard: on, Generation: 1, Recorded: &recorded, OnlyRevokes: true}
		})
	}
	s.askAll(func(on call.OnShard) call.Request { return &call.Activate{OnShard: on, Generation: 1, Admits: true} })
}

func (s *story) aborts(reason domain.Code, names ...string) (aborts []call.RecordedAbort) {
	for _, name := range names {
		aborts = append(aborts, call.RecordedAbort{ID: s.payments[name], Reason: reason})
	}
	return aborts
}

func (s *story) orders(names ...string) (orders []call.RecordedOrder) {
	for _, name := range names {
		orders = append(orders, call.RecordedOrder{ID: s.payments[name], Account: s.account("b1")})
	}
	return orders
}

func (s *story) passGap() {
	s.askAll(func(on call.OnShard) call.Request { return &call.CloseGap{OnShard: on} })
	for range 8 {
		s.Advance(s.Shard(0).Limits.Window)
		s.Flow()
	}
	for id, disk := range s.Rows() {
		disk.Scan(rows.Recorded.Key(), func(key, _ []byte) { s.t.Errorf("shard %d still has the row %x", id, key) })
	}
}

func TestARecordedAbortBinds(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m", "pay 1.1 kept legs=(a1:-1,b1:1) now", "pay 2.1 held legs=(a1:-10:1.1,b1:10) within=1h now", "vote 1.1 held yes")
	backup := s.Rows()
	s.play("cancel 1.1 absent anchor=a1 now => cancelled", "cancel 2.1 held => cancelled", "pay 1.1 paid legs=(a1:-1,b1:1) now")

	s.goBack(backup)
	s.activate(call.Recorded{Aborts: s.aborts(domain.Cancelled, "absent", "held", "kept")}) // the last, on the other side of a fork
	s.play("pay 1.1 absent legs=(a1:-1,b1:1) => cancelled", "status 2.1 held => cancelled", "status 1.1 kept => committed",
		"pay 1.1 paid legs=(a1:-1,b1:1)", "status 1.1 paid => committed")
}

func TestAPaymentThatWasOnItsWayWaitsForTheRecordedAborts(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m", "delay a b")
	for _, name := range []string{"gone", "paid"} {
		s.play("pay 1.1 " + name + " legs=(a1:-1,b1:1) anchor=b1 now => pending")
	}
	backup := s.Rows()
	s.goBack(backup)
	s.Flow()
	s.play("advance 1h", "advance 1h")
	s.activate(call.Recorded{Aborts: s.aborts(domain.Cancelled, "gone")})
	s.play("status 1.1 gone => cancelled", "status 1.1 paid => committed")
}

func TestAHoldThatWasDrawnOnIsKeptOnlyForItsDraws(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m", "pay 2.1 room legs=(a1:-50:1.1,b1:50) within=720h now", "vote 1.1 room yes")
	backup := s.Rows()
	night := "pay 2.1 night legs=(a1:-20:1.1,b1:20) draws=room now"
	s.play(night, "status 2.1 night => committed", "cancel 2.1 room => cancelled")

	s.goBack(backup)
	s.activate(call.Recorded{Aborts: []call.RecordedAbort{{ID: s.payments["room"], Reason: domain.Cancelled, DrawnOn: true, Draws: 2}},
		Draws: []call.RecordedDraw{s.draw("night", 20)}}) // the other is never sent again
	s.play("vote 2.1 room yes => id_reused", night, "status 2.1 night => committed")
	s.passGap()
	s.play("status 2.1 room => cancelled")
}

func (s *story) draw(name string, debit int64) call.RecordedDraw {
	return call.RecordedDraw{ID: s.payments[name].Unlabelled(), Debit: debit}
}

func TestAHoldThatIsKeptEndsWithItsLastDrawAsThatWasFirstMade(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m", "pay 2.1 room legs=(a1:-50:1.1,b1:50) within=1h now", "vote 1.1 room yes")
	backup := s.Rows()
	monday, tuesday := "pay 2.1 monday legs=(a1:-20:1.1,b1:20) draws=room now", "pay 2.1 tuesday legs=(a1:-5:1.1,b1:5) draws=room now"
	s.play(monday, tuesday)

	s.goBack(backup)
	s.activate(call.Recorded{Aborts: []call.RecordedAbort{{ID: s.payments["room"], Reason: domain.TimedOut, DrawnOn: true, Draws: 2}},
		Draws: []call.RecordedDraw{s.draw("monday", 20), s.draw("tuesday", 5)}})
	s.play("pay 2.1 monday legs=(a1:-50:1.1,b1:50) draws=room => id_reused", monday, "status 2.1 monday => committed", "status 2.1 room => authorised")
	s.play(tuesday, "status 2.1 tuesday => committed", "status 2.1 room => timed_out")
	s.passGap()
}

func TestAHoldThatIsKeptForItsDrawsTakesNoOthers(t *testing.T) {
	for listed, want := range map[uint32]string{1: "not_held", 0: "committed"} {
		s := storyOfVersion(t, version.This.Newest)
		s.play("advance 1m", "pay 2.1 room legs=(a1:-50:1.1,b1:50) within=720h now", "vote 1.1 room yes", "status 2.1 early anchor=a1 now => not_found")
		s.goBack(s.Rows())
		s.activate(call.Recorded{Aborts: []call.RecordedAbort{{ID: s.payments["room"], Reason: domain.Drawn, DrawnOn: true, Draws: listed}}})
		s.askAll(func(on call.OnShard) call.Request { return &call.CloseGap{OnShard: on} })
		s.play("pay 2.1 early legs=(a1:-20:1.1,b1:20) draws=room", "status 2.1 early => "+want)
		s.play("advance 10s", "pay 2.1 late legs=(a1:-20:1.1,b1:20) draws=room now", "status 2.1 late => not_held")
	}
}

// tea's id is made within lunch's time, and sent after it.
func ordersWithAnEarlyID(t *testing.T) *story {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m", "status 1.1 tea anchor=a1 now => not_found")
	backup := s.Rows()
	s.order("lunch", "committed")
	s.play("advance 61s")
	s.order("tea", "committed")
	s.order("twice", "duplicate_reference")
	s.goBack(backup)
	s.activate(call.Recorded{Orders: s.orders("lunch", "tea"), Aborts: s.aborts(domain.DuplicateReference, "twice")})
	return s
}

func TestRecordedOrdersAreNoDuplicatesOfEachOther(t *testing.T) {
	for _, again := range [][]string{{"lunch", "tea"}, {"tea", "lunch"}} {
		s := ordersWithAnEarlyID(t)
		s.order("twice", "duplicate_reference")
		for _, meal := range again {
			s.order(meal, "committed")
		}
		s.order("new", "duplicate_reference")
		s.passGap()
	}
}

func TestARecordedOrderIsADuplicateOfOneThatWasPaidSince(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m")
	backup := s.Rows()
	s.order("lunch", "committed")
	s.goBack(backup)
	s.activate(call.Recorded{Orders: s.orders("lunch")})
	s.order("new", "committed")
	s.order("lunch", "lost")
}

func TestARaisedMaxLeaseCountsOnceItIsShipped(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	ship := func() {
		s.Apply(0, shard.Entry{Shipped: &shard.Shipment{Index: 1, To: s.Shard(0).Point()}})
	}
	var ticket domain.Ticket
	granted := func() time.Duration {
		s.Advance(time.Hour)
		ticket++
		acquire := &call.Acquire{OnResource: call.OnResource{Resource: s.resource("a1")}, Ticket: ticket, Serial: domain.Serial(ticket), TTL: 10 * time.Minute}
		return s.Call(call.Call{Caller: domain.Terminal(1, 1), Request: acquire}).(*domain.Standing).Lease.ValidFor
	}
	limits := s.Shard(0).Limits
	ship()
	for _, longest := range []time.Duration{2 * time.Second, 5 * time.Minute, 10 * time.Minute} {
		limits.MaxLease = longest
		s.SetLimits(limits)
	}
	if got := granted(); got != 2*time.Second {
		t.Errorf("before the raise is shipped, it grants %v", got)
	}
	ship()
	if got := granted(); got != 10*time.Minute {
		t.Errorf("after it is, it grants %v", got)
	}
}
