package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func (s *story) expectRecount(sale string, want bool) {
	s.t.Helper()
	found := s.Call(call.Call{Caller: shardtest.Operator, Request: &call.Status{ID: s.payments[sale], Detail: true}}).(*domain.Payment)
	if found.Detail.FromVersion1 != want {
		s.t.Errorf("%s is to be recounted: %v", sale, found.Detail.FromVersion1)
	}
}

func TestASaleThatIsOpenWhenVersion1EndsIsRecounted(t *testing.T) {
	s := storyOfVersion(t, version.First)
	s.play("pay 1.1 sale legs=(a1:-30,b1:30) voters=3.1", "pay 1.1 other legs=(a1:-30,b1:30)", "pay 2.1 early legs=(b1:-30,a1:30) refunds=sale", "status 2.1 early => committed")
	s.Version = version.This.Newest
	s.play("vote 3.1 sale yes => committed")
	s.expectRecount("sale", true)
	s.play("advance 2h", "advance 2h", "pay 1.1 later legs=(a1:-30,b1:30) now")
	s.expectRecount("sale", true) // from history
	s.expectRecount("later", false)
}

func TestOnlySalesFromBeforeTheEndOfVersion1AreRecounted(t *testing.T) {
	for _, first := range []version.Number{version.First, version.Second} {
		s := storyOfVersion(t, first)
		s.play("pay 1.1 sale legs=(a1:-30,b1:30) within=9h")
		s.Version = version.Second
		s.play("open a2 owner=1", "open b2 owner=2", "open c2 owner=3", "advance 2h", "capture 2.1 sale", "pay 1.1 later legs=(a1:-30,b1:30) now", "advance 1m")
		s.finishUpgrade()
		s.expectRecount("sale", first == version.First)
		s.expectRecount("later", false)
	}
}

func TestARecountWaitsForRefundsThatAreOnTheirWay(t *testing.T) {
	s := storyOfVersion(t, version.First)
	s.play("pay 1.1 sale legs=(a1:-30,b1:30)")
	s.KnowsAccounts = true
	slow := shardtest.Link{From: 1, To: 0}
	s.Delayed[slow] = true
	s.play("pay 2.1 early legs=(b1:-30,a1:30) refunds=sale anchor=b1")
	s.finishUpgrade()
	recount := func() call.Answer {
		request := &call.Statement{OnAccount: call.OnAccount{Account: s.Account(0, 1)}, RefundsOf: new(s.payments["sale"])}
		return s.Call(call.Call{Caller: shardtest.Operator, Request: request})
	}
	if problem, _ := recount().(*domain.Problem); problem == nil || problem.Reason != domain.Unavailable {
		t.Fatalf("while a refund is on its way, a recount gives %+v", recount())
	}
	delete(s.Delayed, slow)
	s.Flow()
	if page, _ := recount().(*domain.Postings); page == nil || len(page.Postings) != 1 {
		t.Errorf("once it has arrived, a recount gives %+v", recount())
	}
}
