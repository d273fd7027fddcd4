package commit

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
)

func TestIDsThatShareAFingerprintAreKeptApart(t *testing.T) {
	var first, second *Record
	seen := map[uint32]*Record{}
	for anchor := domain.AccountID(1); first == nil; anchor++ {
		second = &Record{ID: domain.PaymentID{Anchor: anchor}}
		key := hashOf(&second.ID)
		first = seen[key]
		seen[key] = second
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
		x.remove(second.ID)
		if x.get(second.ID) != nil {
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

func TestAnIndexAgreesWithAMap(t *testing.T) {
	for _, ids := range []int{5, 12, 100, 3000} { // small ones often wrap round
		var x index[*Record]
		model, first := map[domain.PaymentID]*Record{}, rand.Uint64()
		for range 100_000 {
			id := domain.PaymentID{Anchor: domain.AccountID(first + uint64(rand.N(ids)))}
			if x.get(id) != model[id] || x.len() != len(model) {
				t.Fatalf("of %d ids, %s is %p and not %p, or %d is not %d", ids, id, x.get(id), model[id], x.len(), len(model))
			}
			if model[id] == nil && rand.N(4) > 0 {
				model[id] = &Record{ID: id}
				x.add(model[id])
			} else if rand.N(3) == 0 {
				delete(model, id)
				x.remove(id)
			}
		}
	}
}
