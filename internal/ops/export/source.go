package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// tables are the folders of an export.
var tables = map[string]func(io.Writer, domain.ShardID, *segment.Segment) error{"postings": Postings, "payments": Payments}

// A Part is one segment of a shard's history, and the objects that claim to hold it.
// A failed upload leaves one too, so some may be damaged.
type Part struct {
	Shard   domain.ShardID
	Number  uint64
	Hash    string
	Objects []archive.Object
}

// InArchive returns a cluster's segments among an archive's objects. cluster may be empty if there is only one. It follows
// the links back from each shard's last in its newest life, so after a restore or an accepted loss it gets those that it inherited, and none that it lost.
// A head names a segment that must be there, so a shard cannot lose its last ones, or all of them, unnoticed.
func InArchive(objects []archive.Object, cluster string) ([]Part, error) {
	type link struct {
		shard domain.ShardID
		link  string
	}
	labels, holders := map[link]archive.Label{}, map[link][]archive.Object{}
	sealers := map[string]domain.ShardID{} // by link
	lasts := map[string]map[domain.ShardID]archive.Label{}
	for _, o := range objects {
		l, ok := archive.ParseLabel(o.Name)
		if ok {
			at := link{l.Shard, l.Link}
			labels[at] = l
			sealers[l.Link] = l.Shard
			holders[at] = append(holders[at], o)
		} else {
			l, ok = archive.ParseMark(o.Name)
		}
		if !ok {
			continue
		}
		if lasts[l.Cluster] == nil {
			lasts[l.Cluster] = map[domain.ShardID]archive.Label{}
		}
		if last := lasts[l.Cluster][l.Shard]; l.Life.LaterLife(last.Life) || l.Life == last.Life && l.Number > last.Number {
			lasts[l.Cluster][l.Shard] = l
		}
	}
	clusters := slices.Sorted(maps.Keys(lasts))
	if cluster == "" && len(clusters) == 1 {
		cluster = clusters[0]
	}
	switch {
	case len(clusters) == 0:
		return nil, errors.New("it has no archived segments: if it is a server's history folder, give --shard")
	case lasts[cluster] == nil:
		return nil, fmt.Errorf("it has the history of clusters %v: name one of them with --cluster-id", clusters)
	}
	var parts []Part
	for _, l := range lasts[cluster] {
		for number, at := l.Number, (link{l.Shard, l.Link}); number > 0; number-- {
			found := labels[at]
			if forebear, has := sealers[at.link]; found.Number != number && has && forebear < l.Shard { // it inherited the rest
				break
			}
			if found.Number != number {
				return nil, fmt.Errorf("it lacks segment %d of shard %d: export from another place of the archive", number, l.Shard)
			}
			parts = append(parts, Part{l.Shard, number, found.Hash, holders[at]})
			at.link = found.Previous
		}
	}
	slices.SortFunc(parts, func(a, b Part) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Number, b.Number)) })
	return parts, nil
}

var fileName = regexp.MustCompile(`^(\d{1,18})-([0-9a-f]{64})\.seg$`)

// InFolder returns the segments among the files of one replica's history folder, which may have dropped the oldest.
func InFolder(objects []archive.Object, shard domain.ShardID) (parts []Part, _ error) {
	for _, o := range objects {
		if o.Name == history.UncheckedFile {
			return nil, fmt.Errorf("its file %s says that some segments may be of a history that was given up: "+
				"wait until its replica has caught up, or export from another replica or from the archive", o.Name)
		}
		if m := fileName.FindStringSubmatch(o.Name); m != nil {
			number, _ := strconv.ParseUint(m[1], 10, 64) // the pattern admits only numbers that fit
			parts = append(parts, Part{shard, number, m[2], []archive.Object{o}})
		}
	}
	if len(parts) == 0 {
		return nil, errors.New("it has no segments: if it is an archive, leave out --shard")
	}
	slices.SortFunc(parts, func(a, b Part) int { return cmp.Compare(a.Number, b.Number) })
	return parts, nil
}

// CheckShard fails if a history folder lies in the data folder of another shard. A segment does not name its own,
// so for a copy that lies elsewhere there is only Export's check, that it is not exported as two shards'.
// checkCluster is asked about the cluster that the data folder is of.
func CheckShard(from *archive.Place, shard domain.ShardID, checkCluster func(id, dataFolder string) error) error {
	folder := from.Folder()
	if folder == "" {
		return nil
	}
	target, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return err
	}
	for _, path := range []string{folder, target} { // a link may lead out of a data folder, or into one
		switch label, err := store.ReadLabel(filepath.Join(path, "..")); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case label.Shard != shard:
			return fmt.Errorf("it is the history of %s: give --shard %d", label, label.Shard)
		default:
			if err := checkCluster(label.Cluster, filepath.Join(path, "..")); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckNoGap fails unless one shard's parts, with those that dir has already, run from its first segment to the last of them.
// It must have the part after a gap too. Only that shows that what it has before is not from a life that was lost.
func CheckNoGap(parts []Part, first uint64, dir string) error {
	next := first
	for _, p := range parts {
		for number := next; next < p.Number && number <= p.Number; number++ {
			for table := range tables {
				switch there, err := (Part{Shard: p.Shard, Number: number}).files(filepath.Join(dir, table)); {
				case err != nil:
					return err
				case len(there) > 0:
				case number < p.Number:
					return fmt.Errorf("it lacks segment %d of shard %d, and so does %s: export from another replica, or from the archive", number, p.Shard, dir)
				default:
					return fmt.Errorf("it lacks segment %d of shard %d, so nothing shows that the one in %s is of the same history: export from another replica, or from the archive", number-1, p.Shard, dir)
				}
			}
		}
		next = p.Number + 1
	}
	return nil
}

// CheckNoneLater fails if dir has a segment beyond a shard's last part. Export compares the others.
// Unless the parts are of all shards, it looks only at those that have some.
func CheckNoneLater(parts []Part, allShards bool, dir string) error {
	lasts := map[domain.ShardID]uint64{}
	for _, p := range parts {
		lasts[p.Shard] = max(lasts[p.Shard], p.Number)
	}
	for table := range tables {
		files, err := os.ReadDir(filepath.Join(dir, table))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, file := range files {
			var p Part
			if _, err := fmt.Sscanf(file.Name(), "shard-%d-%d-", &p.Shard, &p.Number); err != nil {
				continue
			}
			if last, some := lasts[p.Shard]; p.Number > last && (some || allShards) {
				return fmt.Errorf("it has no segment %d of shard %d, and %s has one: if the cluster was restored since, "+
					"that may have been lost, so export to a new folder; otherwise wait until this source has caught up", p.Number, p.Shard, dir)
			}
		}
	}
	return nil
}

func (p Part) stem() string { return fmt.Sprintf("shard-%d-%08d-", p.Shard, p.Number) }

// files returns those in a table's folder that have the part's shard and number.
func (p Part) files(folder string) ([]string, error) {
	return fs.Glob(os.DirFS(folder), p.stem()+"*.parquet")
}

// Sync makes the names of an export's files durable, also those that an interrupted run wrote.
func Sync(dir string) error {
	for table := range tables {
		folder := filepath.Join(dir, table)
		if err := errors.Join(atomicfile.MakeFolder(folder), atomicfile.SyncFolder(folder)); err != nil { // it may have no segment yet
			return err
		}
	}
	return atomicfile.SyncFolder(dir)
}

// mostAtOnce bounds an export's memory, since verifying a segment builds its indexes again.
const mostAtOnce = 16

// All exports several parts at a time, and tells wrote of each that was not there already.
// Their files still appear in order, and none after a failure, so an export that stops leaves no gap.
func All(ctx context.Context, parts []Part, from *archive.Place, dir string, wrote func(Part)) error {
	room := make(chan struct{}, min(runtime.GOMAXPROCS(0), mostAtOnce))
	var failed atomic.Bool
	last := func() error { return nil }
	for _, part := range parts {
		room <- struct{}{}
		if failed.Load() {
			break
		}
		earlier, ended := last, make(chan error, 1)
		last = sync.OnceValue(func() error { return <-ended })
		go func() {
			fresh, err := part.export(ctx, from, dir, earlier)
			err = cmp.Or(earlier(), err)
			if err != nil {
				failed.Store(true)
			} else if fresh {
				wrote(part)
			}
			ended <- err
			<-room
		}()
	}
	return last()
}

// export verifies a part, and writes a file for it in each table's folder, which it names
// only once the earlier parts have succeeded. It reports false if they were there already.
func (p Part) export(ctx context.Context, from *archive.Place, dir string, earlier func() error) (wrote bool, _ error) {
	paths := map[string]string{}
	for table := range tables {
		folder := filepath.Join(dir, table)
		if err := atomicfile.MakeFolder(folder); err != nil {
			return false, err
		}
		path := filepath.Join(folder, p.stem()+p.Hash[:16]+".parquet")
		there, err := p.files(folder)
		switch {
		case err != nil:
			return false, err
		case len(there) == 0:
			paths[table] = path
		case len(there) > 1 || there[0] != filepath.Base(path):
			return false, fmt.Errorf("%s has another segment %d of shard %d, as from before a restore: export to a new folder", folder, p.Number, p.Shard)
		}
	}
	if len(paths) == 0 {
		return false, nil
	}
	scratch, err := os.CreateTemp(dir, ".segment-*")
	if err != nil {
		return false, err
	}
	defer func() { _ = errors.Join(scratch.Close(), os.Remove(scratch.Name())) }() // tidying up
	s, err := p.fetch(ctx, from, scratch)
	if err != nil {
		return false, err
	}
	if s.Postings+s.Payments > 0 { // or else it may be the same as another shard's
		if err := p.checkNoTwin(dir); err != nil {
			return false, err
		}
	}
	present, unlock, err := sharedWith(s, paths["postings"], earlier)
	if err != nil {
		return false, err
	}
	defer unlock()
	writers := maps.Clone(tables)
	writers["postings"] = present.writeRest
	// A file gets its name only once it is whole, since a later export skips it.
	drafts := map[string]string{}
	for table, path := range paths {
		draft, err := os.CreateTemp(filepath.Dir(path), ".draft-*")
		if err != nil {
			return false, err
		}
		defer func() { _ = os.Remove(draft.Name()) }() // it is gone already if all went well
		if err := errors.Join(writers[table](draft, p.Shard, s), draft.Sync(), draft.Close()); err != nil {
			return false, err
		}
		drafts[draft.Name()] = path
	}
	if err := earlier(); err != nil {
		return false, err
	}
	for draft, path := range drafts {
		if err := os.Rename(draft, path); err != nil {
			return false, err
		}
	}
	return true, nil
}

// checkNoTwin fails if dir has the part as another shard's.
func (p Part) checkNoTwin(dir string) error {
	for table := range tables {
		folder := filepath.Join(dir, table)
		same, err := fs.Glob(os.DirFS(folder), fmt.Sprintf("shard-*-%08d-%s.parquet", p.Number, p.Hash[:16]))
		if err != nil {
			return err
		}
		for _, name := range same {
			if !strings.HasPrefix(name, p.stem()) {
				return fmt.Errorf("%s has segment %d of shard %d already, as %s, so one export had the wrong --shard: if it was the earlier, export to a new folder", folder, p.Number, p.Shard, name)
			}
		}
	}
	return nil
}

// fetch returns the first of the objects whose rows have the part's hash.
func (p Part) fetch(ctx context.Context, from *archive.Place, scratch *os.File) (*segment.Segment, error) {
	var errs []error
	verdict := "there is no sound copy of"
	for _, o := range p.Objects {
		var s *segment.Segment
		_, err := io.CopyBuffer(io.NewOffsetWriter(scratch, 0), io.NewSectionReader(from.ReaderAt(ctx, o), 0, o.Size), make([]byte, 8<<20))
		if err == nil {
			s, err = segment.Open(scratch, o.Size)
		}
		if err == nil && s.Hash.String() != p.Hash {
			err = fmt.Errorf("%w: it holds another segment", segment.ErrDamaged)
		}
		if err == nil {
			err = s.Verify()
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("stopped at segment %d of shard %d, so run it again to go on: %w", p.Number, p.Shard, context.Cause(ctx))
		}
		if err == nil {
			return s, nil
		}
		if !errors.Is(err, segment.ErrDamaged) { // so this copy may be sound
			verdict = "could not read"
		}
		errs = append(errs, fmt.Errorf("%s: %w", o.Name, err))
	}
	return nil, fmt.Errorf("%s segment %d of shard %d: %w", verdict, p.Number, p.Shard, errors.Join(errs...))
}
