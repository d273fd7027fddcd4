package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A server's folder has what is no one replica's: the witness's records, the keys of tickets, and acts that are yet to be recorded.
// Its replicas have folders inside it or elsewhere, or one has the whole of it.

// claimFolder locks the server's folder, and checks that it is this server's. A replica that has the whole of it does both itself, and then nil is returned.
func (b *bundle) claimFolder() (_ *os.File, err error) {
	if slices.ContainsFunc(b.config.ReplicasOn(b.self.ID), func(r clusterfile.Replica) bool { return r.Folder(b.Data) == filepath.Clean(b.Data) }) {
		return nil, nil
	}
	defer func() { err = store.ExplainFull(err) }()
	if err := atomicfile.MakeFolder(b.Data); err != nil {
		return nil, err
	}
	own := clusterfile.Claim{Server: b.self.ID, Cluster: b.keeper.Cluster()}
	found := cmp.Or(clusterfile.ClaimOn(b.Data), own)
	if label, err := store.ReadLabel(b.Data); err == nil && label.Cluster != own.Cluster {
		found = clusterfile.Claim{Server: domain.MachineID(label.Server), Cluster: label.Cluster}
	}
	if found != own {
		return nil, fmt.Errorf("%s belongs to server %d of cluster %s: give this server its own folder, or move that one aside and keep it", b.Data, found.Server, found.Cluster)
	}
	claim, err := os.OpenFile(filepath.Join(b.Data, own.File()), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(claim.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s (is another server using it?): %w", b.Data, err), claim.Close())
	}
	return claim, nil
}

// markLeftovers marks what moves have left in the server's folder, and in some others. A salvage would otherwise take that as proof of what a shard has confirmed.
func (s *server) markLeftovers(config *clusterfile.Config, folders []string) {
	for _, dir := range slices.Concat(folders, clusterfile.ReplicasIn(s.Data), []string{s.Data}) {
		label, err := store.ReadLabel(dir)
		if err != nil || label.Cluster != config.ID || label.Server == 0 || int(label.Server) > len(config.Replicas) {
			continue
		}
		r := config.Replica(label.Server)
		s.leftovers.Store(filepath.Clean(dir), r.ID)
		inUse := slices.ContainsFunc(s.replicas(), func(h *hosted) bool { return filepath.Clean(h.dir) == filepath.Clean(dir) }) // a new data: waits for a restart
		s.mark(dir, clusterfile.MovedFile, r.Moves > 0 && !inUse && (r.Machine != s.self.ID || r.Folder(s.Data) != filepath.Clean(dir)))
	}
	for _, move := range config.WitnessMoves {
		if move.From == s.self.ID {
			s.mark(s.Data, clusterfile.WitnessLeftFile(move.Shard), !slices.Contains(s.topology.Witnessed(s.self.ID), move.Shard))
		}
	}
}

// mark makes an empty file, or removes it.
func (s *server) mark(dir, name string, on bool) {
	var err error
	switch path := filepath.Join(dir, name); {
	case clusterfile.Marked(dir, name) == on:
	case on:
		err = atomicfile.Write(path, nil, 0o600)
	default:
		err = os.Remove(path)
	}
	if err != nil {
		s.Log.Warn("cannot note a move in the data folder", "error", err)
	}
}

// formatIfUnborn gives a shard that tollgate grow has listed its empty beginning. If it has been born after all, the
// folder counts as a lost disk. Even if all its replicas were formatted so, no parent would seed it, and it would never serve.
func (h *hosted) formatIfUnborn(disk store.Options) error {
	if _, err := store.ReadLabel(disk.Dir); h.server.topology.Born(h.Shard) || !errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return store.Format(disk, nil)
}

// Format creates a server's replicas of new, empty shards. Nothing but Format
// and Restore ever creates a shard that serves.
func Format(o Options) error {
	b, err := openBundle(o)
	if err != nil {
		return err
	}
	if restore := b.config.Restore; restore != nil {
		return fmt.Errorf("cluster %s is to start from backup %s: use tollgate restore", b.config.ID, restore.Backup)
	}
	if err := b.format(func(clusterfile.Replica) (func(rows.Writer) error, error) { return nil, nil }); err != nil {
		return err
	}
	if b.config.Backups.Address == "" {
		return nil
	}
	return atomicfile.Write(filepath.Join(b.Data, formattedFile), kernelBootID(), 0o600)
}

// formattedFile names the boot in which the server was formatted. In that boot, its new shards wait for no place of backups.
const formattedFile = "formatted-in-boot"

func (b *bundle) formattedInThisBoot() bool {
	boot, err := os.ReadFile(filepath.Join(b.Data, formattedFile))
	return err == nil && len(boot) > 0 && slices.Equal(boot, kernelBootID())
}

// Restore creates a server's replicas of new shards from a backup's folder, or from a place. An encrypted one needs a file of keys.
func Restore(ctx context.Context, o Options, from, keyFile string) error {
	b, err := openBundle(o)
	if err != nil {
		return err
	}
	for _, r := range b.config.ReplicasOn(b.self.ID) {
		if label, err := store.ReadLabel(r.Folder(b.Data)); err == nil && label.Cluster != b.config.ID {
			return fmt.Errorf("%s is a data folder of cluster %s: move it aside, keep it, and run this again", r.Folder(b.Data), label.Cluster)
		}
	}
	keys, err := backup.ReadKeys(keyFile)
	if err != nil {
		return err
	}
	err = b.format(func(r clusterfile.Replica) (func(rows.Writer) error, error) {
		dir := r.Folder(b.Data)
		fill, err := replay.Filler(ctx, from, b.config, r.Shard, keys, filepath.Join(dir, "replaying"))
		return func(w rows.Writer) error {
			return fill(w, &history.Files{FS: vfs.Default, Dir: filepath.Join(dir, history.Folder)})
		}, err
	})
	if err != nil {
		return err
	}
	return backup.NoteInherited(ctx, b.config, b.self.ID, b.Data)
}

// formatsAtOnce bounds the memory that a restore takes.
const formatsAtOnce = 4

// holds reports whether a replica's folder is labelled as that replica's.
func (b *bundle) holds(r clusterfile.Replica) bool {
	label, err := store.ReadLabel(r.Folder(b.Data))
	return err == nil && label.String() == b.storeOptions(r).Label.String()
}

// forgetIfBlank undoes a start that came before the format.
func (b *bundle) forgetIfBlank(r clusterfile.Replica) error {
	if !b.holds(r) {
		return nil
	}
	return store.Supervise(b.storeOptions(r), func(disk store.Options) error {
		return store.ForgetBlank(disk, func(memory []byte) bool { return rejoin.Recall(memory, len(disk.Label.Replicas)).Life != 0 })
	})
}

// format finishes the work of one that was cut short, and fails if there is none left.
func (b *bundle) format(filler func(clusterfile.Replica) (func(rows.Writer) error, error)) error {
	claim, err := b.claimFolder()
	if err != nil {
		return err
	}
	defer claim.Close()
	all := b.config.ReplicasOn(b.self.ID)
	for _, r := range all {
		if err := b.forgetIfBlank(r); err != nil {
			return err
		}
	}
	left := slices.DeleteFunc(slices.Clone(all), b.holds)
	if len(left) == 0 {
		left = all[:min(len(all), 1)] // whose store says why not
	} else if len(left) < len(all) {
		b.Log.Warn("some replicas have been made already, and are left as they are", "made", len(all)-len(left), "left", len(left))
	}
	var group errgroup.Group
	group.SetLimit(formatsAtOnce)
	for _, r := range left {
		group.Go(func() error {
			fill, err := filler(r)
			if err != nil {
				return err
			}
			return store.Supervise(b.storeOptions(r), func(disk store.Options) error { return store.Format(disk, fill) })
		})
	}
	if err := group.Wait(); err != nil || len(all) == 0 || len(left) < len(all) {
		return err
	}
	for _, path := range append(b.layoutFiles(), filepath.Join(b.Data, store.WitnessDir), b.seatsFile()) { // they are of an earlier life
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
