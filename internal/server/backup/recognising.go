package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Servers on one host all find the same bare mount point, so their names in it would prove nothing.
// There each notes, in its data folder, which folder it has used as the place.

// A Recollection is that note. Any goroutine may use it.
type Recollection struct {
	// Data is the server's folder.
	Data string
	// Shipped, if set, reports whether the server's shards have used some place for backups.
	Shipped func() bool

	mu    sync.Mutex
	noted map[string]string // the contents of its files
}

// newPlaceWord names the file with which an operator says that a folder has replaced the lost place.
const newPlaceWord = "NEW"

func (r *Recollection) read(name string) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if folder, known := r.noted[name]; known {
		return folder, nil
	}
	text, err := os.ReadFile(filepath.Join(r.Data, name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

func (r *Recollection) write(name, folder string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.noted[name] == folder {
		return nil
	}
	if err := atomicfile.Write(filepath.Join(r.Data, name), []byte(folder), 0o600); err != nil {
		return err
	}
	if r.noted == nil {
		r.noted = map[string]string{}
	}
	r.noted[name] = folder
	return nil
}

func (m *Mount) noteName(cluster string) string {
	return fmt.Sprintf("place-%.8x", sha256.Sum256([]byte(cluster+m.Register.place.Folder())))
}

// recognise returns the identity of the folder that is at the place's address now. It fails if the server has used another
// there, unless this one has traces of the cluster, as it has when it was only mounted anew or copied, or an operator's word.
// It returns nothing for a bucket, or if another host's name can vouch for the folder.
func (m *Mount) recognise(ctx context.Context, config *clusterfile.Config, self domain.MachineID) (folder string, _ error) {
	place, cluster := m.Register.place, config.ID
	if place.Folder() == "" || slices.ContainsFunc(keepersApart(config, self), func(id domain.MachineID) bool { return !config.SameHost(id, self) }) {
		return "", nil
	}
	used, err := m.Recollection.read(m.noteName(cluster))
	if err != nil {
		return "", err
	}
	folder, err = place.Identify(ctx, ".")
	if err != nil || used == folder || used == "" && !m.Recollection.missesANote(config) {
		return folder, err
	}
	known, err := m.hasTraces(ctx, config, self)
	if err != nil {
		return "", err
	}
	_, noWord := place.Identify(ctx, newPlaceWord)
	if still, _ := place.Identify(ctx, "."); still != folder || !known && noWord != nil {
		return "", fmt.Errorf("%s is not the folder that server %d has used there: mount that or, if it is lost for good, make an empty file named %s in this one", place, self, newPlaceWord)
	}
	return folder, nil
}

// missesANote reports whether the cluster has shipped logs, and the server has noted no folder at all, as after an upgrade or on a new disk.
func (r *Recollection) missesANote(config *clusterfile.Config) bool {
	notes, _ := fs.Glob(os.DirFS(r.Data), "place-*") // only a bad pattern fails
	return len(notes) == 0 && config.Backups.Address != "" && r.Shipped != nil && r.Shipped()
}

// hasTraces reports whether the folder has backups of the cluster or of one before it. A place of the archive must have the server's name.
func (m *Mount) hasTraces(ctx context.Context, config *clusterfile.Config, self domain.MachineID) (bool, error) {
	if config.Backups.Address == "" {
		own := Mount{Register: m.Register}
		lacks, err := own.Lacks(ctx, KeeperEntry(config.ID, self))
		return !lacks, err
	}
	clusters := []string{config.ID}
	if config.Restore != nil {
		clusters = append(clusters, config.Restore.Replaced...)
	}
	for _, cluster := range clusters {
		for _, kind := range []string{"bases", "logs"} {
			if has, err := (Place{m.Register.place}).hasAnyIn(ctx, path.Join(kind, cluster)); has || err != nil {
				return has, err
			}
		}
	}
	return false, nil
}

// note waits for traces, since a server that has just started may not know yet that its cluster has used another folder.
func (m *Mount) note(ctx context.Context, config *clusterfile.Config, self domain.MachineID, folder string) error {
	if last := m.noted.Load(); last != nil && *last == folder {
		return nil
	}
	if folder != "" {
		if known, err := m.hasTraces(ctx, config, self); !known || err != nil {
			return nil // the next use tries again
		}
	}
	if folder != "" || m.Register.place.Folder() == "" && strings.HasPrefix(config.Backups.Address, "s3://") {
		// A bucket's note shows only that the cluster's earlier backups went to no folder.
		if err := m.Recollection.write(m.noteName(config.ID), cmp.Or(folder, "a bucket\n")); err != nil {
			return err
		}
	}
	m.noted.Store(&folder)
	return nil
}

// Noted reports whether Check has found the place, and has noted it if need be.
func (m *Mount) Noted() bool { return m.noted.Load() != nil }

// NoteInherited has a server that is being restored note the place, if that is a folder with backups of an earlier cluster.
func NoteInherited(ctx context.Context, config *clusterfile.Config, self domain.MachineID, data string) error {
	if config.Backups.Address == "" {
		return nil
	}
	register, err := OpenRegister(config.Backups.Address, config.AuthorityID())
	if err != nil {
		return err
	}
	m := Mount{Register: register, Recollection: &Recollection{Data: data}}
	folder, _ := m.recognise(ctx, config, self) // a place that was lost holds up no restore
	return m.note(ctx, config, self, folder)
}
