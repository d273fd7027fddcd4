package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const day = 24 * time.Hour

// limitSpent returns a story in which an account has spent its limit, at noon.
func limitSpent(t *testing.T) *story {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 12h", "daily 1.1 a1 limit=100", "pay 1.1 all legs=(a1:-100,b1:100) now")
	return s
}

func TestClocksThatAreAheadAtAnElectionBeginNoDay(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("daily 1.1 a1 limit=100", "pay 1.1 all legs=(a1:-100,b1:100)",
		"election 24h", "pay 1.1 again legs=(a1:-100,b1:100) now", "jump -24h", "account 1.1 a1 => balance=900")
}

func TestAnOutageThatWasMeasuredBeginsADayOnTime(t *testing.T) {
	limitSpent(t).play("outage 11h59m", "pay 1.1 eve legs=(a1:-1,b1:1) now => over_limit", "outage 1m", "pay 1.1 morn legs=(a1:-100,b1:100) now => pending")
}

func TestClocksThatAreAheadAfterAMeasuredOutageBeginNoDay(t *testing.T) {
	limitSpent(t).play("outage 1s wall=24h", "pay 1.1 again legs=(a1:-1,b1:1) now => over_limit")
}

func TestAfterABlackoutALimitIsLateByAtMostItsLength(t *testing.T) {
	s := limitSpent(t)
	s.play("advance 11h", "election 2h", "pay 1.1 p1 legs=(a1:-1,b1:1) now => unavailable", "pay 1.1 p2 legs=(a1:-101,b1:101) now => over_limit",
		"advance 59m", "pay 1.1 p3 legs=(a1:-1,b1:1) now => unavailable", "advance 2m", "pay 1.1 p4 legs=(a1:-60,b1:60) now => pending")
	// The next midnight is in doubt too, and what fits either way is paid.
	s.play("advance 21h59m", "pay 1.1 p5 legs=(a1:-41,b1:41) now => unavailable", "pay 1.1 p6 legs=(a1:-40,b1:40) now => pending",
		"advance 2h", "pay 1.1 p7 legs=(a1:-61,b1:61) now => over_limit", "pay 1.1 p8 legs=(a1:-60,b1:60) now => pending")
	s.play("advance 22h", "pay 1.1 p9 legs=(a1:-100,b1:100) now => pending")
}

func TestThreeDatesMayBeOneDay(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("daily 1.1 a1 limit=100", "pay 1.1 p1 legs=(a1:-50,b1:50)",
		"election 47h", "pay 1.1 p2 legs=(a1:-20,b1:20) now => pending", "advance 2h", "pay 1.1 p3 legs=(a1:-20,b1:20) now => pending",
		"pay 1.1 p4 legs=(a1:-11,b1:11) now => unavailable", "account 1.1 a1 => spent-today=20")
}

func TestAnOrdersTimeIncludesAMeasuredOutage(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("pay 1.1 sweep legs=(a1:-1,b1:1) ref=7 once=1h",
		"outage 59m wall=24h", "order 1.1 b1 ref=7 => sweep", "outage 61s wall=-24h", "order 1.1 b1 ref=7 => not_found")
}

func TestNoWallClockMovesADeadlineAcrossAMeasuredOutage(t *testing.T) {
	for _, wall := range []string{"-24h", "1s", "24h"} {
		storyOfVersion(t, version.This.Newest).play("pay 2.1 room legs=(a1:-100:1.1,b1:100) within=1h", "vote 1.1 room yes",
			"outage 59m wall="+wall, "status 2.1 room => authorised", "outage 61s wall="+wall, "status 2.1 room => timed_out")
	}
}

func TestNothingIsCapturedWhileItsDeadlineIsInDoubt(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	hold := func(name, within string) {
		s.play("pay 2.1 "+name+" legs=(a1:-100:1.1,b1:100) within="+within, "vote 1.1 "+name+" yes => authorised")
	}
	hold("short", "1h")
	hold("void", "1h")
	hold("long", "3h")
	s.play("advance 1s", "doubt 2h")
	hold("young", "1h")
	s.play("vote 2.1 short yes => unavailable", "pay 2.1 night legs=(a1:-30:1.1,b1:30) draws=short => unavailable", "vote 2.1 void no => aborted",
		"vote 2.1 long yes => committed", "vote 2.1 young yes => committed", "doubt 0s", "vote 2.1 short yes => committed")
}

// A spender knows the true time, which the shard does not.
type spender struct {
	*story
	*rand.Rand
	now, skew time.Duration
	spent     map[time.Duration]int64 // by true day
	paid      int
}

func newSpender(t *testing.T, seed uint64) *spender {
	s := &spender{story: storyOfVersion(t, version.This.Newest), Rand: rand.New(rand.NewPCG(seed, 0)), now: 100 * day, spent: map[time.Duration]int64{}}
	s.play("open a2 owner=1 balance=1000000", "daily 1.1 a2 limit=100", fmt.Sprint("advance ", s.now-time.Duration(s.Now.Wall)))
	return s
}

// pass lets up to so long go by: under a leader, in an outage or in a blackout. The clocks then have a skew.
func (s *spender) pass(most, skew time.Duration) (blackout bool) {
	d := time.Minute * time.Duration(1+s.Int64N(int64(most/time.Minute)))
	step := skew - s.skew
	s.now += d
	s.skew = skew
	switch s.IntN(12) {
	case 0:
		s.play(fmt.Sprint("election ", d+step))
		return true
	case 1, 2:
		s.play(fmt.Sprint("outage ", d, " wall=", d+step))
	default:
		s.play(fmt.Sprint("advance ", d), fmt.Sprint("jump ", step))
	}
	return false
}

func (s *spender) pay(amount int64) domain.Code {
	s.paid++
	name, account := fmt.Sprint("p", s.paid), s.account("a2")
	s.play(fmt.Sprintf("pay 1.1 %s legs=(a2:%d,a1:%d) now", name, -amount, amount))
	reason := s.Shard(s.Topology.ShardOfAccount(account)).Coordinator.Find(s.payments[name]).Reason
	if reason == domain.OK {
		s.spent[s.now/day] += amount
	}
	return reason
}

func TestWithRightClocksALimitIsExactButForTwoDaysAfterABlackout(t *testing.T) {
	for seed := range uint64(8) {
		s := newSpender(t, seed)
		var blackoutEnded time.Duration
		for range 80 {
			if blackout := s.pass([]time.Duration{time.Hour, 9 * time.Hour, 30 * time.Hour}[s.IntN(3)], 0); blackout {
				blackoutEnded = s.now
			}
			amount := 1 + s.Int64N(60)
			fits := s.spent[s.now/day]+amount <= 100
			switch reason := s.pay(amount); {
			case fits && reason == domain.OK, !fits && reason == domain.OverLimit:
			case fits && reason == domain.Unavailable && s.now < blackoutEnded+2*day:
			default:
				t.Fatalf("seed %d: at %v a debit is %v, and fits: %t", seed, s.now, reason, fits)
			}
		}
	}
}

func TestClocksThatAreWrongForUnderADayNeverGiveALimitEarly(t *testing.T) {
	for seed := range uint64(8) {
		s := newSpender(t, seed)
		began, limits := s.now, 0
		step := func(most, skew time.Duration) {
			s.pass(most, skew)
			if reason := s.pay(100); reason == domain.OK {
				limits++
			}
			if days := int(1 + s.now/day - began/day); limits > days {
				t.Fatalf("seed %d: at %v it has spent %d limits in %d days", seed, s.now, limits, days)
			}
		}
		for range 4 {
			for range 10 {
				step(2*time.Hour, time.Duration(s.Int64N(4*24*60)-24*60)*time.Minute)
			}
			for until := s.now + 2*day; s.now < until; {
				step(6*time.Hour, 0)
			}
		}
		if limits < 5 {
			t.Errorf("seed %d: it has spent only %d limits in %v", seed, limits, s.now-began)
		}
	}
}
