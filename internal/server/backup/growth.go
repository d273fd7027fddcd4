package backup

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// A Growth says how many shards a cut must have, if it has one shard's rows and some of the entries that follow them.
// Only a parent's need be exact, since a cut always has the parent.
//
// Invariant (durability): a cut in which a shard has split has its child.
type Growth []Count

// A Count holds for cuts below any later id clock than After.
type Count struct {
	Shards int
	After  domain.IDTime
}

// Without returns the latest id clock below which a cut may lack a shard.
func (g Growth) Without(id domain.ShardID) domain.IDTime {
	t := endOfTime
	for _, c := range g {
		if c.Shards > int(id) {
			t = min(t, c.After)
		}
	}
	return t
}

// Growth dates a split at the start of the log that has it.
func (r Run) Growth() Growth {
	g := Growth{{Shards: r.Shards}}
	for _, l := range r.Logs {
		if l.Shards > g[len(g)-1].Shards {
			g = append(g, Count{l.Shards, l.From.Clock})
		}
	}
	return g
}
