package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// One ledger is given credits in lists, and is loaded again and again from a disk that lacks all that may be sealed. The other is given
// them singly. Accounts are opened and swept out meanwhile, which changes how long a round of their pages takes.
func TestListsOfCreditsPostAsSingleOnesDo(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { postListsAndSingles(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

type ledgerOnDisk struct {
	*Ledger
	disk rows.Memory
}

func (l *ledgerOnDisk) load(at version.Number) {
	dirty := rows.NewDirtySet(l.disk)
	dirty.Version = at
	l.Ledger = Load(dirty)
}

func (l *ledgerOnDisk) save() {
	l.Checkpoint(l.disk)
	l.dirty.Checkpoint(l.disk)
}

func postListsAndSingles(t *testing.T, random *rand.Rand) {
	lists, singles := &ledgerOnDisk{disk: rows.Memory{}}, &ledgerOnDisk{disk: rows.Memory{}}
	both, at, euro := []*ledgerOnDisk{lists, singles}, version.Third, domain.CurrencyOf("EUR")
	for _, l := range both {
		l.load(at)
	}
	var accounts []domain.AccountID
	var last domain.AccountID
	sealedPages := rows.Memory{}
	for step := range 400 {
		if step == 20 {
			at = version.Fourth
			lists.dirty.Version, singles.dirty.Version = at, at
		}
		switch {
		case step%150 == 0:
			for range 300 {
				last++
				accounts = append(accounts, last)
				for _, l := range both {
					l.Open(last, domain.AccountSettings{Owner: domain.MemberID(1 + last%3), Currency: euro, Opening: 5}, nil, 1, 0)
					l.WriteChanged()
				}
			}
		case step%150 == 100:
			accounts = accounts[len(accounts)/2:]
			for _, l := range both {
				l.BeginSweep()
				l.Sweep(1000, func(id domain.AccountID) bool { return id >= accounts[0] }, func(AccountRow) {})
			}
		}

		leg, list := domain.Leg{Account: accounts[random.IntN(len(accounts))], Currency: euro}, packed.List(nil)
		cause := Cause{Period: 1, At: domain.WallTime(step - random.IntN(3))}
		for range 1 + random.IntN(1<<random.IntN(10)) {
			leg.Amount = random.Int64()
			cause.Payment.Anchor++
			cause.Remittance = domain.Purpose{Reference: []string{"", "", "a", "b"}[random.IntN(1+step%4)]}.Remittance()
			list = list.With(&cause.Payment, cause.Remittance, leg.Amount)
			singles.Credit(leg, &cause)
		}
		lists.CreditAll(domain.Leg{Account: leg.Account, Currency: euro}, list, cause.Period, cause.At)

		lists.Seal(lists.Sealable(lists.postings.count))
		lists.save()
		for number := uint64(len(sealedPages))*pageSize + 1; number <= lists.postings.sealed; number += pageSize {
			sealedPages.Set(PageKey(number), lists.disk.Get(PageKey(number)))
			lists.disk.Delete(PageKey(number))
		}
		lists.load(at)
		for _, id := range accounts {
			if got, want := lists.find(id), singles.find(id); got.balance != want.balance || got.lastPosting != want.lastPosting {
				t.Fatalf("after step %d and a restart, an account is %+v and should be %+v", step, *got, *want)
			}
		}
	}

	singles.save()
	maps.Copy(lists.disk, sealedPages)
	for _, l := range both {
		maps.DeleteFunc(l.disk, func(key string, _ []byte) bool {
			return rows.Table(key[0]) != rows.Postings && rows.Table(key[0]) != rows.Owners
		})
	}
	if !maps.EqualFunc(lists.disk, singles.disk, bytes.Equal) {
		t.Error("their postings or their indexes differ")
	}
	if p := &lists.postings; p.uncounted < p.count/2 || p.count-p.sealed > (countedInRun+2)*lists.round(lists.accountPageCount()) {
		t.Errorf("of %d postings, %d were not counted and %d are sealed", p.count, p.uncounted, p.sealed)
	}
}
