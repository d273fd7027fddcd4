package commit

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/domain"
)

func TestIDsThatShareAFingerprintAreKeptApart(t *testing.T) {
	var first, second *Record
	seen := map[uint32]*Record{}
	for anchor := domain.AccountID(1); first == nil; anchor++ {
		second = &Record{ID: domain.PaymentID{Anchor: anchor}}
		key := fingerprint(second.ID)
		first, seen[key] = seen[key], second
	}
	for _, order := range [][2]*Record{{first, second}, {second, first}} {
		var x index[*Record]
		holds := func(count int, a, b *Record) {
			t.Helper()
			if x.len() != count || x.get(order[0].ID) != a || x.get(order[1].ID) != b {
				t.Fatalf("it holds %+v", x)
			}
		}
		x.add(first)
		if x.remove(second.ID); x.get(second.ID) != nil {
			t.Fatal("one was taken for the other")
		}
		x.add(second)
		holds(2, order[0], order[1])
		x.remove(order[0].ID)
		holds(1, nil, order[1])
		x.remove(order[1].ID)
		holds(0, nil, nil)
	}
}
