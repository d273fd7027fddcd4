package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAHoldThatHasAbortedSaysWhatWasDrawnOnIt(t *testing.T) {
	const part = "pay 2.1 part legs=(a1:-49:1.1,b1:49) draws=hold => committed"
	for name, test := range map[string]struct {
		lines []string
		drawn map[string]int64
	}{
		"untouched": {[]string{"cancel 2.1 hold"}, map[string]int64{"hold": 0}},
		"voided":    {[]string{part, "cancel 2.1 hold"}, map[string]int64{"hold": 49}},
		"timed out": {[]string{part, "advance 11m"}, map[string]int64{"hold": 49}},
		"used up":   {[]string{part, "pay 2.1 rest legs=(a1:-1:1.1,b1:1) draws=hold => committed"}, map[string]int64{"hold": 50}},
		"raised": {[]string{part, "pay 2.1 raise legs=(a1:-80:1.1,b1:80) within=10m draws=hold", "vote 1.1 raise yes",
			"pay 2.1 more legs=(a1:-7:1.1,b1:7) draws=raise => committed", "cancel 2.1 raise"}, map[string]int64{"hold": 50, "raise": 56}},
		"a reservation": {[]string{"pay 1.1 wages legs=(a1:-30) within=10m", "pay 1.1 wage legs=(a1:-20,c1:20) draws=wages", "cancel 1.1 wages"}, map[string]int64{"wages": 20}},
	} {
		t.Run(name, func(t *testing.T) {
			s := storyOfVersion(t, version.This.Newest)
			s.play("pay 2.1 hold legs=(a1:-50:1.1,b1:50) within=10m", "vote 1.1 hold yes")
			s.play(test.lines...)
			for _, when := range []string{"at once", "from history"} {
				for hold, want := range test.drawn {
					p := s.Call(call.Call{Caller: shardtest.Operator, Request: &call.Status{ID: s.payments[hold], Detail: true}}).(*domain.Payment)
					if p.State != domain.Aborted || p.Detail.Drawn != want {
						t.Errorf("%s, %s is %v with %d drawn; want %d", when, hold, p.State, p.Detail.Drawn, want)
					}
				}
				s.play("advance 2h", "advance 2h")
			}
		})
	}
}

func TestALateNoLeavesASaleOfVersion1ToBeRecounted(t *testing.T) {
	for _, during := range []version.Number{version.Second, version.Third, version.This.Newest} {
		s := storyOfVersion(t, version.First)
		s.play("pay 2.1 sale legs=(a1:-30:1.1,b1:30)", "vote 1.1 sale yes => committed", "pay 2.1 refund legs=(b1:-30,a1:30) refunds=sale")
		s.Version = during
		s.play("vote 1.1 sale no => committed") // which writes its row again
		s.finishUpgrade()
		s.expectRecount("sale", true)
	}
}
