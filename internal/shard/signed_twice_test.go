package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestATillCannotSignItsLimitAgainAsAStandIn(t *testing.T) {
	for v, want := range map[version.Number]string{version.Second: "committed", version.This.Newest: "confined"} {
		storyOfVersion(t, v).play("open a2 owner=1 balance=100", "open a3 owner=2", "confine 1.1 1.2 limit=50",
			"pay 1.1 both legs=(a1:-50,a2:-50:1.2,a3:100) later", "vote 1.2 both yes", "vote 1.2 both yes bare => "+want)
	}
}
