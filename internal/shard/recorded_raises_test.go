package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Version 3 authorised each raise, and version 4 would not. A restore loses it, and its activation upgrades the cluster.
func TestARecordedRaiseIsNotJudgedByNewerRules(t *testing.T) {
	for name, test := range map[string]struct {
		before []string
		raise  string
	}{
		"a tip with no fee": {[]string{"require 0.1 1 fee=c1:5:0", "pay 1.2 room legs=(a1:-100,b2:95,c1:5) within=9h now", "pay 1.2 night legs=(a1:-30,b2:25,c1:5) draws=room now"},
			"pay 1.2 bar legs=(a1:-80,b2:70,b1:10) within=9h draws=room now"},
		"a tip with its fee": {[]string{"require 0.1 1 fee=c1:5:0", "pay 1.2 room legs=(a1:-100,b2:95,c1:5) within=9h now", "pay 1.2 night legs=(a1:-30,b2:25,c1:5) draws=room now"},
			"pay 1.2 bar legs=(a1:-80,b2:64,b1:10,c1:6) within=9h draws=room now"},
		"a lowered limit": {[]string{"confine 1.1 1.2 accounts=a1 daily=100", "pay 1.2 room legs=(a1:-100,b2:100) within=9h now", "confine 1.1 1.2 accounts=a1 daily=5 replaces=1"},
			"pay 1.2 bar legs=(a1:-80,b2:70,b1:10) within=9h draws=room now"},
		"a confined till": {[]string{"confine 1.1 1.2 accounts=a1", "pay 1.1 room legs=(a1:-100,b2:100) within=9h now"},
			"pay 1.2 bar legs=(a1:-80,b2:80) within=9h draws=room now"},
	} {
		t.Run(name, func(t *testing.T) {
			s := storyOfVersion(t, version.Third)
			s.play("advance 1m", "open b2 owner=1")
			s.play(test.before...)
			backup := s.Rows()
			s.play(test.raise, "status 1.1 bar => authorised")

			s.goBack(backup)
			s.Version = version.This.Newest
			raise := s.draw("bar", 80)
			raise.Raise = true
			s.activate(call.Recorded{Aborts: []call.RecordedAbort{{ID: s.payments["room"], Reason: domain.Drawn, DrawnOn: true, Draws: 1}}, Draws: []call.RecordedDraw{raise}})
			s.play(test.raise, "capture 1.1 bar => committed")
		})
	}
}
