package workload

import (
	"math"
	"math/bits"
	"time"
)

// An rng is a SplitMix64 generator. It costs nothing to seed, so each payment and each vote
// has its own and can be drawn without drawing those before it.
type rng uint64

// with returns another rng, which depends on d and on salt.
func (d rng) with(salt uint64) rng {
	d = rng(d.next() ^ salt)
	return rng(d.next())
}

func (d *rng) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// fraction returns a number from 0 up to but not including 1.
func (d *rng) fraction() float64 { return float64(d.next()>>11) / (1 << 53) }

func (d *rng) chance(share float64) bool { return d.fraction() < share }

func (d *rng) below(n int) int {
	high, _ := bits.Mul64(d.next(), uint64(n))
	return int(high)
}

func (l Lognormal) draw(d *rng) time.Duration {
	if l.Median == 0 {
		return 0
	}
	normal := math.Sqrt2 * math.Erfinv(2*d.fraction()-1)
	t := float64(l.Median) * math.Exp(l.Sigma*normal)
	if l.Max > 0 {
		t = min(t, float64(l.Max))
	}
	return time.Duration(t)
}

// A zipf draws ranks from 0 with weight 1/(rank+1)^skew, in constant time, by
// Walker's alias method. The standard library's needs a skew above 1.
type zipf []struct {
	keep  float32
	alias int32
}

func newZipf(n int, skew float64) zipf {
	weights, total := make([]float64, n), 0.0
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -skew)
		total += weights[i]
	}
	z := make(zipf, n)
	var light, heavy []int32
	for i := range weights {
		z[i].keep = 1
		weights[i] *= float64(n) / total
		if weights[i] < 1 {
			light = append(light, int32(i))
		} else {
			heavy = append(heavy, int32(i))
		}
	}
	// Each light rank's column is topped up from a heavy rank, which may become light.
	for len(light) > 0 && len(heavy) > 0 {
		l, h := light[0], heavy[0]
		light = light[1:]
		z[l].keep = float32(weights[l])
		z[l].alias = h
		weights[h] -= 1 - weights[l]
		if weights[h] < 1 {
			light = append(light, h)
			heavy = heavy[1:]
		}
	}
	return z
}

// A lot is the chance in one draw.
type lot struct {
	column int
	height float64
}

func (z zipf) cast(d *rng) lot { return lot{d.below(len(z)), d.fraction()} }
func (z zipf) draw(d *rng) int { return z.rank(z.cast(d)) }

func (z zipf) rank(l lot) int {
	if l.height < float64(z[l.column].keep) {
		return l.column
	}
	return int(z[l.column].alias)
}
