package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestClocksThatWereBehindBeginNoDayWhenTheyArePutRight(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("election 100h", "daily 1.1 a1 limit=100", "pay 1.1 all legs=(a1:-100,b1:100) now",
		"jump -48h", "election 48h", "pay 1.1 again legs=(a1:-100,b1:100) now => over_limit",
		"jump 24h", "pay 1.1 ahead legs=(a1:-100,b1:100) now => over_limit", "jump -24h",
		"advance 24h", "pay 1.1 morn legs=(a1:-100,b1:100) now", "status 1.1 morn => committed")
}

func TestNoLeapFromAnEarlierDateEndsTheDay(t *testing.T) {
	for _, steps := range [][]string{{"jump -29h", "advance 2h", "election 29h"}, {"jump -48h", "election 24h", "election 24h"}} {
		s := storyOfVersion(t, version.This.Newest)
		s.play("outage 100h", "daily 1.1 a1 limit=100", "pay 1.1 all legs=(a1:-100,b1:100) now")
		s.play(steps...)
		s.play("pay 1.1 again legs=(a1:-100,b1:100) now => over_limit", "advance 20h", "pay 1.1 morn legs=(a1:-100,b1:100) now => pending")
	}
}
