package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestAnUpgradeThatRacesItsOperatorsRevocationIsRecordedIfItHappens(t *testing.T) {
	good, stolen := domain.Terminal(0, 1), domain.Terminal(0, 2)
	for _, sameEntry := range []bool{true, false} {
		r := newRig()
		r.ask(call.Call{Caller: good, Request: &call.Revoke{Terminal: stolen}}, time.Second)
		if !sameEntry {
			r.pass(tickEvery)
		}
		tag := r.ask(call.Call{Caller: stolen, Request: &call.Upgrade{Version: version.Trial}}, time.Second)
		r.pass(tickEvery)

		raised := r.shard.Version == version.Trial
		_, done := r.answers[tag].(*domain.Done)
		acts := r.shard.Read(call.Call{Caller: good, Request: &call.ListActs{}}).Answer.(*call.Acts)
		recorded := acts.Count == 2
		if raised != sameEntry || done != raised || recorded != raised {
			t.Errorf("in the same entry %v: raised %v, answered %+v, and %d acts are on record", sameEntry, raised, r.answers[tag], acts.Count)
		}
	}
}
