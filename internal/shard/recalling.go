package shard

import (
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A change to what every shard keeps a copy of has succeeded only if all have it. So after an accepted
// loss, any shard that lost nothing can tell it again. This does not use the links, which may have stopped.

// settingsPageBytes ends a page of Settings, so that one from every shard fits an entry.
const settingsPageBytes = 32 << 10

// Settings are a page of what every shard keeps a copy of. Only the first has budgets.
type Settings struct {
	Budgets      []domain.Override
	Revoked      []domain.TerminalID
	Confinements []domain.Confinement
	Inviters     []domain.Inviters
	// Next is the terminal at which the next page begins, or zero if there is none.
	Next domain.TerminalID
}

func (p *Settings) Fields(c *codec.Coder) {
	codec.Slice(c, &p.Budgets)
	codec.Slice(c, &p.Revoked)
	codec.Slice(c, &p.Confinements)
	codec.Slice(c, &p.Inviters)
	p.Next.Fields(c)
}

// SettingsFrom returns the page that begins at a terminal.
func (s *Shard) SettingsFrom(first domain.TerminalID) (p Settings) {
	if first == 0 {
		p.Budgets = s.Budgets.All()
	}
	terminals := slices.AppendSeq(slices.AppendSeq(s.Revoked(), maps.Keys(s.Confinements)), maps.Keys(s.inviters))
	slices.Sort(terminals)
	start, _ := slices.BinarySearch(terminals, first)
	var coded []byte
	for _, terminal := range slices.Compact(terminals[start:]) {
		if len(coded) >= settingsPageBytes {
			p.Next = terminal
			break
		}
		if s.revoked[terminal] {
			p.Revoked = append(p.Revoked, terminal)
			coded = codec.Append(coded, &terminal)
		}
		if c := s.Confinements[terminal]; c != nil {
			p.Confinements = append(p.Confinements, *c)
			coded = codec.Append(coded, c)
		}
		if inviters, ok := s.inviters[terminal]; ok {
			p.Inviters = append(p.Inviters, inviters)
			coded = codec.Append(coded, &inviters)
		}
	}
	return p
}

// recall takes from another shard's page whatever is later than this one's.
func (s *Shard) recall(p *Settings) {
	for _, budget := range p.Budgets {
		if budget.Version > s.Budgets.Get(budget.Scope).Version {
			s.Budgets.Put(budget)
			s.dirty.Put(rows.Budgets.Key(uint64(budget.Scope)), &budget)
		}
	}
	for _, terminal := range p.Revoked {
		s.revoke(terminal)
	}
	for _, c := range p.Confinements {
		if c.Version > s.confinement(c.Terminal).Version {
			s.putConfinement(&c)
			s.dirty.Put(rows.Confinements.Key(uint64(c.Terminal)), &c)
		}
	}
	for _, inviters := range p.Inviters {
		if inviters.Version > s.inviters[inviters.Terminal].Version {
			s.inviters[inviters.Terminal] = inviters
			s.dirty.Put(rows.Inviters.Key(uint64(inviters.Terminal)), &inviters)
		}
	}
}
