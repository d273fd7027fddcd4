package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

const reloadEvery = 2 * time.Second

// A reading is what a server last made of its cluster file.
type reading struct {
	config  *clusterfile.Config // the last that could be used
	problem string              // for an operator to see to, or empty
}

// current returns the cluster file as it is now, since servers may move. It never touches the disk.
func (b *bundle) current() *clusterfile.Config { return b.read.Load().config }

func (b *bundle) fileProblems() []string {
	if problem := b.read.Load().problem; problem != "" {
		return []string{problem}
	}
	return nil
}

// keepReloading reads the cluster file again every so often, and when it is told to.
func (b *bundle) keepReloading(ctx context.Context) {
	for ticks := time.Tick(reloadEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			b.reload(false)
		case <-b.Reload:
			b.reload(true)
		}
	}
}

// reload logs what it found if that is news, or if someone asked.
func (b *bundle) reload(asked bool) {
	config, waiting, err := b.readChanges()
	now := &reading{config: config}
	switch {
	case err != nil:
		now.config = b.current()
		now.problem = "it keeps its old settings, and could not start again until its bundle is mended: " + strings.Join(strings.Fields(err.Error()), " ")
	case len(waiting) > 0:
		now.problem = fmt.Sprintf("its cluster file has changes that wait for a restart (%s): restart the servers one at a time, or undo the changes", strings.Join(waiting, ", "))
	}
	before := b.read.Swap(now)
	switch {
	case now.problem == before.problem && !asked:
	case now.problem == "":
		b.Log.Info("read the cluster file again, and all of it is in force")
	default:
		b.Log.Warn("read the cluster file again", "problem", now.problem)
	}
}

// readChanges fails wherever a start would, so that a mistake shows while the server still runs.
func (b *bundle) readChanges() (_ *clusterfile.Config, waiting []string, _ error) {
	config, _, err := readBundle(b.Bundle)
	if err != nil {
		return nil, nil, err
	}
	for _, place := range config.Archive.Places {
		if slices.Contains(b.current().Archive.Places, place) {
			continue
		}
		if _, err := archive.Open(place.Address); err != nil {
			return nil, nil, err
		}
	}
	if err := backup.CheckSettings(config.Backups); err != nil {
		return nil, nil, err
	}
	waiting, err = config.ChangesSince(b.config, b.self.ID)
	return config, waiting, err
}
