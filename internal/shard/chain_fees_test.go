package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestASecondRaiseOwesAFeeThatNoCaptureHasPaid(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("pay 2.1 room legs=(a1:-100:1.1,b1:100) within=1h", "vote 1.1 room yes",
		"pay 2.1 night legs=(a1:-30:1.1,b1:30) draws=room => committed", "pay 2.1 bar legs=(a1:-80:1.1,b1:80) within=1h draws=room", "vote 1.1 bar yes => authorised",
		"require 0.1 2 fee=c1:5:0", "pay 2.1 none legs=(a1:-190:1.1,b1:190) within=1h draws=bar => requirement_unmet")
}

func TestANewVoterDoesNotMakeARaisePayItsFeeAgain(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("require 0.1 2 fee=c1:5:0", "pay 2.1 room legs=(a1:-100:1.1,b1:95,c1:5) within=1h", "vote 1.1 room yes",
		"pay 2.1 night legs=(a1:-30:1.1,b1:25,c1:5) draws=room => committed", "require 0.1 2 fee=c1:5:0 voter=3.1 replaces=1",
		"pay 2.1 bar legs=(a1:-90:1.1,b1:90) within=1h draws=room voters=3.1", "vote 1.1 bar yes", "vote 3.1 bar yes => authorised")
}

func TestACaptureAfterItsFeeHasMovedCanBeRefundedInFull(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("require 0.1 2 fee=c1:2:0", "pay 1.1 float legs=(a1:-2,b1:2)",
		"pay 2.1 room legs=(a1:-200:1.1,b1:198,c1:2) within=1h", "vote 1.1 room yes", "require 0.1 2 fee=c2:2:0 replaces=1", "advance 5m",
		"pay 2.1 night legs=(a1:-100:1.1,b1:98,c1:2) draws=room now => committed", "pay 2.1 back legs=(b1:-100,a1:100) refunds=night", "status 2.1 back => committed")
}

func TestARaiseDoesNotPayAgainAFeeThatHasMoved(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("require 0.1 2 fee=c1:5:0", "pay 2.1 room legs=(a1:-100:1.1,b1:95,c1:5) within=1h", "vote 1.1 room yes",
		"pay 2.1 night legs=(a1:-30:1.1,b1:25,c1:5) draws=room => committed", "require 0.1 2 fee=c2:5:0 replaces=1",
		"pay 2.1 bar legs=(a1:-90:1.1,b1:90) within=1h draws=room", "vote 1.1 bar yes => authorised")
}

func TestACoordinatorThatMissedTheMoveOfAFeeTakesTheNewAmountForTheOldAccount(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("require 0.1 1 fee=c1:2:0", "require 0.1 1 fee=c2:5:0 replaces=1 on=a",
		"pay 1.1 short legs=(a1:-100,b1:98,c1:2) anchor=b1", "status 1.1 short => requirement_unmet",
		"pay 1.1 fair legs=(a1:-100,b1:95,c1:5) anchor=b1", "status 1.1 fair => committed")
}
