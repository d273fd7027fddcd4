package history

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A replica that sets its log and rows aside keeps its segments, since they need not be copied again, and may be the only sound ones.
// And one that is to install a snapshot copies segments that its rows do not name yet. Either may be of a history that an accepted loss
// or a restore has given up, and an export of the folder goes by the files' names. So once it has caught up after such a start, or after an accepted loss,
// it sets aside every file that their chain does not name. It writes any later segment itself, from its log.

// UncheckedFile is in the folder until then, in case the process stops first. An export refuses such a folder.
const UncheckedFile = "UNCHECKED"

type inherited struct {
	life domain.Generation // the last that was noted
	due  bool
}

// loadInherited takes up a check that an earlier process left, or that failed.
func (h *History) loadInherited(first bool) {
	view := h.state.rows.Current()
	defer view.Close()
	life := shard.CatalogueOf(view).Lives.Current()
	if first {
		h.inherited.life = life
	}
	h.noteLife(life)
	if h.state.rows.Applied().Index == 0 {
		h.reportUnchecked(h.markUnchecked())
	}
	names, err := h.Files.FS.List(h.Files.Dir)
	h.reportUnchecked(err)
	h.inherited.due = h.inherited.due || slices.Contains(names, UncheckedFile)
}

func (h *History) noteLife(life domain.Generation) {
	if life != h.inherited.life && life.FollowsLoss() {
		h.inherited.due = true
		h.reportUnchecked(h.markUnchecked())
	}
	h.inherited.life = life
}

// checkInherited is only for a replica that has caught up. It waits until nothing else counts on a file. After a failure, the next Load tries again.
//
// Invariant (durability): no file is moved while a snapshot waits for it, or while a job may yet report that it is here.
// Only this goroutine starts jobs, so none begins meanwhile.
func (h *History) checkInherited(k *shard.Catalogue) {
	m := &h.mender
	if !h.inherited.due {
		return
	}
	m.offered = nil // the next offer brings its own manifest
	m.finishJob()
	if m.job != nil || m.copying != nil || h.state.busy.Load() {
		return
	}
	view := h.state.rows.Current()
	defer view.Close()
	if saved := shard.CatalogueOf(view); saved.Lives.Current() != k.Lives.Current() || saved.Sealed.Number != k.Sealed.Number { // the rows lag the log
		return
	}
	h.inherited.due = false
	h.reportUnchecked(h.setAsideUnnamed(view))
}

func (h *History) reportUnchecked(err error) {
	if ignoreMissing(err) != nil {
		h.Log.Error("could not set aside the segments that may be of a lost history: export nothing from this replica's folder", "error", err)
	}
}

func (h *History) markUnchecked() error {
	f := h.Files
	if names, err := f.FS.List(f.Dir); err != nil || len(names) == 0 {
		return err
	}
	file, err := f.FS.Create(f.FS.PathJoin(f.Dir, UncheckedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.syncFolder())
}

// needs reports whether the chain names a file, or the sealer has written it and will delete its rows.
func (h *History) needs(view *store.View, number uint64, name string) bool {
	written := h.state.written.Load()
	return name == Name(number, shard.SegmentOn(view, number).Hash) || written != nil && name == Name(written.Number, written.Hash)
}

func (h *History) setAsideUnnamed(view *store.View) error {
	f := h.Files
	names, err := f.FS.List(f.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	aside := f.FS.PathJoin(h.Store.AsideDir(), Folder)
	for _, name := range names {
		g, ours := parseName(name, "")
		if !ours || h.needs(view, g.Number, name) {
			continue
		}
		delete(h.mender.conditions, g)
		if err := f.FS.MkdirAll(aside, 0o700); err != nil {
			return err
		}
		if err := f.FS.Rename(f.FS.PathJoin(f.Dir, name), f.FS.PathJoin(aside, name)); ignoreMissing(err) != nil { // it may just have been dropped
			return err
		}
		h.Log.Warn("set aside a segment that its shard's history does not name", "segment", g.Number, "aside", aside)
	}
	if err := f.syncFolder(); err != nil {
		return err
	}
	return f.FS.Remove(f.FS.PathJoin(f.Dir, UncheckedFile))
}
