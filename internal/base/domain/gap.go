package domain

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A Gap is the times of ids that a cluster which has been lost may have committed, and that its
// backup lacks. It runs from a shard's floor in the backup up to the start of a later generation.
type Gap struct {
	From IDTime `json:"from" yaml:"from"`
	To   IDTime `json:"to" yaml:"to"`
}

func (g *Gap) Fields(c *codec.Coder) {
	codec.Uint(c, &g.From)
	codec.Uint(c, &g.To)
}

// Gaps are one shard's, in order and apart.
type Gaps []Gap

// Has reports whether a time is in one of them.
func (gaps Gaps) Has(t IDTime) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.From <= t && t < g.To })
}

// With returns the gaps that cover these and some more.
func (gaps Gaps) With(more ...Gap) (joined Gaps) {
	all := slices.Concat(gaps, more)
	slices.SortFunc(all, func(a, b Gap) int { return cmp.Compare(a.From, b.From) })
	for _, g := range all {
		if last := len(joined) - 1; last >= 0 && g.From <= joined[last].To {
			joined[last].To = max(joined[last].To, g.To)
		} else {
			joined = append(joined, g)
		}
	}
	return joined
}

// Until returns the gaps with the last one lasting at least until a generation starts.
func (gaps Gaps) Until(g Generation) Gaps {
	if len(gaps) == 0 {
		return nil
	}
	return gaps.With(Gap{gaps[len(gaps)-1].From, IDTimeAt(g, 0)})
}
