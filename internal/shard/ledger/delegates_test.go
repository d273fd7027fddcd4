package ledger

import (
	"math"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func TestAnOpeningCanBeRepeatedAfterTheDelegatesVersionHasWrapped(t *testing.T) {
	l, settings, first := Load(rows.NewDirtySet(rows.Memory{})), domain.AccountSettings{Owner: 1, Currency: domain.CurrencyOf("EUR")}, []domain.MemberID{2}
	l.Open(1, settings, first, 1, 0)
	l.SetDelegates(1, []domain.MemberID{3})
	l.find(1).delegatesVersion = math.MaxUint32
	for range 2 {
		l.SetDelegates(1, []domain.MemberID{4})
		if l.Conflicts(1, settings, first) {
			t.Fatalf("at version %d, the account has forgotten the delegates that it was opened with", l.Account(1).DelegatesVersion)
		}
	}
}
