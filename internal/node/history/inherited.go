package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A replica that sets its log and rows aside keeps its segments, since they need not be copied again, and may be the only sound ones.
// But some may be of a history that an accepted loss or a restore has given up, and an export of the folder goes by the files' names.
// So once it has rows again, it sets aside every file that their chain does not name. It writes any later segment itself, from its log.

// uncheckedFile is in the folder until then, in case the process stops just after it has installed those rows.
const uncheckedFile = "UNCHECKED"

type inherited struct {
	unchecked bool
	// spared are the files that a manifest has listed meanwhile. They stay, since the mender may have them down as sound.
	spared map[string]bool
}

func (i *inherited) spare(m Manifest) {
	if !i.unchecked {
		return
	}
	if i.spared == nil {
		i.spared = map[string]bool{}
	}
	for _, g := range m {
		i.spared[Name(g.Number, g.Hash)] = true
	}
}

// checkInherited must run before any segment is written from the present rows. After a failure, the next Load tries again.
func (h *History) checkInherited() {
	names, err := h.Files.FS.List(h.Files.Dir)
	slices.Sort(names)
	h.inherited.unchecked = h.inherited.unchecked || slices.Contains(names, uncheckedFile)
	switch {
	case err != nil:
		err = ignoreMissing(err)
	case h.state.rows.Applied().Index == 0 && len(names) > 0:
		h.inherited.unchecked = true
		err = h.markUnchecked()
	case h.state.rows.Applied().Index > 0 && h.inherited.unchecked:
		err = h.setAsideUnnamed(names)
	}
	if err != nil {
		h.Log.Error("could not set aside the segments that may be of a lost history: export nothing from this replica's folder", "error", err)
	}
}

func (h *History) markUnchecked() error {
	f := h.Files
	file, err := f.FS.Create(f.FS.PathJoin(f.Dir, uncheckedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.syncFolder())
}

func (h *History) setAsideUnnamed(names []string) error {
	f, view := h.Files, h.state.rows.Current()
	defer view.Close()
	aside := f.FS.PathJoin(h.Store.AsideDir(), Folder)
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d-", &number); err != nil || !strings.HasSuffix(name, ".seg") {
			continue
		}
		if h.inherited.spared[name] || name == Name(number, shard.SegmentOn(view, number).Hash) {
			continue
		}
		if err := f.FS.MkdirAll(aside, 0o700); err != nil {
			return err
		}
		if err := f.FS.Rename(f.FS.PathJoin(f.Dir, name), f.FS.PathJoin(aside, name)); err != nil {
			return err
		}
		h.Log.Warn("set aside a segment that its shard's history does not name", "segment", number, "aside", aside)
	}
	if err := f.syncFolder(); err != nil {
		return err
	}
	h.inherited = inherited{}
	return ignoreMissing(f.FS.Remove(f.FS.PathJoin(f.Dir, uncheckedFile)))
}
