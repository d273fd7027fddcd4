package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// finishUpgrade does what a router does for tollgate upgrade finish.
func (s *story) finishUpgrade() {
	s.t.Helper()
	s.Version = version.This.Newest
	s.play("advance 1s")
	for id := range domain.ShardID(s.Topology.Shards()) {
		tracer := past.Tracer{Shard: call.OnShard{To: id}}
		for request := tracer.Next(); request != nil; request = tracer.Next() {
			if problem := tracer.Take(s.Call(call.Call{Caller: shardtest.Operator, Request: request})); problem != nil {
				s.t.Fatal(problem)
			}
		}
	}
	s.Flow()
}

func TestAnOldRaiseWithoutItsReferenceHasItsOrder(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("pay 2.1 room legs=(a1:-10:1.1,b1:10) within=9h ref=7 once=1m", "vote 1.1 room yes", "pay 2.1 bar legs=(a1:-20:1.1,b1:20) within=9h draws=room", "vote 1.1 bar yes",
		"advance 2h", "advance 2h")
	s.finishUpgrade()
	s.play("advance 2m", "capture 2.1 bar", "order 2.1 b1 ref=7 => bar", "advance 61s", "order 2.1 b1 ref=7 => not_found")
}

func TestARaiseThatHasInheritedAWrongOrderAborts(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("pay 2.1 room legs=(a1:-10:1.1,b1:10) within=9h ref=7 once=1m", "vote 1.1 room yes",
		"pay 2.1 bar legs=(a1:-20:1.1,b1:20) within=9h ref=8 draws=room", "vote 1.1 bar yes", "advance 2h", "advance 2h")
	s.Version = version.Third
	s.play("advance 1s", "pay 2.1 spa legs=(a1:-30:1.1,b1:30) within=1h draws=bar now")
	s.finishUpgrade()
	s.play("status 2.1 spa => not_held", "order 2.1 b1 ref=7 => bar", "order 2.1 b1 ref=8 => not_found")
}

// Whatever the versions in which a hold was raised and captured, its order ends as if all had been done in the newest.
func TestAnOrderSurvivesAnyRaisesBeforeAnUpgrade(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			pick := func(choices ...string) string { return choices[r.IntN(len(choices))] }
			s, payee, once := storyOfVersion(t, version.Second), pick("a2", "b1"), pick(" once=1m", " once=9h", "")
			legs := func(amount int) string { return fmt.Sprintf(" legs=(a1:-%d:1.1,%s:%[1]d)", amount, payee) }
			s.play("advance 1m", "open a2 owner=2", "pay 2.1 h0"+legs(50)+" within=30h ref=7"+once, "vote 1.1 h0 yes")
			hold, paid := "h0", false
			for n := range 1 + r.IntN(3) {
				if r.IntN(3) == 0 {
					s.play(fmt.Sprintf("pay 2.1 c%d%s draws=%s now => committed", n, legs(3), hold))
					paid = true
				}
				raise := fmt.Sprint("h", n+1)
				s.play("pay 2.1 "+raise+legs(20+r.IntN(60))+" within=30h now draws="+hold+pick("", " ref=7", " ref=8"), "vote 1.1 "+raise+" yes", "status 2.1 "+raise+" => authorised")
				hold = raise
				if r.IntN(2) == 0 {
					s.play("advance 2h", "advance 2h")
				}
				if r.IntN(3) == 0 {
					s.Version = version.Third
					s.play("advance 1s")
				}
			}
			s.finishUpgrade()
			order, want := "order 2.1 "+payee+" ref=", hold
			if once == "" {
				want = "not_found"
			}
			s.play(order+"7 => "+want, order+"8 => not_found")
			end := pick("capture", "cancel")
			if end == "cancel" && !paid {
				want = "not_found"
			}
			s.play(end+" 2.1 "+hold, "advance 59s", order+"7 => "+want, "advance 9h", order+"7 => not_found")
		})
	}
}
