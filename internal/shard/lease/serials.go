package lease

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A ticket is forgotten when its acquisition ends. An attempt that was abandoned at a
// frozen server could then arrive, and take the lease again for nobody. So attempts
// are numbered, and the table keeps one number for each terminal. It needs no clock,
// and no more room after a billion leases than after one.

// serials has a mark for each terminal that has ended an acquisition here. Only operators can add terminals.
type serials struct {
	dirty *rows.DirtySet
	marks map[domain.TerminalID]*serialMark
}

type serialMark struct {
	terminal domain.TerminalID
	// Invariant: no attempt of an acquisition that has ended, or was withdrawn, has a higher serial.
	stale domain.Serial
	rows.Mark
}

func (m *serialMark) AppendKey(b []byte) []byte { return rows.Serials.AppendKey(b, uint64(m.terminal)) }

func (m *serialMark) Fields(c *codec.Coder) {
	m.terminal.Fields(c)
	codec.Uint(c, &m.stale)
}

func loadSerials(dirty *rows.DirtySet) serials {
	s := serials{dirty: dirty, marks: map[domain.TerminalID]*serialMark{}}
	rows.Load(dirty.Disk(), rows.Serials, func(m *serialMark) { s.marks[m.terminal] = m })
	return s
}

// check refuses an attempt that may belong to an acquisition that has ended. It may
// also be a live one that was overtaken, and then its caller asks again.
func (s serials) check(terminal domain.TerminalID, serial domain.Serial) *domain.Problem {
	if m := s.marks[terminal]; m != nil && serial <= m.stale {
		return domain.Refuse(domain.StaleSerial, "%s has ended an acquisition with serial %d, and this attempt has %d: ask again with a higher one",
			terminal, m.stale, serial).At(uint64(m.stale))
	}
	return nil
}

// retire makes a terminal's serials stale, up to and including one.
func (s serials) retire(terminal domain.TerminalID, through domain.Serial) {
	m := s.marks[terminal]
	if m == nil {
		m = &serialMark{terminal: terminal}
		s.marks[terminal] = m
	}
	m.stale = max(m.stale, through)
	s.dirty.Touch(m)
}
