package ledger

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec/codectest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Account pages lag behind the postings by design, also while accounts are being opened.
func TestALoadedLedgerHasEveryPosting(t *testing.T) {
	random, disk, euro := rand.New(rand.NewPCG(1, 2)), rows.Memory{}, domain.CurrencyOf("EUR")
	dirty := rows.NewDirtySet(disk)
	l := Load(dirty)
	var ids []domain.AccountID
	for entry := range 300 {
		for range max(1-len(ids), random.IntN(40)-25) {
			ids = append(ids, domain.AccountID(random.Uint64()))
			l.Open(ids[len(ids)-1], domain.AccountSettings{Owner: 1, Currency: euro, Opening: random.Int64N(3)}, nil, 1, 0)
		}
		for range random.IntN(200) {
			l.Credit(domain.Leg{Account: ids[random.IntN(len(ids))], Amount: 1 + random.Int64N(99), Currency: euro}, &Cause{})
		}
		l.SetDelegates(ids[random.IntN(len(ids))/8], []domain.MemberID{domain.MemberID(2 + entry%3)})
		l.WriteChanged()
		l.Checkpoint(disk)
		dirty.Checkpoint(disk)

		loaded := Load(rows.NewDirtySet(disk))
		for _, id := range ids {
			if got, want := loaded.row(loaded.find(id)), l.row(l.find(id)); !reflect.DeepEqual(got, want) {
				t.Fatalf("after entry %d: loaded %+v, want %+v", entry, got, want)
			}
		}
		if loaded.find(12345) != nil {
			t.Fatal("found an account that was never opened")
		}
	}
}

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

func FuzzRow(f *testing.F) {
	codectest.Fuzz(f, &AccountPage{{}}, &Page{{}}, &FirstDelegates{})
}
