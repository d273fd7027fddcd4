package shard

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// setScreening has the other shards stop counting on the account, as a closing does. Its leader shows the account only once they all have.
// One that is closing has had that round, and a second would let it take credits again.
func (s *Shard) setScreening(caller domain.TerminalID, r *call.SetScreening) (*domain.Account, *domain.Problem) {
	if problem := s.mayRead(caller, r.Account); problem != nil {
		return nil, problem
	}
	old := s.Ledger.Account(r.Account)
	change := ownersChange{setting: "screening", present: old.ScreeningVersion, replaces: r.Replaces, same: old.Screened == r.Screened}
	if news, problem := change.weigh(caller, old); !news {
		return old, problem
	}
	await := 0
	if r.Screened && !old.Screened && !old.Closing {
		if problem := s.beginClosing(&commit.Closing{Account: r.Account, Currency: old.Currency}); problem != nil {
			return nil, problem
		}
		await = s.Topology.Shards() - 1
	}
	s.Ledger.SetScreening(r.Account, r.Screened, await)
	return s.Ledger.Account(r.Account), nil
}
