package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func (s *story) record(name string) commit.Record {
	id := s.payments[name]
	return s.Shard(s.Topology.ShardOfAccount(id.Anchor)).Coordinator.Find(id).Record
}

// recordedAbort is what a restore lists of a payment that has aborted.
func (s *story) recordedAbort(name string) call.RecordedAbort {
	r := s.record(name)
	return call.RecordedAbort{ID: r.ID, Reason: r.Reason, DeclineCode: r.DeclineCode, Culprit: r.Culprit, Account: r.Account, Terms: &r.Terms, Drawn: r.Drawn()}
}

func TestABoundAbortIsAsItWasFirstGiven(t *testing.T) {
	for _, point := range []string{"before the raise", "while it is pending", "while it is pending, and long ago", "once it is authorised"} {
		s := storyOfVersion(t, version.This.Newest)
		s.play("advance 1m", "pay 2.1 room legs=(a1:-60:1.1,b1:60) within=1h now", "vote 1.1 room yes", "pay 2.1 night legs=(a1:-10:1.1,b1:10) draws=room now")
		backup := s.Rows()
		raise := "pay 2.1 more legs=(a1:-80:1.1,b1:80) draws=room within=1h now"
		s.play(raise)
		if point != "before the raise" {
			backup = s.Rows()
		}
		s.play("vote 1.1 more yes")
		if point == "once it is authorised" {
			backup = s.Rows()
		}
		s.play("cancel 2.1 more => cancelled", "pay 2.1 sale legs=(a1:-5:1.1,b1:5) now", "vote 1.1 sale no code=AC04", "pay 1.1 dear legs=(a1:-5000,b1:5000) now")
		names := []string{"more", "room", "sale", "dear"}
		first := map[string]commit.Record{}
		var recorded call.Recorded
		for _, name := range names {
			first[name] = s.record(name)
			recorded.Aborts = append(recorded.Aborts, s.recordedAbort(name))
		}

		s.goBack(backup)
		if point == "while it is pending, and long ago" {
			s.play("advance 2h")
		}
		s.activate(recorded)
		for _, name := range names {
			was, is := first[name], s.record(name)
			if is.Outcome != was.Outcome || is.Drawn() != was.Drawn() || is.Terms.Digest(is.ID) != was.Terms.Digest(was.ID) {
				t.Errorf("%s: %s was %+v, and is %+v", point, name, was, is)
			}
		}
		if more := s.record("more"); more.Drawn() != 10 {
			t.Errorf("%s: the raise has %d as drawn", point, more.Drawn())
		}
		s.play(raise+" => cancelled", "status 1.1 sale => AC04", "pay 2.1 sale legs=(a1:-6:1.1,b1:6) => id_reused")
		s.passGap()
	}
}

func TestADrawThatWasNeverSentIsNotLostOnceItsHoldsEndIsKnown(t *testing.T) {
	for point, want := range map[string]string{"after the void": "not_held", "before the void": "not_held", "before the draw": "not_held", "with no list": "lost"} {
		s := storyOfVersion(t, version.This.Newest)
		s.play("advance 1m", "pay 2.1 room legs=(a1:-50:1.1,b1:50) within=1h now", "vote 1.1 room yes", "status 2.1 unsent anchor=a1 now => not_found")
		backups := map[string][]rows.Memory{"before the draw": s.Rows()}
		night := "pay 2.1 night legs=(a1:-20:1.1,b1:20) draws=room now"
		s.play(night)
		backups["before the void"] = s.Rows()
		backups["with no list"] = s.Rows()
		s.play("cancel 2.1 room => cancelled")
		backups["after the void"] = s.Rows()

		s.goBack(backups[point])
		switch point {
		case "before the void":
			s.activate(call.Recorded{Aborts: s.aborts(domain.Cancelled, "room")})
		case "before the draw":
			s.activate(call.Recorded{Aborts: []call.RecordedAbort{{ID: s.payments["room"], Reason: domain.Cancelled, DrawnOn: true, Draws: 1}},
				Draws: []call.RecordedDraw{s.draw("night", 20)}})
		case "with no list":
			s.activate(call.Recorded{})
			s.play("cancel 2.1 room")
		default:
			s.activate(call.Recorded{})
		}
		s.play(night, "status 2.1 night => committed", "pay 2.1 unsent legs=(a1:-20:1.1,b1:20) draws=room", "status 2.1 unsent => "+want)
	}
}

func TestARecordedDrawThatCannotBeMadeAgainIsLost(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m", "pay 2.1 room legs=(a1:-50:1.1,b1:50) within=1h now", "vote 1.1 room yes", "status 2.1 unsent anchor=a1 now => not_found")
	backup := s.Rows()
	night := "pay 2.1 night legs=(a1:-20:1.1,b1:20) draws=room now"
	s.play(night)
	s.goBack(backup)
	s.play("advance 2h")
	s.activate(call.Recorded{Aborts: []call.RecordedAbort{{ID: s.payments["room"], Reason: domain.TimedOut, DrawnOn: true, Draws: 1}},
		Draws: []call.RecordedDraw{s.draw("night", 20)}})
	s.play(night, "status 2.1 night => lost", "pay 2.1 unsent legs=(a1:-20:1.1,b1:20) draws=room", "status 2.1 unsent => not_held")
}

func TestAHoldIsNotKeptForADrawThatEndedBeforeTheActivation(t *testing.T) {
	for _, at := range []version.Number{version.Third, version.This.Newest} {
		for draws, want := range map[uint32]string{1: "drawn", 2: "authorised"} {
			s := storyOfVersion(t, at)
			s.play("advance 1m", "pay 2.1 room legs=(a1:-60:1.1,b1:60) within=24h now", "vote 1.1 room yes", "pay 2.1 more legs=(a1:-70:1.1,b1:70) draws=room within=24h now")
			backup, date := s.Rows(), s.Now.Wall
			for _, disk := range backup {
				shard.RestoreHistory(disk, disk, shard.Restoration{First: 1})
			}
			s.Cluster = shardtest.Load(t, backup)
			s.Now.Wall = date
			s.Generation = 1
			s.Version = at
			s.play("election 5m")
			s.Version = version.This.Newest
			s.activate(call.Recorded{Aborts: []call.RecordedAbort{{ID: s.payments["room"], Reason: domain.Drawn, DrawnOn: true, Draws: draws}},
				Draws: []call.RecordedDraw{{ID: s.payments["more"].Unlabelled(), Debit: 70, Raise: true}}})
			s.play("status 2.1 more => lost", "status 2.1 room => "+want)
			s.passGap()
		}
	}
}

// goBackAgain is a second restore, whose list has some orders.
func (s *story) goBackAgain(backup []rows.Memory, orders []call.RecordedOrder) {
	date := s.Now.Wall
	for _, disk := range backup {
		shard.RestoreHistory(disk, disk, shard.Restoration{First: 2})
	}
	s.Cluster = shardtest.Load(s.t, backup)
	s.Now.Wall = date
	s.Generation = 2
	s.play("election 1s")
	s.askAll(func(on call.OnShard) call.Request {
		return &call.Activate{OnShard: on, Generation: 2, Recorded: &call.Recorded{Orders: orders}, Admits: true}
	})
}

// listedNow returns a payment that has just had its order.
func (s *story) listedNow(name string) []call.RecordedOrder {
	orders := s.orders(name)
	orders[0].From = s.Now.Wall
	return orders
}

func TestAnOrderThatWasPaidUnderANewIDStaysPaidAfterASecondRestore(t *testing.T) {
	for _, kept := range []bool{true, false} {
		s := storyOfVersion(t, version.This.Newest)
		s.play("advance 1m")
		backup := s.Rows()
		s.order("lunch", "committed")
		first := s.listedNow("lunch")
		s.goBack(backup)
		s.activate(call.Recorded{Orders: first})
		backup = s.Rows()
		s.order("new", "committed")
		if kept {
			s.goBackAgain(s.Rows(), nil)
		} else {
			s.goBackAgain(backup, s.listedNow("new"))
			s.order("new", "committed")
		}
		s.order("lunch", "lost")
	}
}

func TestOrdersThatOneRestoreListedAreNoDuplicatesAfterTheNext(t *testing.T) {
	for _, lunch := range []string{"not repeated", "kept", "listed again"} {
		s := ordersWithAnEarlyID(t)
		backup := s.Rows()
		var listed []call.RecordedOrder
		if lunch != "not repeated" {
			s.order("lunch", "committed")
		}
		if lunch == "kept" {
			backup = s.Rows()
		}
		if lunch == "listed again" {
			listed = s.listedNow("lunch")
		}
		s.goBackAgain(backup, listed)
		s.order("lunch", "committed")
		s.order("tea", "committed")
	}
}

// The second payment is of a history that began before the first, or else follows it lawfully.
func TestARecordedOrderPassesOneInThePointOnlyIfItsTimeWasOver(t *testing.T) {
	for after, want := range map[time.Duration]string{59 * time.Second: "lost", 61 * time.Second: "committed"} {
		s := storyOfVersion(t, version.This.Newest)
		s.play("advance 1m", "status 1.1 tea anchor=a1 now => not_found")
		s.order("lunch", "committed")
		orders := s.orders("tea")
		orders[0].From = s.Now.Wall + domain.WallTime(after)
		s.goBack(s.Rows())
		s.activate(call.Recorded{Orders: orders})
		s.order("tea", want)
	}
}
