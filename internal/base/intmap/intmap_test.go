package intmap

import (
	"maps"
	"testing"

	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
)

func TestAMapAgreesWithTheBuiltInOne(t *testing.T) {
	for _, keys := range []uint64{3, 12, 100, 3000} { // small ones often wrap round
		var m Map[uint64, int]
		model := map[uint64]int{}
		for step := range 50_000 {
			key := rand.N(keys) << (32 * (keys % 2)) // zero among them
			want, there := model[key]
			if m.Get(key) != want || (m.Find(key) != nil) != there || m.Len() != len(model) {
				t.Fatalf("of %d keys, %d has %d and not %d, or there are %d and not %d", keys, key, m.Get(key), want, m.Len(), len(model))
			}
			switch {
			case step%10_000 == 9_999:
				if got := maps.Collect(m.All()); !maps.Equal(got, model) {
					t.Fatalf("it holds %v, want %v", got, model)
				}
				m.Clear()
				clear(model)
			case step%1000 == 0:
				m.Expect(rand.N(2 * int(keys)))
			case rand.N(3) > 0:
				*m.At(key) += step
				model[key] += step
			default:
				m.Delete(key)
				delete(model, key)
			}
		}
	}
}
