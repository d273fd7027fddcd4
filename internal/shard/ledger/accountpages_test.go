package ledger

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// randomPage has runs of accounts that are alike, between which any one setting changes.
func randomPage(r *rand.Rand) (page AccountPage) {
	extreme := func() int64 { return [...]int64{0, 1, -1, math.MaxInt64, math.MinInt64, r.Int64()}[r.IntN(6)] }
	var row AccountRow
	for range 1 + r.IntN(accountsPerPage) {
		switch r.IntN(16) {
		case 0:
			row.Owner++
		case 1:
			row.Currency[0]++
		case 2:
			row.Floor = extreme()
		case 3:
			row.Opening = extreme()
		case 4:
			row.Delegates = [][]domain.MemberID{nil, {1}, {2}, {1, 2}}[r.IntN(4)]
		case 5:
			row.DelegatesVersion++
		case 6:
			row.Marks ^= frozen
		}
		row.ID += domain.AccountID(extreme())
		row.Balance = domain.SumOf(extreme()).Plus(domain.SumOf(extreme()))
		row.LastPosting = uint64(extreme())
		page = append(page, row)
	}
	return page
}

func TestAPageOfAccountsIsReadAsItWasWritten(t *testing.T) {
	var read AccountPage // used again, as at a start
	for seed := range uint64(2000) {
		page := randomPage(rand.New(rand.NewPCG(seed, 0)))
		for _, at := range []version.Number{version.Third, version.Fourth} {
			rows.Decode(nil, rows.Encode(at, &page), &read)
			if !reflect.DeepEqual(read, page) {
				t.Fatalf("seed %d, version %v: wrote %+v, and read %+v", seed, at, page, read)
			}
		}
	}
}

func TestAccountsOfOneRunShareTheirSettingsOnDisk(t *testing.T) {
	var page AccountPage
	for i := range uint64(accountsPerPage) {
		settings := domain.AccountSettings{Owner: 7, Currency: domain.CurrencyOf("EUR"), Opening: 1e9}
		page = append(page, AccountRow{ID: domain.AccountID(5e6 + i), AccountSettings: settings, Balance: domain.SumOf(1e9 - 1000), LastPosting: 1e6 + i})
	}
	if before, now := len(rows.Encode(version.Third, &page)), len(rows.Encode(version.Fourth, &page)); 2*now > before {
		t.Errorf("the page takes %d bytes, and took %d in version 3", now, before)
	}
}
