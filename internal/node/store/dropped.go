package store

import (
	"bufio"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
)

// DroppedDir has entries that a replica has dropped from its log, and that a shard beyond its budget of faults might lack. No server reads them.
// Each file has them as length-delimited raftpb.Entry messages.
const DroppedDir = "dropped"

const (
	// replacedFile is named by a number that rises, and by its first and last index.
	replacedFile = "replaced-%d-entries-%d-to-%d"
	// maxReplaced bounds the room that those take, since each may be as large as the log.
	maxReplaced = 2
)

// KeepTail copies the log's entries from an index on to a synced file of their own, and returns its path.
func (s *Store) KeepTail(from uint64) (path string) {
	end := s.Log.SummedEnd()
	return s.keepEntries(from, fmt.Sprintf("entries-%d-to-%d-of-term-%d-%x", from, end.Index, end.Term, end.Sum))
}

// KeepReplaced is KeepTail for a log that a snapshot replaces. That is no rare event, so only the last few are kept.
func (s *Store) KeepReplaced(from uint64) (path string) {
	const doing = "keep the log that a snapshot replaces"
	dir := s.path(DroppedDir)
	s.check(doing, s.FS.MkdirAll(dir, 0o700))
	names, err := s.FS.List(dir)
	s.check(doing, err)
	slices.Sort(names) // a simulated disk lists them in any order
	end, next := s.Log.End().Index, uint64(1)
	numbers := make([]uint64, len(names))
	for i, name := range names {
		var number, first, last uint64
		if exactname.Scan(name, replacedFile, &number, &first, &last) {
			numbers[i] = number
			next = max(next, number+1)
		}
	}
	for i, name := range names {
		if numbers[i] != 0 && numbers[i]+maxReplaced <= next {
			s.check(doing, s.FS.Remove(s.FS.PathJoin(dir, name)))
		}
	}
	return s.keepEntries(from, fmt.Sprintf(replacedFile, next, from, end))
}

func (s *Store) keepEntries(from uint64, name string) (path string) {
	const doing = "keep the end of the log"
	dir := s.path(DroppedDir)
	s.check(doing, s.FS.MkdirAll(dir, 0o700))
	path = s.FS.PathJoin(dir, name)
	f, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
	s.check(doing, err)
	buffered := bufio.NewWriterSize(f, 256<<10)
	for index := from; index <= s.Log.End().Index && err == nil; index++ {
		_, err = protodelim.MarshalTo(buffered, s.Log.entry(index))
	}
	s.check(doing, errors.Join(err, buffered.Flush(), f.Sync(), f.Close()))
	s.syncDir(dir)
	s.syncDir(s.Dir)
	return path
}
