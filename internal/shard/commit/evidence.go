package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// maxAccused bounds the evidence. Beyond it, whoever lied longest ago is forgotten.
const maxAccused = 1024

// evidence is kept for operators against terminals that contradict themselves.
// No outcome depends on it.
type evidence struct {
	dirty   *rows.DirtySet
	against map[domain.TerminalID]*accusation
}

type accusation struct {
	domain.Evidence
	rows.Mark
}

func (a *accusation) AppendKey(b []byte) []byte {
	return rows.Evidence.AppendKey(b, uint64(a.Terminal))
}

func (e *evidence) load(dirty *rows.DirtySet) {
	e.dirty = dirty
	e.against = map[domain.TerminalID]*accusation{}
	rows.Load(dirty.Disk(), rows.Evidence, func(a *accusation) { e.against[a.Terminal] = a })
}

// note returns the evidence against a liar, for the caller to count the lie in.
func (e *evidence) note(liar domain.TerminalID, payment domain.PaymentID, at domain.WallTime) *domain.Evidence {
	a := e.against[liar]
	if a == nil {
		if len(e.against) == maxAccused {
			e.forgetOldest()
		}
		a = &accusation{Evidence: domain.Evidence{Terminal: liar}}
		e.against[liar] = a
	}
	a.LastPayment = payment
	a.LastAt = at
	e.dirty.Touch(a)
	return &a.Evidence
}

func (e *evidence) forgetOldest() {
	var oldest *accusation
	for _, a := range e.against {
		if oldest == nil || newestFirst(a.Evidence, oldest.Evidence) > 0 {
			oldest = a
		}
	}
	delete(e.against, oldest.Terminal)
	e.dirty.Drop(oldest)
}

func newestFirst(a, b domain.Evidence) int {
	return cmp.Or(cmp.Compare(b.LastAt, a.LastAt), cmp.Compare(a.Terminal, b.Terminal))
}

// Evidence returns up to limit pieces of evidence, most recent first.
func (c *Coordinator) Evidence(limit int) []domain.Evidence {
	var all []domain.Evidence
	for _, a := range c.evidence.against {
		all = append(all, a.Evidence)
	}
	slices.SortFunc(all, newestFirst)
	return all[:min(limit, len(all))]
}
