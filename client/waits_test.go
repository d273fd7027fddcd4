package client

import "testing"

func TestHistogramsOfServersAddUp(t *testing.T) {
	bounds := []float64{1, 2, 4}
	before := Histogram{bounds, []uint64{50, 50, 50}, 50, 25}
	after := Histogram{bounds, []uint64{50, 60, 60}, 60, 40}
	restarted := Histogram{bounds, []uint64{0, 0, 9}, 10, 45}

	all := Histogram{}.Plus(after.Since(before)).Plus(restarted.Since(before)).Plus(Histogram{})
	got := [...]float64{float64(all.Count()), all.Mean(), all.Quantile(0.25), all.Quantile(0.5), all.Quantile(0.99)}
	if want := [...]float64{20, 3, 1.5, 2, 4}; got != want {
		t.Errorf("the count, the mean and the quantiles are %v, not %v", got, want)
	}
}
