package released

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Each release wrote two clusters. One was stopped, after a backup, and the other was killed. Each has open authorisations,
// a lease with waiters, sealed history of which some is only in the archive, a settled period and a revocation.
// The first release's also have an accepted loss. The later ones have orders, a refund and a raised hold, and the killed one a place of backups.
var endings = []string{"stopped", "killed"}

// Holds and waiters run out once servers start, so this reads them from the folders.
func TestFoldersKeepTheirHoldsAndWaiters(t *testing.T) {
	eachRelease(t, func(t *testing.T, release version.Number) {
		for _, ending := range endings {
			f := unpack(t, release, ending)
			var held domain.Sum
			var queues []string
			for _, server := range f.config.Servers {
				s := f.replay(t, server)
				for id := range domain.AccountID(accounts) {
					if account := s.Ledger.Account(id + 1); account != nil {
						held = held.Plus(account.Held)
					}
				}
				if state := s.Leases.Inspect(domain.Resource{Owner: 1, Name: door.Name}); len(state.Holders) > 0 {
					queues = append(queues, fmt.Sprintf("%v %d %v", state.Holders[0].Holder, state.Holders[0].Token, state.Waiters))
				}
				if s.Diverged != 0 {
					t.Errorf("%s: server %d diverges from its former self after %d entries", ending, server.ID, s.Diverged)
				}
			}
			if want := fmt.Sprint(3 * 100 * len(f.Authorisations)); held.String() != want {
				t.Errorf("%s: the replicas hold %v in all, want %v", ending, held, want)
			}
			if want := slices.Repeat([]string{fmt.Sprintf("1.1 %d [1.2 1.3]", f.Token)}, 3); !slices.Equal(queues, want) {
				t.Errorf("%s: the door's queues are %q, want %q", ending, queues, want)
			}
		}
	})
}

// This follows the changelog's steps.
func TestFoldersAreUpgraded(t *testing.T) {
	eachRelease(t, func(t *testing.T, release version.Number) {
		for _, ending := range endings {
			t.Run(ending, func(t *testing.T) {
				f := unpack(t, release, ending)
				c := f.start(t)
				f.checkBooks(t, c)
				run(t, c, "upgrade", "finish")
				f.checkBooks(t, c)

				// A replica that has lost its disk copies rows of both versions.
				check(t, c.WipeDisk(4))
				check(t, c.Restart(4))
				check(t, c.WaitReady(t.Context()))
				check(t, c.Restart(c.Servers()...))
				check(t, c.WaitReady(t.Context()))
				f.checkBooks(t, c)
				f.goOn(t, c)
			})
		}
	})
}

func TestFoldersServeBeforeTheUpgradeIsFinished(t *testing.T) {
	eachRelease(t, func(t *testing.T, release version.Number) {
		f := unpack(t, release, "killed")
		f.goOn(t, f.start(t))
	})
}

func TestBackupIsRestored(t *testing.T) {
	eachRelease(t, func(t *testing.T, release version.Number) {
		f := unpack(t, release, "stopped")
		c := localtest.Start(t, localcluster.Options{Shards: shards, Restore: provision.Restore{Backup: filepath.Join(f.dir, "backup"), Generation: 1, NewAuthority: true}})
		f.checkBooks(t, c)
		run(t, c, "upgrade", "finish")
		f.goOn(t, c)
	})
}

func TestFoldersAreSalvaged(t *testing.T) {
	eachRelease(t, func(t *testing.T, release version.Number) {
		f := unpack(t, release, "killed")
		o := salvage.Options{To: t.TempDir(), Scratch: t.TempDir(), Disks: []string{f.data(1), f.data(2), f.data(5), f.data(6)},
			Last: salvage.Last{Archive: f.config.Archive, Bundle: f.data(1)}}
		report, err := salvage.Run(t.Context(), o)
		check(t, err)
		if report.LaterPayments+report.LaterActs > 0 {
			t.Error(report)
		}
		c := localtest.Start(t, localcluster.Options{Shards: shards, Restore: provision.Restore{Backup: o.To, Generation: 1, NewAuthority: true}})
		f.checkBooks(t, c)
		f.goOn(t, c)
	})
}

func TestPlaceOfBackupsIsRestored(t *testing.T) {
	for release := version.Second; release <= version.Released; release++ {
		t.Run(release.String(), func(t *testing.T) { restorePlace(t, unpack(t, release, "killed")) })
	}
}

func restorePlace(t *testing.T, f *fixture) {
	o := salvage.Options{From: filepath.Join(f.dir, "place"), To: t.TempDir(), Scratch: t.TempDir(), Last: salvage.Last{Archive: f.config.Archive, Bundle: f.data(1)}}
	_, err := salvage.Run(t.Context(), o)
	check(t, err)
	c := localtest.Start(t, localcluster.Options{Shards: shards, Restore: provision.Restore{Backup: o.To, Generation: 1, NewAuthority: true}})
	f.checkBooks(t, c)
	run(t, c, "upgrade", "finish")
	f.goOn(t, c)
}

func eachRelease(t *testing.T, test func(*testing.T, version.Number)) {
	for release := version.First; release <= version.Released; release++ {
		t.Run(release.String(), func(t *testing.T) { test(t, release) })
	}
}

// A fixture is one of the clusters, unpacked.
type fixture struct {
	story
	dir    string
	config *clusterfile.Config
}

func unpack(t *testing.T, release version.Number, ending string) *fixture {
	file, err := os.Open(fmt.Sprintf("testdata/version-%v.tar.zst", release))
	check(t, err)
	defer file.Close()
	plain, err := zstd.NewReader(file)
	check(t, err)
	defer plain.Close()
	dir := t.TempDir()
	for files := tar.NewReader(plain); ; {
		header, err := files.Next()
		if err == io.EOF {
			break
		}
		check(t, err)
		path := filepath.Join(dir, header.Name)
		if header.Typeflag == tar.TypeDir {
			check(t, os.MkdirAll(path, 0o700))
			continue
		}
		data, err := io.ReadAll(files)
		check(t, err)
		check(t, os.WriteFile(path, data, 0o600))
	}
	f := &fixture{dir: filepath.Join(dir, ending)}
	f.config, err = clusterfile.LoadAsWritten(filepath.Join(f.dir, "cluster.yaml"))
	check(t, err)
	text, err := os.ReadFile(filepath.Join(f.dir, "story.json"))
	check(t, err)
	check(t, json.Unmarshal(text, &f.story))
	return f
}

func (f *fixture) data(id domain.MachineID) string {
	return filepath.Join(f.dir, "data", fmt.Sprint(id))
}

// replay loads a server's rows, and applies the rest of its log.
func (f *fixture) replay(t *testing.T, server clusterfile.Server) (s *shard.Shard) {
	topology := f.config.Topology()
	options := store.Options{FS: vfs.Default, Dir: f.data(server.ID), Label: store.LabelOf(f.config.ID, topology, domain.ReplicaID(server.ID)), Log: slog.New(slog.DiscardHandler)}
	folder, err := store.Open(options, func(folder *store.Store) { s = shard.Load(options.Label.Shard, topology, folder.State) })
	check(t, err)
	t.Cleanup(func() { folder.Close() })
	for index := folder.State.Applied().Index + 1; index <= folder.Log.End().Index; index++ {
		entries, err := folder.Log.Entries(index, index+1, math.MaxUint64)
		check(t, err)
		if data := entries[0].Data; len(data) > 0 {
			var entry shard.Entry
			check(t, codec.Decode(data, &entry))
			s.Apply(&entry)
		}
	}
	return s
}

// start runs this release on the folders and the archive, with new certificates and ports.
func (f *fixture) start(t *testing.T) *localcluster.Cluster {
	f.config.Limits.Shard.Window = domain.DefaultLimits().Shard.Window // it was short so that history would be sealed
	return localtest.Start(t, localcluster.Options{Config: f.config, Fill: func(c *localcluster.Cluster) error {
		for _, id := range c.Servers() {
			check(t, os.CopyFS(c.DataDir(id), os.DirFS(f.data(id))))
		}
		return os.CopyFS(filepath.Join(c.Dir, clusterfile.LocalArchive), os.DirFS(filepath.Join(f.dir, "archive")))
	}})
}

// checkBooks compares what a cluster answers with what its release did.
func (f *fixture) checkBooks(t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	books := f.readBooks(t.Context(), t, localtest.Operator(t, c), localtest.Dial(t, c, "1.1", client.Config{}))
	for i := range min(len(books), len(f.Books)) {
		if books[i] != f.Books[i] {
			t.Fatalf("the books differ\nwas: %s\nis:  %s", f.Books[i], books[i])
		}
	}
	if len(books) != len(f.Books) {
		t.Fatalf("the books had %d lines, and have %d", len(f.Books), len(books))
	}
}

// goOn captures the authorisations, pays from every account, and audits.
func (f *fixture) goOn(t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	member := localtest.Dial(t, c, "1.1", client.Config{})
	for _, id := range f.Authorisations {
		p, err := member.Capture(t.Context(), id)
		const thirtyDays = 30 * 24 * 60 * 60 * 1000
		if ranOut := (p.Reason == client.TimedOut || errors.Is(err, client.Lost)) && member.Time() > id.Time+thirtyDays; !p.Committed() && !ranOut {
			t.Errorf("capture: %+v, with error %v", p, err)
		}
	}
	for from := uint64(1); from <= accounts/2; from++ {
		terms := transfer(from, accounts/2+from, 1)
		if p, err := member.Pay(t.Context(), member.NewID(terms), terms); err != nil || !p.Committed() {
			t.Errorf("pay from account %d: %+v, %v", from, p, err)
		}
	}
	run(t, c, "audit", "--full")
	if c.Sum(t.Context(), "tollgate_diverged") != 0 {
		t.Error("a replica has diverged")
	}
}

// run runs an operator's command, once every server is connected to all the others.
func run(t *testing.T, c *localcluster.Cluster, args ...string) {
	t.Helper()
	shorttest.Skip(t)
	command := func(args ...string) error {
		if out, err := exec.Command(c.Binary, append(args, "--cluster", c.Dir)...).CombinedOutput(); err != nil {
			return fmt.Errorf("tollgate %v: %w\n%s", args, err, out)
		}
		return nil
	}
	localtest.Eventually(t, func(context.Context) error { return command("status") })
	check(t, command(args...))
}
