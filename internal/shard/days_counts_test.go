package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestACaptureTakesTheOldestOfWhatHasCounted(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("daily 1.1 a1 limit=100", "pay 2.1 room legs=(a1:-100:1.1,b1:100) within=72h", "vote 1.1 room yes", "advance 24h",
		"pay 2.1 bar legs=(a1:-120:1.1,b1:120) within=72h draws=room now", "vote 1.1 bar yes", "pay 2.1 night legs=(a1:-30:1.1,b1:30) draws=bar now",
		"pay 2.1 spa legs=(a1:-100:1.1,b1:100) within=72h draws=bar now", "vote 1.1 spa yes", "account 1.1 a1 => spent-today=30",
		"cancel 2.1 spa", "pay 1.1 all legs=(a1:-100,b1:100) now => pending")
}

func TestWhatHasCountedAgainUnderALowerLimitIsGivenBack(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("confine 1.1 1.2 accounts=a1 daily=100", "pay 1.2 pot legs=(a1:-10) within=72h", "advance 24h",
		"confine 1.1 1.2 accounts=a1 daily=10 replaces=1", "pay 1.2 same legs=(a1:-10) within=72h draws=pot now => authorised",
		"pay 1.1 more legs=(a1:-15) within=72h draws=same now", "cancel 1.1 more", "pay 1.2 all legs=(a1:-10,b1:10) now => pending")
}

func TestATillCapturesItsHoldWhateverItsDailyLimitIsByThen(t *testing.T) {
	for _, v := range []version.Number{version.Second, version.This.Newest} {
		s := storyOfVersion(t, v)
		s.play("open a2 owner=1", "confine 1.1 1.2 accounts=a1 daily=500", "pay 1.2 one legs=(a1:-20,a2:20) within=1h", "pay 1.2 two legs=(a1:-20,a2:20) within=1h")
		s.Version = version.This.Newest
		s.play("confine 1.1 1.2 accounts=a1 daily=10 replaces=1", "capture 1.2 one => committed", "pay 1.2 part legs=(a1:-15,a2:15) draws=two => committed")
	}
}

func TestALoweredLimitLetsATillDrawThatMuchOfItsReservation(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("confine 1.1 1.2 accounts=a1 daily=500", "pay 1.2 pot legs=(a1:-300) within=1h", "confine 1.1 1.2 accounts=a1 daily=200 replaces=1",
		"pay 1.2 most legs=(a1:-200,b1:200) draws=pot", "status 1.2 most => committed", "pay 1.2 more legs=(a1:-1,b1:1) draws=pot => over_limit")
}

func TestADayThatWrongClocksBeganEndsAtTheTrueMidnight(t *testing.T) {
	for _, ahead := range []string{"38h", "62h", "9638h"} {
		storyOfVersion(t, version.This.Newest).play("advance 33h", "daily 1.1 a1 limit=100", "pay 1.1 most legs=(a1:-90,b1:90) now",
			"election "+ahead, "jump -"+ahead, "advance 2h", "pay 1.1 rest legs=(a1:-10,b1:10) now", "advance 12h59m58s", "account 1.1 a1 => spent-today=100",
			"advance 2s", "pay 1.1 next legs=(a1:-100,b1:100) now => pending", "advance 23h59m58s", "account 1.1 a1 => spent-today=100",
			"advance 2s", "pay 1.1 last legs=(a1:-100,b1:100) now => pending")
	}
}

func TestALongDayEndsNoSoonerThanMidnight(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("daily 1.1 a1 limit=100", "jump 6h", "advance 24h", "pay 1.1 all legs=(a1:-100,b1:100) now",
		"advance 41h59m58s", "account 1.1 a1 => spent-today=100", "advance 2s", "pay 1.1 next legs=(a1:-100,b1:100) now => pending")
}

func TestAHoldThatCanBeCapturedStaysCountedThoughItsRaiseAborts(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("open a2 owner=1", "confine 1.1 1.2 accounts=a1 daily=500", "pay 1.2 room legs=(a1:-450,a2:450) within=1h",
		"confine 1.1 1.2 accounts=a1 daily=400 replaces=1", "pay 1.2 bar legs=(a1:-460,a2:460) within=1h draws=room => over_limit",
		"pay 1.2 more legs=(a1:-1,a2:1) => over_limit")
}
