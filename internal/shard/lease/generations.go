package lease

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Restore gives w the changes that a backup's rows need, since the lost cluster went on
// granting after the backup was taken. Every lease and wait is over, and the generation has
// no tokens left, so nothing is granted until Activate. It reads only the claims and the globals.
func Restore(backup rows.Disk, w rows.Writer) {
	dirty := rows.NewDirtySet(backup)
	dirty.Version = rows.Reader(backup.Get(countersKey)).Version
	t := Load(dirty, nil, nil, nil, nil, nil)
	t.lastToken = t.Generation().LastToken()
	for c := range t.timers.All() {
		c.Due = 0
		c.waitEnds = 0
		dirty.Touch(c)
	}
	t.Checkpoint(w)
	dirty.Checkpoint(w)
}

// tokenLeap is more tokens than lost disks can have granted: eleven days' worth at 10,000 a second.
const tokenLeap = 10_000_000_000

// AcceptLoss ends every lease and wait, since the lost disks may have ended them and granted others, and skips the tokens of those.
// It can take no generation. The clock covers a disk that has missed an earlier leap too.
func (t *Table) AcceptLoss() {
	for _, c := range slices.SortedFunc(t.timers.All(), byArrival) {
		t.timers.Set(c, min(c.Due, t.clock()))
		c.waitEnds = 0
		c.unaccepted = false // or the same entry could prolong it
		t.dirty.Touch(c)
	}
	g := t.Generation()
	byClock := g.Floor() + domain.Token(max(0, time.Duration(t.now.Wall).Milliseconds()))
	t.lastToken = min(max(t.lastToken, byClock)+tokenLeap, g.LastToken())
}

// Activate moves on to a later generation's tokens. Leases that are held stay current.
func (t *Table) Activate(g domain.Generation) *domain.Problem {
	switch {
	case g > t.Generation():
		t.lastToken = g.Floor()
		return nil
	case g == t.Generation() && t.lastToken < g.LastToken():
		return nil // a retry
	}
	return domain.Refuse(domain.VersionConflict, "generation %d has been used already, and this shard has reached %d: activate from the cluster's own folder, not from an older copy",
		g, t.Generation()).At(uint64(t.Generation()))
}

// Generation returns the generation of the last token.
func (t *Table) Generation() domain.Generation { return t.lastToken.Generation() }

// GenerationOf returns the generation of the table that is on a disk. It reads only the globals.
func GenerationOf(disk rows.Disk) domain.Generation {
	var t Table
	rows.NewDirtySet(disk).Get(countersKey, &t)
	return t.Generation()
}

// Promises gathers, from the rows of a table's claims, how long their leases can last. Lowering max_lease shortens none that is out.
type Promises struct {
	ttl time.Duration    // the longest whose time has yet to begin
	due domain.LeaseTime // the last of the others
}

// Note is given the value of each row.
func (p *Promises) Note(row []byte) {
	var c claim
	switch err := rows.Reader(row).All(&c); {
	case err != nil, c.draining:
	case c.token == 0, c.unaccepted:
		p.ttl = max(p.ttl, c.ttl)
	default:
		p.due = max(p.due, c.Due)
	}
}

// Longest takes the disk that has the table's counters, and its shard's lease time.
func (p *Promises) Longest(disk rows.Disk, now domain.LeaseTime) time.Duration {
	var t Table
	rows.NewDirtySet(disk).Get(countersKey, &t)
	return max(p.ttl, p.due.Add(t.stopped).Sub(now))
}
