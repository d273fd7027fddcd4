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
