package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Options say which server to be.
type Options struct {
	// Bundle is a folder with the cluster file and this server's credentials.
	Bundle string
	// Data and SyncMarker override the cluster file's folders.
	Data, SyncMarker string
	// Release is version.This, unless a drill says otherwise.
	Release version.Release
	Log     *slog.Logger
	// Reload makes a running server read its cluster file at once.
	Reload <-chan os.Signal
}

// A bundle is a server's settings.
type bundle struct {
	Options
	keeper   *identity.Keeper
	self     clusterfile.Server
	topology *domain.Topology
	revoked  []domain.TerminalID // as the cluster's folder knew when the bundle was copied

	config *clusterfile.Config // as the server started with it
	read   atomic.Pointer[reading]
}

func openBundle(o Options) (*bundle, error) {
	keeper, err := identity.Keep(o.Bundle)
	if err != nil {
		return nil, err
	}
	config, revoked, err := readBundle(o.Bundle)
	if err != nil {
		return nil, err
	}
	if id := keeper.Server(); keeper.Cluster() != config.ID || int(id) > len(config.Servers) {
		return nil, fmt.Errorf("the certificate in %s is for server %d of cluster %s, which is not in its cluster file: use one bundle as tollgate init made it",
			o.Bundle, id, keeper.Cluster())
	}
	b := &bundle{Options: o, keeper: keeper, config: config, self: config.Server(keeper.Server()), topology: config.Topology(), revoked: revoked}
	b.read.Store(&reading{config: config})
	b.Release = cmp.Or(o.Release, version.This)
	b.Data = cmp.Or(o.Data, b.self.Data)
	b.SyncMarker = cmp.Or(o.SyncMarker, b.self.SyncMarker, "/dev/shm")
	b.Log = o.Log.With("server", b.self.ID, "shard", b.self.Shard)
	return b, nil
}

// readBundle reads all of a bundle but its credentials.
func readBundle(folder string) (_ *clusterfile.Config, revoked []domain.TerminalID, _ error) {
	config, err := clusterfile.Load(filepath.Join(folder, clusterfile.FileName))
	if err != nil {
		return nil, nil, err
	}
	list, err := backup.ReadRevoked(filepath.Join(folder, backup.RevokedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	return config, list.Terminals, nil
}

func (b *bundle) storeOptions() store.Options {
	return store.Options{FS: vfs.Default, Dir: b.Data, Label: store.LabelOf(b.keeper.Cluster(), b.topology, domain.ReplicaID(b.self.ID)), Log: b.Log}
}

// openArchive returns nil if there is none.
func (b *bundle) openArchive(life func() domain.Generation) (history.Archive, error) {
	config := b.current()
	if len(config.Archive.Places) == 0 {
		return nil, nil
	}
	a := &archive.Segments{Cluster: config.ID, Shard: b.self.Shard, Life: life, ByName: map[string]*archive.Place{}, Replicated: map[string]bool{}}
	for _, p := range config.Archive.Places {
		place, err := archive.Open(p.Address)
		if err != nil {
			return nil, err
		}
		a.ByName[p.Name] = place
		a.Replicated[p.Name] = p.Replicated
	}
	return a, nil
}

// listen takes an address's port, on all interfaces unless its host is loopback.
func listen(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	return net.Listen("tcp", net.JoinHostPort(host, port))
}

// Format creates a server's replica of a new, empty shard. Nothing but Format
// and Restore ever creates a shard.
func Format(o Options) error {
	b, err := openBundle(o)
	if err != nil {
		return err
	}
	if restore := b.config.Restore; restore != nil {
		return fmt.Errorf("cluster %s is to start from backup %s: use tollgate restore", b.config.ID, restore.Backup)
	}
	return b.format(nil)
}

// Restore creates a server's replica of a new shard from a backup's folder, or from a place. An encrypted one needs a file of keys.
func Restore(ctx context.Context, o Options, from, keyFile string) error {
	b, err := openBundle(o)
	if err != nil {
		return err
	}
	if label, err := store.ReadLabel(b.Data); err == nil && label.Cluster != b.config.ID {
		return fmt.Errorf("%s is a data folder of cluster %s: move it aside, keep it, and run this again", b.Data, label.Cluster)
	}
	keys, err := backup.ReadKeys(keyFile)
	if err != nil {
		return err
	}
	fill, err := replay.Filler(ctx, from, b.config, b.self.Shard, keys, filepath.Join(b.Data, "replaying"))
	if err != nil {
		return err
	}
	files := &history.Files{FS: vfs.Default, Dir: filepath.Join(b.Data, history.Folder)}
	return b.format(func(w rows.Writer) error { return fill(w, files) })
}

func (b *bundle) format(fill func(rows.Writer) error) error {
	return store.Supervise(b.storeOptions(), func(disk store.Options) error { return store.Format(disk, fill) })
}
