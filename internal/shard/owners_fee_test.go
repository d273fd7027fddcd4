package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Member 2 is a delegate of member 1's account. The second anchor's shard cannot look its owner up.
func TestADelegatesRaisePaysAnEqualFeeOnlyIfTheOwnerOwesIt(t *testing.T) {
	for _, test := range []struct {
		held   version.Number
		anchor string
	}{{version.Third, "a1"}, {version.Third, "b1"}, {version.Second, "a1"}, {version.Second, "b1"}} {
		s, draws := storyOfVersion(t, test.held), "draws=room anchor="+test.anchor
		s.play("delegate 1.1 a1 to=2", "pay 2.1 room legs=(a1:-100,b1:90,c1:10) within=1h anchor="+test.anchor, "require 0.1 1 fee=c1:0:1000")
		s.Version = version.This.Newest
		s.play("pay 2.1 night legs=(a1:-30,b1:20,c1:10) "+draws+" => committed",
			"pay 2.1 twice legs=(a1:-80,b1:70,c1:10) within=1h "+draws+" => bad_amount", "status 2.1 room => authorised",
			"pay 2.1 bar legs=(a1:-170,b1:160,c1:10) within=1h voters=3.1 "+draws, "vote 3.1 bar yes => authorised")
	}
}

func TestARequirementThatTheCoordinatorMissedHoldsOnOtherShards(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("require 0.1 1 fee=c1:5:0 on=a",
		"pay 1.1 own legs=(a1:-100,b1:100) anchor=b1", "status 1.1 own => requirement_unmet",
		"pay 2.1 signed legs=(a1:-100:1.1,b1:100) anchor=b1", "vote 1.1 signed yes", "status 2.1 signed => requirement_unmet",
		"pay 1.1 fair legs=(a1:-100,b1:95,c1:5) anchor=b1", "status 1.1 fair => committed",
		"require 0.1 1 replaces=1 on=b", "pay 1.1 free legs=(a1:-100,b1:100) anchor=b1", "status 1.1 free => committed")
}
