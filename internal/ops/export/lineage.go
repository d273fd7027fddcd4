package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	machine "github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Both halves of a split have all that came before it, and an export has each row once. A segment
// goes with the shard that began it, a posting with the one that has its account, and a payment with the one that has its anchor.

// byAccount is a key in each file's metadata. The second release's files lack it, and have a posting with the shard that made it.
const byAccount = "tollgate.postings_by_account"

// checkSameRule fails if the second release exported to dir the first segment after one of s's splits.
// The postings that both halves have would then be there twice, or not at all.
func checkSameRule(s *segment.Segment, dir string) error {
	lineage, err := lineageOf(s)
	if err != nil {
		return err
	}
	folder := filepath.Join(dir, "postings")
	for _, fork := range lineage.Forks {
		for _, half := range []domain.ShardID{fork.Parent, fork.Child} {
			names, err := Part{Shard: half, Number: fork.Begun + 1}.files(folder)
			if err == nil && len(names) > 0 {
				err = checkByAccount(filepath.Join(folder, names[0]))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func checkByAccount(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	table, err := parquet.OpenFile(file, info.Size())
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if _, has := table.Lookup(byAccount); !has {
		return fmt.Errorf("%s is from the second release, which could leave out postings after a split: export to a new folder", path)
	}
	return nil
}

// lineageOf returns the zero one for a segment that was begun before its shard had any part in a split.
func lineageOf(s *segment.Segment) (l machine.Lineage, _ error) {
	row, found, err := s.Payment(machine.LineageKey)
	if found {
		err = rows.Reader(row).All(&l)
	}
	return l, err
}

// Inherited returns how many segments the shard of a history folder has from its parent. It is given all the folder's parts.
func Inherited(ctx context.Context, from *archive.Place, parts []Part) (_ uint64, err error) {
	scratch, err := os.CreateTemp("", "tollgate-segment-*")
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
