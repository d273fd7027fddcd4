package lease

import (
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
		dirty.Touch(c)
	}
	t.Checkpoint(w)
	dirty.Checkpoint(w)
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
