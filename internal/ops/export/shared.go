package export

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
)

// Both halves of a split seal the postings that were live then, each in its own time, and a quiet half may never.
//
// Invariant: an export has each shard's postings up to some number, and likewise each account's, with none twice.

// exported has the runs of postings that an export's files have, by the shard that made them.
type exported map[domain.ShardID][]run

type run struct{ first, last uint64 }

func (e exported) has(maker domain.ShardID, number uint64) bool {
	return slices.ContainsFunc(e[maker], func(r run) bool { return r.first <= number && number <= r.last })
}

func (e exported) add(maker domain.ShardID, number uint64) {
	if runs := e[maker]; len(runs) > 0 && runs[len(runs)-1].last+1 == number {
		runs[len(runs)-1].last = number
	} else {
		e[maker] = append(runs, run{number, number})
	}
}

// sharedWith looks beside a file that is to be written for the postings that a segment shares with other shards.
// If it shares any, this first waits for the earlier parts, and keeps other exports from doing the same until unlock is called.
func sharedWith(s *segment.Segment, path string, earlier func() error) (_ exported, unlock func(), _ error) {
	lineage, err := lineageOf(s)
	if err != nil || path == "" || len(lineage.Forks) == 0 {
		return nil, func() {}, err
	}
	shared := map[domain.ShardID]uint64{}
	for _, fork := range lineage.Forks {
		shared[fork.Parent] = fork.Postings
	}
	if !beginsBy(s, lineage.Forks[len(lineage.Forks)-1].Postings) {
		return nil, func() {}, nil
	}
	if err := earlier(); err != nil {
		return nil, nil, err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, nil, err
	}
	locked := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX)
	names, err := folder.Readdirnames(0)
	present := exported{}
	for _, name := range names {
		other, ours := partNamed(name)
		if ours && other.Number > lineage.Forks[0].Begun && name != filepath.Base(path) {
			err = errors.Join(err, readTable(filepath.Join(folder.Name(), name), func(table *parquet.File) error { return present.note(table, shared) }))
		}
	}
	if err := errors.Join(locked, err); err != nil {
		return nil, nil, errors.Join(err, folder.Close())
	}
	return present, func() { _ = folder.Close() }, nil // it was only read
}

func beginsBy(s *segment.Segment, number uint64) bool {
	for p, err := range s.PostingsAfter(0) {
		return err != nil || p.Number <= number
	}
	return false
}

// note reads a file for as long as its postings are among the shared ones, of which it is given each maker's last.
func (e exported) note(table *parquet.File, shared map[domain.ShardID]uint64) error {
	type numbered struct {
		Shard  uint32 `parquet:"shard"`
		Number uint64 `parquet:"number"`
	}
	for reader, batch := parquet.NewGenericReader[numbered](table), make([]numbered, rowsPerWrite); ; {
		n, err := reader.Read(batch)
		for _, p := range batch[:n] {
			maker := domain.ShardID(p.Shard)
			if p.Number > shared[maker] {
				return nil
			}
			e.add(maker, p.Number)
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}
