//go:build knownissue

// Known issue: suspended-hides-id-ahead

package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAnIDThatIsAheadIsRefusedAsSuchWhoeverSendsIt(t *testing.T) {
	c, office, till := shardtest.New(t, 1), domain.Terminal(1, 1), domain.Terminal(1, 2)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(2, 0))
	c.Call(call.Call{Caller: office, Request: &call.SetConfinement{Terminal: till, Restrictions: domain.Restrictions{Suspended: true}}})
	for _, caller := range []domain.TerminalID{office, till} {
		transfer := shardtest.Transfer(caller, 1, 1, 2, 5)
		pay := transfer.Request.(*call.Pay)
		pay.ID.Time = pay.ID.Time.Add(time.Hour)
		answer := c.Call(transfer)
		if p, ok := answer.(*domain.Problem); !ok || p.Reason != domain.IDAhead {
			t.Errorf("%v is answered %+v", caller, answer)
		}
	}
}
