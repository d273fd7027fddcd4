// Package replay applies a shard's log to its backup, with no cluster and no Raft.
package replay

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// maxPending bounds the changed rows that a Machine has in memory.
const maxPending = 64 << 10 * rows.RowWeight

// A Scratch is a temporary folder for stores.
type Scratch struct {
	Dir string
	// Failed ends the work, from any goroutine.
	Failed func(error)
}

// InScratch lends work a Scratch in a folder that is of no other use, and removes that afterwards.
// As with store.Supervise, the process should exit after an error.
func InScratch(dir string, work func(Scratch) error) (err error) {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil { // an attempt that was killed leaves one
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	return store.Supervise(store.Options{}, func(o store.Options) (err error) {
		defer store.Recover(&err)
		return work(Scratch{dir, o.Failed})
	})
}

// NewStore makes an empty folder, and returns the options for a store there.
func (s Scratch) NewStore(label store.Label) (store.Options, error) {
	dir, err := os.MkdirTemp(s.Dir, "store-")
	return store.Options{FS: vfs.Default, Dir: dir, Label: label, Log: slog.New(slog.DiscardHandler), Failed: s.Failed}, err
}

// OpenSorter makes a table in one of its folders, for what is too large to sort in memory. Nothing of it outlasts a crash.
func (s Scratch) OpenSorter(dir string) (*pebble.DB, error) {
	return pebble.Open(dir, &pebble.Options{DisableWAL: true, MemTableSize: 32 << 20, Logger: quiet{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{BackgroundError: s.Failed}})
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// Entries are consecutive entries of a shard's log, as it encodes them. An error is the last thing that they yield.
type Entries = iter.Seq2[[]byte, error]

// A Machine is a shard whose rows are in a Scratch. Like a replica's, its methods panic with a rows.Failure if the disk fails.
type Machine struct {
	*shard.Shard
	store *store.Store
	start backup.Part
	// forgotten is the last segment whose rows the store lacks.
	forgotten uint64
}

// Load copies a part's rows. The number of shards counts only if they know of no split.
func (s Scratch) Load(id domain.ShardID, shards int, start backup.Part) (*Machine, error) {
	options, err := s.NewStore(store.Label{Shard: id, Shards: shards})
	if err != nil {
		return nil, err
	}
	if err := store.Format(options, func(w rows.Writer) error { return start.Rows(w.Set) }); err != nil {
		return nil, err
	}
	m := &Machine{start: start}
	m.store, err = store.Open(options, func(*store.Store) {})
	if err != nil {
		return nil, err
	}
	if err := version.This.Check(fmt.Sprint("shard ", id), shard.VersionOf(m.store.State)); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	m.Shard = shard.Load(id, domain.Unreplicated(shards), m.store.State)
	m.forgotten = m.Catalogue.Sealed.Number
	m.store.State.Save(store.Origin, func(w rows.Writer) { store.SetCollected(w, m.forgotten) })
	return m, nil
}

// Close ends its snapshots too.
func (m *Machine) Close() error { return m.store.Close() }

// Decode reads an entry that this release can apply.
func Decode(data []byte) (*shard.Entry, error) { return decodeWith(new(shard.EntryReader), data) }

func decodeWith(reader *shard.EntryReader, data []byte) (*shard.Entry, error) {
	e, err := reader.Read(data)
	if tooNew := version.This.Check("the log", e.Version); tooNew != nil {
		return nil, tooNew
	}
	return e, err
}

// Follow hands step each entry in turn, for it to apply and not to keep. It ends early once step returns false.
// Each entry has its leader's checksum of all that went before, so it fails unless this machine has done what the cluster did.
func (m *Machine) Follow(ctx context.Context, entries Entries, step func(*shard.Entry) (more bool)) error {
	var reader shard.EntryReader
	for data, err := range entries {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		e, err := decodeWith(&reader, data)
		if err != nil {
			return err
		}
		if e.Lease < m.Now.Lease || e.Version < m.Version {
			return fmt.Errorf("after %d entries, shard %d's log goes on with an entry of another history", m.Progress.Entries, m.Self)
		}
		more := step(e)
		if m.Diverged != 0 {
			return fmt.Errorf("after %d entries, shard %d's checksum is not the one that its leader logged", m.Diverged, m.Self)
		}
		if !more {
			break
		}
		if m.Pending() >= maxPending {
			m.save()
		}
	}
	return nil
}

// Grow has the shard take in splits that the cut has and its own log does not, until there are so many shards.
func (m *Machine) Grow(shards int) {
	for m.Topology.Shards() < shards {
		m.Apply(m.NextSplit(0))
	}
}

func (m *Machine) save() { m.store.State.Save(store.Origin, m.Checkpoint) }

// ForgetSealed deletes the rows of the segments that it has sealed, as a replica does. Its later snapshots cannot give those segments.
func (m *Machine) ForgetSealed() {
	if m.forgotten == m.Catalogue.Sealed.Number {
		return
	}
	for m.forgotten < m.Catalogue.Sealed.Number {
		view := m.Snapshot().View
		view.Collect(m.forgotten+1, shard.RowsBetween(shard.SegmentOn(view, m.forgotten), shard.SegmentOn(view, m.forgotten+1)).All())
		view.Close()
		m.forgotten++
	}
	view := m.store.State.Current()
	defer view.Close()
	view.Reclaim(shard.RowsBetween(shard.Segment{}, m.Catalogue.Sealed).All())
}

// Snapshot returns the shard as it is now, which later entries do not change.
func (m *Machine) Snapshot() *Snapshot {
	m.save()
	return &Snapshot{m.store.State.View(), m.start.Segment}
}
