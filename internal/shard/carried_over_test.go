package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// raisedInVersion2 has an order of a minute whose hold has been raised twice, with the same reference, some time before the upgrade.
func raisedInVersion2(t *testing.T, payee, ago string) *story {
	s := storyOfVersion(t, version.Second)
	s.play("open a2 owner=2", "pay 2.1 room legs=(a1:-10:1.1,"+payee+":10) within=9h ref=7 once=1m", "vote 1.1 room yes",
		"pay 2.1 spa legs=(a1:-15:1.1,"+payee+":15) within=9h ref=7 draws=room", "vote 1.1 spa yes",
		"pay 2.1 bar legs=(a1:-20:1.1,"+payee+":20) within=9h ref=7 draws=spa", "vote 1.1 bar yes", "advance "+ago, "advance "+ago)
	s.Version = version.This.Newest
	s.play("advance 2m")
	return s
}

func TestARaiseFromVersion2HasItsOrder(t *testing.T) {
	for _, payee := range []string{"a2", "b1"} {
		again := " legs=(a1:-10:1.1," + payee + ":10) ref=7 once=1m now"
		raisedInVersion2(t, payee, "2m").play("pay 2.1 early"+again, "status 2.1 early => duplicate_reference",
			"capture 2.1 bar", "advance 59s", "order 2.1 "+payee+" ref=7 => bar", "advance 2s", "order 2.1 "+payee+" ref=7 => not_found")
	}
}

func TestARaiseWhoseFirstHoldIsInHistoryKeepsItsReferenceForTheLongestTime(t *testing.T) {
	raisedInVersion2(t, "b1", "2h").play("order 2.1 b1 ref=7 => bar", "capture 2.1 bar",
		"advance 719h", "order 2.1 b1 ref=7 => bar", "advance 2h", "order 2.1 b1 ref=7 => not_found")
}

func TestARaiseFromVersion2GetsNoOrderThatItsHoldLacked(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("pay 2.1 room legs=(a1:-10:1.1,b1:10) within=1h ref=7", "vote 1.1 room yes", "pay 2.1 bar legs=(a1:-20:1.1,b1:20) within=1h ref=7 draws=room", "vote 1.1 bar yes")
	s.Version = version.This.Newest
	s.play("advance 1s", "order 2.1 b1 ref=7 => not_found")
}

func TestAFeeThatMovedInVersion2CanBeRefunded(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("require 0.1 2 fee=c1:2:0", "pay 1.1 float legs=(a1:-9,b1:9)", "pay 1.1 sale legs=(a1:-100,b1:98,c1:2)", "require 0.1 2 fee=c2:2:0 replaces=1",
		"advance 5m", "pay 1.1 since legs=(a1:-100,b1:98,c1:2) now", "advance 5m")
	s.Version = version.This.Newest
	s.play("pay 2.1 dodge legs=(b1:-100,a1:100) refunds=since", "status 2.1 dodge => excess_refund",
		"pay 2.1 back legs=(b1:-100,a1:100) refunds=sale", "status 2.1 back => committed")
}

func TestARefundThatIsOpenWhenVersion1EndsDoesNotCommitUnchecked(t *testing.T) {
	s := storyOfVersion(t, version.First)
	s.play("pay 1.1 sale legs=(a1:-30,b1:30)", "pay 1.1 other legs=(a1:-60,b1:60)", "pay 2.1 open legs=(b1:-30,a1:30) refunds=sale voters=3.1",
		"pay 1.1 held legs=(b1:-30:2.1,a1:30) refunds=sale within=1h", "vote 2.1 held yes", "status 1.1 held => authorised")
	s.Version = version.This.Newest
	s.play("pay 2.1 again legs=(b1:-30,a1:30) refunds=sale", "vote 3.1 open yes => not_refundable", "capture 1.1 held => not_refundable",
		"pay 1.1 part legs=(b1:-10:2.1,a1:10) draws=held => not_refundable", "account 1.1 a1 => balance=940", "cancel 1.1 held => cancelled")
}

func TestAReservationFromVersion2CountsUnderItsTillsPresentLimit(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("confine 1.1 1.2 accounts=a1 daily=500", "pay 1.2 pot legs=(a1:-500) within=1h => authorised")
	s.Version = version.This.Newest
	s.play("confine 1.1 1.2 accounts=a1 daily=10 replaces=1", "pay 1.2 all legs=(a1:-500,b1:500) draws=pot => over_limit",
		"pay 1.2 some legs=(a1:-10,b1:10) draws=pot", "status 1.2 some => committed")
}

func TestAVoidFreesTheOrderOfARaiseFromVersion2UnlessItsHoldHadPaid(t *testing.T) {
	for _, test := range []struct{ before, once, ago, want string }{
		{"advance 1s", "9h", "1m", "not_found"},
		{"pay 2.1 night legs=(a1:-3:1.1,b1:3) draws=room", "1m", "1m", "bar"},
		// Only history has these two holds, so their orders stay as version 2 left them.
		{"advance 1s", "1m", "2h", "not_found"},
		{"advance 1s", "9h", "2h", "bar"},
	} {
		s := storyOfVersion(t, version.Second)
		s.play("pay 2.1 room legs=(a1:-10:1.1,b1:10) within=9h ref=7 once="+test.once, "vote 1.1 room yes", test.before,
			"pay 2.1 bar legs=(a1:-20:1.1,b1:20) within=9h ref=7 draws=room", "vote 1.1 bar yes", "advance "+test.ago, "advance "+test.ago)
		s.Version = version.This.Newest
		s.play("advance 1s", "order 2.1 b1 ref=7 => bar", "cancel 2.1 bar", "order 2.1 b1 ref=7 => "+test.want)
	}
}

func TestARaiseOfAHoldFromVersion2IsRefusedIfItRepeatsACreditThatNobodyOwes(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("require 0.1 3 fee=c1:50:0", "pay 2.1 room legs=(a1:-100:1.1,b1:90,c1:10) within=1h anchor=b1", "vote 1.1 room yes")
	s.Version = version.This.Newest
	s.play("pay 2.1 night legs=(a1:-30:1.1,b1:20,c1:10) draws=room anchor=b1 => committed",
		"pay 2.1 twice legs=(a1:-80:1.1,b1:70,c1:10) within=1h draws=room anchor=b1 => bad_amount")
}

func TestARaiseFromVersion2TakesNoOrderThatAnotherPaymentHasPaid(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("pay 2.1 room legs=(a1:-10:1.1,b1:10) within=9h ref=7", "vote 1.1 room yes", "pay 2.1 bar legs=(a1:-20:1.1,b1:20) within=9h ref=7 draws=room", "vote 1.1 bar yes",
		"pay 2.1 bill legs=(a1:-20:1.1,b1:20) ref=7 once=24h", "vote 1.1 bill yes", "advance 2h", "advance 2h")
	s.Version = version.This.Newest
	s.play("advance 1s", "order 2.1 b1 ref=7 => bill", "cancel 2.1 bar", "order 2.1 b1 ref=7 => bill")
}
