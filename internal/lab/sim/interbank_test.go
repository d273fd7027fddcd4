package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestDetailsAndScreeningAreRefusedUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	s := newStoryOfTheThirdRelease(t)
	s.install(version.This, s.servers...)
	s.runFor(3 * time.Second)
	pay := s.transfer(s.alice, s.account(0, 1), s.account(1, 1))
	pay.Terms.Details = "an invoice"
	for _, request := range []call.Request{pay, &call.SetScreening{OnAccount: call.OnAccount{Account: s.account(0, 1)}, Screened: true}} {
		if answer, refused := s.alice.await(request).(*domain.Problem); !refused || answer.Message != call.NotYetFourth().Message {
			t.Errorf("before the upgrade is finished, a %T is answered %+v", request, answer)
		}
	}
	s.expect("done", s.once(s.operator, s.leaderOf(0), &call.Upgrade{Version: version.Fourth}))
	s.runFor(3 * time.Second)
	s.expect("committed", s.alice.await(pay))
	if p, ok := s.alice.await(&call.Status{ID: pay.ID, Detail: true}).(*domain.Payment); !ok || p.Detail.Terms.Details != "an invoice" {
		t.Errorf("afterwards the payment is %+v", p)
	}
	s.end()
}

// It could not be confirmed, and until then the account could not be read.
func TestNoLeaderBeginsAScreeningWhileALinkIsStopped(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.expect("done", s.once(s.operator, s.servers[0], &call.ClosePeriod{Period: 1}))
	s.runFor(time.Second)
	s.putBack(0)
	s.startShard(0)
	s.runFor(5 * time.Second)
	account := call.OnAccount{Account: s.account(1, 1)}
	s.expect("refused", s.once(s.operator, s.servers[0], &call.SetScreening{OnAccount: account, Screened: true}))
	if s.leaderOf(1).node().Shard.Ledger.Account(account.Account).Screened {
		t.Error("shard 1 has begun one")
	}
}
