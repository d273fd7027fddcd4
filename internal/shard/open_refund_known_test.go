//go:build knownissue

// Known issue: refunds-before-upgrade-uncounted

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestARefundThatIsOpenWhenVersion1EndsIsCounted(t *testing.T) {
	s := storyOfVersion(t, version.First)
	s.play("pay 1.1 sale legs=(a1:-30,b1:30)", "pay 1.1 other legs=(a1:-30,b1:30)", "pay 2.1 open legs=(b1:-30,a1:30) refunds=sale voters=3.1")
	s.Version = version.This.Newest
	s.play("pay 2.1 again legs=(b1:-30,a1:30) refunds=sale", "vote 3.1 open yes", "account 1.1 a1 => balance=970")
}
