package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestLandmarksKeepEachChangeOfTermAndAThinningSample(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var all, changes Landmarks
		at := func(term, index uint64) domain.SummedPosition {
			return domain.SummedPosition{Position: domain.Position{Term: term, Index: index}, Sum: index}
		}
		term, index := uint64(1), uint64(0)
		for range 20_000 {
			if rng.IntN(500) == 0 {
				change := Landmarks{at(term, index+11), at(term+1, index+12), at(term+1, index+13)}
				changes = append(changes, change...)
				all = append(all, change...)
				term++
			}
			index += sampleEvery
			all = append(all, at(term, index)).thinned(index)
		}

		for _, p := range changes {
			if !slices.Contains(all, p) {
				t.Fatalf("seed %d: %v is gone", seed, p)
			}
		}
		for i, p := range all[1:] {
			if gap, age := p.Index-all[i].Index, index-all[i].Index; gap > max(sampleEvery, 2*age/density) {
				t.Fatalf("seed %d: there is a gap of %d at an age of %d", seed, gap, age)
			}
		}
		if slices.ContainsFunc(all, all.Contradict) || len(all) > len(changes)+12*density {
			t.Fatalf("seed %d: the %d landmarks are %v", seed, len(all), all)
		}
	}
}
