package store

import (
	"errors"
	"slices"
	"strings"
)

// ForgetBlank lets Format take a folder that a server has merely been started on. hasLived is shown what the replica remembers of rejoining.
//
// Invariant (durability): a folder that has or has had rows, entries or a life keeps its label.
func ForgetBlank(o Options, hasLived func(rejoin []byte) bool) (err error) {
	tables, _ := o.FS.List(o.FS.PathJoin(o.Dir, stateDir)) // Open judges a folder that cannot be listed
	if slices.ContainsFunc(tables, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
		return nil // without opening it, which would write to it
	}
	s, err := Open(o, func(*Store) {})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	defer Recover(&err)
	if s.Log.End().Index != 0 || hasLived(s.Log.Rejoin) || s.exists(damagedDir) {
		return nil
	}
	// It then looks like a format that was cut short.
	s.check("forget a blank replica", s.FS.Rename(s.path(labelFile), s.path(draftLabel)))
	return SyncDir(s.FS, s.Dir)
}
