package export

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	machine "github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Both halves of a split have all that came before it, and an export has each row once. A segment
// goes with the shard that began it, a posting with the first that is exported with it, and a payment with the one that has its anchor.

// lineageOf returns the zero one for a segment that was begun before its shard had any part in a split.
func lineageOf(s *segment.Segment) (l machine.Lineage, _ error) {
	row, found, err := s.Payment(machine.LineageKey)
	if found {
		err = rows.Reader(row).All(&l)
	}
	return l, err
}

// Inherited returns how many segments the shard of a history folder has from its parent. It is given all the folder's parts.
// It works in the export's folder, dir, since a container may have none for temporary files.
func Inherited(ctx context.Context, from *archive.Place, parts []Part, dir string) (_ uint64, err error) {
	if err := atomicfile.MakeFolder(dir); err != nil {
		return 0, err
	}
	scratch, err := os.CreateTemp(dir, ".segment-*")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, scratch.Close(), os.Remove(scratch.Name())) }()
	last := parts[len(parts)-1]
	s, err := last.fetch(ctx, from, scratch)
	if err != nil {
		return 0, err
	}
	l, err := lineageOf(s)
	label, unlabelled := store.ReadLabel(filepath.Join(from.Folder(), ".."))
	if isChild := from.Folder() != "" && unlabelled == nil && int(label.Shard) >= label.Shards; isChild && l.Self != last.Shard {
		return last.Number, err
	}
	return l.Birth().Begun, err
}
