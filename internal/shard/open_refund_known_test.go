//go:build knownissue

// Known issue: refunds-before-upgrade-uncounted

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestASaleThatIsOpenWhenVersion1EndsIsRecounted(t *testing.T) {
	s := storyOfVersion(t, version.First)
	s.play("pay 1.1 sale legs=(a1:-30,b1:30) voters=3.1", "pay 1.1 other legs=(a1:-30,b1:30)", "pay 2.1 early legs=(b1:-30,a1:30) refunds=sale", "status 2.1 early => committed")
	s.Version = version.This.Newest
	s.play("vote 3.1 sale yes => committed")
	if sale := s.Call(call.Call{Caller: shardtest.Operator, Request: &call.Status{ID: s.payments["sale"]}}).(*domain.Payment); !sale.Detail.FromVersion1 {
		// So a door adds nothing up, and sends the refund as this does.
		s.play("pay 2.1 again legs=(b1:-30,a1:30) refunds=sale", "account 1.1 a1 => balance=970")
	}
}
