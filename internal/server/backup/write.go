package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// lockFile keeps two backups from writing to a folder at once.
const lockFile = "LOCK"

// A Writer adds a backup to a folder. Each shard may be written by a goroutine of its own, and then each of its segments.
//
// Invariant (durability): no file that the folder's manifest names is changed or removed before
// another manifest has taken its place. So a backup that fails leaves the earlier one whole.
type Writer struct {
	manifest   *Manifest
	earlier    *Manifest // nil if the folder had none
	earlierAt  time.Time // when that was written, by the folder's clock
	dir        string
	recipients Recipients
	contents   []Contents
	lock       io.Closer
	wasEmpty   bool // otherwise the lock's file may be all that marks the folder as a backup's

	mu      sync.Mutex
	created []string
}

// Begin starts the backup that m describes, in a folder that is new, is empty, or has an earlier one
// of the same cluster. It needs m's cluster, cut, recipients and number of shards, and fills in the rest.
func Begin(dir string, m *Manifest) (_ *Writer, err error) {
	w := &Writer{manifest: m, dir: dir, contents: make([]Contents, len(m.Shards))}
	m.History = make([][]Segment, len(m.Shards))
	w.recipients, err = ParseRecipients(m.Recipients)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := syncParents(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	if ours := func(e fs.DirEntry) bool { return e.Name() == lockFile || e.Name() == manifestFile }; len(entries) > 0 && !slices.ContainsFunc(entries, ours) {
		return nil, fmt.Errorf("%s is not empty, and holds no backup: name a new folder, or that of an earlier backup", dir)
	}
	w.wasEmpty = len(entries) == 0
	w.lock, err = vfs.Default.Lock(filepath.Join(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("another backup may be writing to %s: %w", dir, err)
	}
	if err := w.readEarlier(); err != nil {
		return nil, errors.Join(err, w.lock.Close())
	}
	return w, nil
}

// syncParents makes a folder's own name durable. Any of those above it may be new, or left by an attempt that was cut short.
// One that cannot be read or written was not made by a backup.
func syncParents(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		err := syncDir(filepath.Dir(dir))
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	return nil
}

func (w *Writer) readEarlier() error {
	info, err := os.Stat(filepath.Join(w.dir, manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	w.earlierAt = info.ModTime()
	w.earlier, err = ReadManifest(w.dir)
	switch m, earlier := w.manifest, w.earlier; {
	case err != nil:
		return err
	case earlier.Cluster != m.Cluster:
		return fmt.Errorf("%s holds a backup of another cluster, %s: name a new folder", w.dir, earlier.Cluster)
	case earlier.Cut >= m.Cut:
		return fmt.Errorf("%s holds a backup of cut %d, which is not before cut %d: name a new folder", w.dir, earlier.Cut, m.Cut)
	case !slices.Equal(earlier.Recipients, m.Recipients):
		return fmt.Errorf("the backup in %s is encrypted to %d keys, %q: give the same ones, or name a new folder", w.dir, len(earlier.Recipients), earlier.Recipients)
	}
	return nil
}

// WriteRows takes a shard's live rows from next, a chunk at a time. It returns the segments that they name.
func (w *Writer) WriteRows(id domain.ShardID, next Chunks) ([]shard.Segment, error) {
	contents := &w.contents[id]
	if w.earlier != nil && int(id) < len(w.earlier.endHashes()) && w.earlier.endHashes()[id] != "" {
		_, contents.seam.number = domain.SplitCursor(w.earlier.Ends[id])
	}
	file, err := w.create(w.manifest.rowsPath(w.dir, id), func(to io.Writer) error { return contents.copyRows(to, next) })
	if err != nil {
		return nil, err
	}
	file.Rows = contents.count
	w.manifest.Shards[id] = file
	sealed, err := contents.checkedSegments(id)
	contents.seam.findSegment(sealed)
	w.manifest.History[id] = make([]Segment, len(sealed))
	return sealed, err
}

// Keep takes one of those segments from the earlier backup, and reports whether that has it.
func (w *Writer) Keep(id domain.ShardID, g *shard.Segment) bool {
	kept, _ := w.keep(id, g) // WriteSegment looks again
	return kept
}

// keep returns an error if it cannot tell.
func (w *Writer) keep(id domain.ShardID, g *shard.Segment) (bool, error) {
	if w.earlier == nil || int(id) >= len(w.earlier.History) || uint64(len(w.earlier.History[id])) < g.Number {
		return false, nil
	}
	kept := w.earlier.History[id][g.Number-1]
	if kept.Name != history.Name(g.Number, g.Hash) {
		return false, nil
	}
	path := w.manifest.segmentPath(w.dir, id, kept.Name)
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() != kept.Bytes {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	// A backup that never finished may have written it again, and then the size may be right and the bytes others.
	if !info.ModTime().Before(w.earlierAt) {
		if _, sum, err := checksumOf(path); err != nil || sum != kept.SHA256 {
			return false, err
		}
	}
	w.manifest.History[id][g.Number-1] = kept
	return true, nil
}

// WriteSegment takes the file of one of those segments, which CheckSegment has passed.
// It writes over one of the earlier backup's only if that is known to be lost already.
func (w *Writer) WriteSegment(id domain.ShardID, g *shard.Segment, content []byte) error {
	if kept, err := w.keep(id, g); kept || err != nil {
		return err
	}
	if err := w.contents[id].noteSegment(g, content); err != nil {
		return err
	}
	name := history.Name(g.Number, g.Hash)
	file, err := w.create(w.manifest.segmentPath(w.dir, id, name), func(to io.Writer) error {
		_, err := to.Write(content)
		return err
	})
	w.manifest.History[id][g.Number-1] = Segment{Name: name, File: file}
	return err
}

// CheckSegment computes the hash of a file's rows, so that no backup keeps a damaged copy for ever.
func CheckSegment(g *shard.Segment, content []byte) error {
	s, err := segment.Open(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	if s.Hash != g.Hash {
		return fmt.Errorf("%w: it holds another segment", segment.ErrDamaged)
	}
	return s.Verify()
}

// create makes a synced file, which is encrypted if the backup is.
func (w *Writer) create(path string, write func(io.Writer) error) (file File, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return file, err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return file, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	w.mu.Lock()
	w.created = append(w.created, path)
	w.mu.Unlock()

	hash := sha256.New()
	if err := w.recipients.encrypt(io.MultiWriter(f, hash), write); err != nil {
		return file, err
	}
	file.SHA256 = fmt.Sprintf("%x", hash.Sum(nil))
	file.Bytes, err = f.Seek(0, io.SeekCurrent)
	return file, errors.Join(err, f.Sync(), syncDir(filepath.Dir(path)))
}

// Finish puts the backup in the place of the earlier one, or abandons it if its shards do not belong together, or do not follow from that one.
func (w *Writer) Finish() (err error) {
	check := CheckAgreement
	if w.manifest.Salvage != nil {
		check = CheckLinks
	}
	if err := check(w.contents); err != nil {
		w.Abandon()
		return fmt.Errorf("%w, so no backup was taken, and any earlier one is kept: see tollgate status", err)
	}
	if w.earlier != nil {
		if err := w.earlier.checkFollows(w.contents); err != nil {
			w.Abandon()
			return fmt.Errorf("since the backup in %s was taken, %w. That backup is kept, and no other was taken: name a new folder", w.dir, err)
		}
	}
	w.manifest.Describe(w.contents)
	if err := version.This.Check("a message between shards", w.manifest.OldestVersion); err != nil {
		w.Abandon()
		return fmt.Errorf("no backup was taken, and any earlier one is kept, since %w", err)
	}
	defer func() { err = errors.Join(err, w.lock.Close()) }()
	if err := syncDir(w.dir); err != nil {
		return err
	}
	if err := w.manifest.write(w.dir); err != nil || w.earlier == nil {
		return err
	}
	for id := range domain.ShardID(len(w.earlier.Shards)) {
		_ = os.Remove(w.earlier.rowsPath(w.dir, id)) // tidying up
	}
	return nil
}

// Abandon leaves the folder as Begin found it. All of that is tidying up, so it ignores errors.
func (w *Writer) Abandon() {
	for _, path := range w.created {
		_ = os.Remove(path)
	}
	for id := range domain.ShardID(len(w.contents)) {
		_ = os.Remove(historyDir(w.dir, id)) // if it is empty
	}
	if w.wasEmpty {
		_ = os.Remove(filepath.Join(w.dir, lockFile))
	}
	_ = w.lock.Close()
}
