package lease

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A ticket is forgotten when its acquisition ends. An attempt that was abandoned at a
// frozen server could then arrive, and take the lease again for nobody. So attempts
// are numbered, and the table keeps one number for each terminal. Refusing a late attempt
// needs no clock, and no more room after a billion leases than after one.
//
// A process that raised its terminal's mark to the last serial would stop that terminal leasing
// for ever. So serials have a ceiling, which rises with time and cannot be pushed up by any call.

const (
	// firstCeiling is the ceiling in 1970. As a time in microseconds, it is 146,000 years later.
	firstCeiling = 1 << 62
	// The ceiling rises by one in this time: a hundred times as fast as the clients' serials,
	// and so slowly that no reading of a clock puts it near 2^63.
	ceilingTick = 10 * time.Nanosecond
)

// serials has a mark for each terminal that has ended an acquisition here. Only operators can add terminals.
type serials struct {
	dirty *rows.DirtySet
	now   *domain.Stamp
	marks map[domain.TerminalID]*serialMark
}

type serialMark struct {
	terminal domain.TerminalID
	// Invariant: no attempt of an acquisition that has ended, or was withdrawn, has a higher serial.
	stale  domain.Serial
	raised domain.LeaseTime // when stale last rose
	rows.Mark
}

func (m *serialMark) AppendKey(b []byte) []byte { return rows.Serials.AppendKey(b, uint64(m.terminal)) }

func (m *serialMark) Fields(c *codec.Coder) {
	m.terminal.Fields(c)
	codec.Uint(c, &m.stale)
	codec.Int(c, &m.raised)
}

func loadSerials(dirty *rows.DirtySet, now *domain.Stamp) serials {
	s := serials{dirty: dirty, now: now, marks: map[domain.TerminalID]*serialMark{}}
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

// checkCeiling refuses a serial that is absurdly high. The ceiling follows the wall clock, so that it is about
// the same on every shard. If that clock is set back, lease time goes on making room above the mark.
func (s serials) checkCeiling(terminal domain.TerminalID, serial domain.Serial) *domain.Problem {
	ceiling := domain.Serial(firstCeiling + time.Duration(s.now.Wall)/ceilingTick)
	var stale domain.Serial
	if m := s.marks[terminal]; m != nil {
		stale = m.stale
		ceiling = max(ceiling, stale+domain.Serial(s.now.Lease.Sub(m.raised)/ceilingTick))
	}
	if serial > ceiling {
		return domain.Refuse(domain.StaleSerial, "serial %d is too high: use the time in microseconds or, if that is not above %d, a number just above it",
			serial, stale).At(uint64(stale))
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
	if through > m.stale {
		m.stale = through
		m.raised = s.now.Lease
	}
	s.dirty.Touch(m)
}
