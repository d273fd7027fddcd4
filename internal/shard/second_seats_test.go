package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestAYesForTheProposerIsHeldOnlyToTheProposersDebits(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("pay 1.1 signed legs=(a1:-20:1.2,b1:20) later", "pay 1.1 unsigned legs=(a1:-20:1.2,b1:20) later", "vote 1.2 signed yes",
		"confine 1.1 1.2 receive-only", "capture 1.2 signed => committed", "capture 1.2 unsigned => pending")
}
