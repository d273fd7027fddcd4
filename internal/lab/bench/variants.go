package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"os"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/knob"
)

var (
	slow    []byte
	sixteen = domain.Unreplicated(16)
)

type variants struct {
	waits   map[int]sample
	divided map[int][]breakdown
}

func (l *Load) variantOf(second int) int { return knob.At(l.origin.Unix() + int64(second)) }

func (l *Load) observeVariant(t Timed) {
	v, second, within := &l.variants, int(t.Due/time.Second), t.Due%time.Second
	if v.waits == nil {
		*v = variants{map[int]sample{}, map[int][]breakdown{}}
	}
	if t.Clean && t.Wait > 65*time.Millisecond {
		parties, shards := []int{int(t.Payment.Proposer)}, []int{}
		for _, voter := range t.Payment.Voters() {
			parties = append(parties, int(voter))
		}
		for _, leg := range t.Payment.Legs() {
			shards = append(shards, int(sixteen.ShardOfAccount(domain.AccountID(leg.Account))))
		}
		row := []any{t.Due.Milliseconds(), t.Wait.Milliseconds(), t.Think.Milliseconds(), classOf(&t.Payment), parties, shards}
		if parts, known := l.traces.divide(t.Payment.Number, t); known {
			row = append(row, parts)
		}
		line, _ := json.Marshal(row)
		slow = append(append(slow, line...), '\n')
	}
	if !t.Clean || within < 100*time.Millisecond || within+t.Think > 900*time.Millisecond {
		return
	}
	s := v.waits[second]
	s.add(t.Wait)
	v.waits[second] = s
	if parts, known := l.traces.divide(t.Payment.Number, t); known && t.Committed {
		v.divided[second] = append(v.divided[second], parts)
	}
}

func (l *Load) logVariants() {
	_ = os.WriteFile(os.Getenv("TAIL_SLOW"), slow[:min(len(slow), 12<<20)], 0o644)
	for i, k := range knob.Plan {
		var (
			all     sample
			p99s    []float64
			divided []breakdown
			used    usage
		)
		for second, s := range l.variants.waits {
			if l.variantOf(second) != i {
				continue
			}
			slices.Sort(s)
			all = append(all, s...)
			p99s = append(p99s, waitsOf(s).P99MS)
			divided = append(divided, l.variants.divided[second]...)
			for _, g := range l.meter.gauges {
				used = used.plus(1, g.used[second])
			}
		}
		if len(p99s) == 0 {
			continue
		}
		slices.Sort(all)
		slices.Sort(p99s)
		slices.SortFunc(divided, func(a, b breakdown) int { return cmp.Compare(a.total(), b.total()) })
		w, n := waitsOf(all), float64(len(p99s))*l.plan.Payments.Rate.Peak()
		fmt.Fprintf(l.options.Log, "variant %-36s p50 %.1f p99 %.1f seconds %.0f/%.1f/%.0f cpu %.0f packets %.2f syncs %.2f\n", k.Name, w.P50MS, w.P99MS,
			p99s[len(p99s)/4], p99s[len(p99s)/2], p99s[len(p99s)*3/4], used.cpuUS/n, used.packets/n, used.syncs/n)
		fmt.Fprintf(l.options.Log, "  parts %.1f %.0f\n", around(0.5, divided), around(0.99, divided))
	}
}
