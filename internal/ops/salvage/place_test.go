package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/ops/export"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func newKey(t *testing.T) (_ *age.X25519Identity, file string) {
	key, err := age.GenerateX25519Identity()
	check(t, err)
	file = filepath.Join(t.TempDir(), "key")
	check(t, os.WriteFile(file, []byte(key.String()), 0o600))
	return key, file
}

// twiceFromThePlaceAlone also has the place encrypted.
func twiceFromThePlaceAlone(t *testing.T, address string) {
	key, keyFile := newKey(t)
	s := start(t, sealing(localcluster.Options{Backups: clusterfile.Backups{Address: address, Recipients: []string{key.Recipient().String()}}}))
	var paid []client.PaymentID
	for member := uint32(2); member <= 3; member++ {
		paid = append(paid, s.pay(0, 1), s.pay(1, 1))
		check(t, s.operator.Suspend(t.Context(), member))
		if member == 2 {
			s.payUntil("segments_sealed", 2)
		}
		s.awaitShipped()
		s.Kill(s.Servers()...)
		for _, id := range s.Servers() {
			check(t, os.RemoveAll(s.DataDir(id)))
		}
		_, _, err := s.salvage(salvage.Options{From: address})
		refuses(t, err, "--key")

		s = s.replace(provision.Restore{Backup: address, Key: keyFile})
		s.expect(true, paid...)
		if c, err := s.operator.Confinement(t.Context(), client.Terminal{Member: member}); !c.Suspended {
			t.Errorf("a suspension came back as %+v, with error %v", c, err)
		}
	}
}

func TestAClusterIsRestoredTwiceFromItsPlaceAlone(t *testing.T) {
	t.Parallel()
	twiceFromThePlaceAlone(t, t.TempDir())
}

// payUntil pays within shard 0 until a metric of one of its servers has a value.
func (s *scene) payUntil(metric string, value int64) (paid []client.PaymentID) {
	localtest.Eventually(s.t, func(ctx context.Context) error {
		paid = append(paid, s.pay(0, 0))
		if got := s.States(ctx, 1)[0].GetMetrics()[metric]; got < value {
			return fmt.Errorf("%s is %d", metric, got)
		}
		return nil
	})
	return paid
}

func TestARestoreToATimeKeepsOnlyRevocationsFromAfterIt(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	place, stolen := s.Config.Backups.Address, localtest.Enrol(t, s.Cluster, "1.2")
	before := s.pay(0, 1)
	s.awaitShipped()
	until := time.Now()
	s.awaitShipped()
	after := s.pay(1, 0)
	check(t, s.operator.Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	s.awaitShipped()
	_, _, err := s.salvage(salvage.Options{From: place, Until: until.Add(-time.Hour)})
	refuses(t, err, "name a later time")
	for _, id := range s.Servers() {
		check(t, os.RemoveAll(s.DataDir(id)))
	}

	next := s.replace(provision.Restore{Backup: place, Until: until})
	next.expect(true, before)
	next.expect(false, after)
	if exported := later(t, next.Dir, "payment"); len(exported) != 1 || exported[0].ID != after.String() {
		t.Errorf("it exports %+v", exported)
	}
	if err := next.connect(localtest.Enrol(t, next.Cluster, "1.2")); !errors.Is(err, client.Revoked) || next.connect(stolen) == nil {
		t.Errorf("a terminal that was revoked after that time is answered %v", err)
	}
}

func TestASecondRestoreDoesNotBringBackWhatTheFirstUndid(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	place := s.Config.Backups.Address
	s.awaitShipped()
	until := time.Now()
	s.awaitShipped()
	mistake := s.pay(0, 1)
	s.awaitShipped()
	loseWithNoBackup := func(lost *scene) {
		lost.Kill(lost.Servers()...)
		check(t, os.RemoveAll(filepath.Join(place, "bases", lost.Config.ID)))
	}

	next := s.replace(provision.Restore{Backup: place, Until: until})
	loseWithNoBackup(next)
	_, err := localcluster.Start(t.Context(), localcluster.Options{Shards: 2, Restore: provision.Restore{Backup: place, Replaces: next.Dir}})
	refuses(t, err, "--cluster-id "+s.Config.ID)

	// A cluster that did begin at the newest point goes back to it unasked.
	next = next.replace(provision.Restore{Backup: place, Cluster: s.Config.ID})
	loseWithNoBackup(next)
	next.replace(provision.Restore{Backup: place}).expect(true, mistake)
}

func TestAClusterThatWasEmptiedAndRestoredAgainComesBackInItsLastLife(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	place := s.Config.Backups.Address
	s.awaitShipped()
	s = s.replace(provision.Restore{Backup: place})
	abandoned := s.pay(0, 1)

	// This gives the first life bases from well after its activation, as the schedule would.
	s.Kill(s.Servers()...)
	check(t, os.RemoveAll(filepath.Join(place, "bases", s.Config.ID)))
	check(t, s.Restart(s.Servers()...))
	s.awaitShipped()

	s.Kill(s.Servers()...)
	for _, id := range s.Servers() {
		check(t, s.WipeDisk(id))
		check(t, server.Restore(t.Context(), server.Options{Bundle: s.Bundle(id), Log: slog.New(slog.DiscardHandler)}, place, ""))
	}
	check(t, s.Restart(s.Servers()...))
	localtest.AllowSecondLife(t, s.Cluster)
	check(t, provision.Change(t.Context(), s.Dir, func(f *provision.Folder) error {
		check(t, f.AddRevoked(os.DevNull))
		_, err := f.Activate(t.Context(), domain.Terminal(0, 1))
		return err
	}))
	s.payer = localtest.Dial(t, s.Cluster, "1.1", client.Config{})
	paid := s.pay(0, 1)
	s.awaitShipped()

	next := s.replace(provision.Restore{Backup: place})
	next.expect(true, paid)
	next.expect(false, abandoned)
}

// Shard 1's logs stop early. Shard 0 has a later base, and none of its logs from before that.
func TestPaymentsBeyondAHoleInTheLogsAreExportedFromTheRows(t *testing.T) {
	t.Parallel()
	options := sealing(shipping(t))
	options.Backups.Every = 2 * time.Second
	s := start(t, options)
	live, place := s.Config.Backups.Address, t.TempDir()
	kept := s.pay(0, 1)
	s.awaitShipped()
	s.Kill(s.Servers()...)
	check(t, os.CopyFS(place, os.DirFS(live)))
	check(t, s.Restart(s.Servers()...))
	lost := append([]client.PaymentID{s.pay(0, 1)}, s.payUntil("segments_sealed", 3)...)
	paidBy := time.Now().UnixNano()
	localtest.Eventually(t, func(ctx context.Context) error {
		opened, _ := backup.OpenPlace(live)
		bases, err := opened.Bases(ctx, "")
		if !slices.ContainsFunc(bases, func(b *backup.Base) bool { return b.Shard == 0 && int64(b.At.Wall) > paidBy }) {
			return errors.Join(err, errors.New("shard 0 has no later base"))
		}
		return nil
	})
	s.Kill(s.Servers()...)
	for _, folder := range []string{"history", "rows", filepath.Join("bases", s.Config.ID, "shard-0")} {
		check(t, os.RemoveAll(filepath.Join(place, folder)))
		check(t, os.CopyFS(filepath.Join(place, folder), os.DirFS(filepath.Join(live, folder))))
	}

	_, dir := s.mustSalvage(place)
	exported := slices.DeleteFunc(later(t, dir, "payment"), func(l line) bool { return l.State != "committed" })
	if !slices.EqualFunc(exported, lost, func(l line, id client.PaymentID) bool { return l.ID == id.String() && len(l.Terms.Legs) == 2 }) {
		t.Errorf("it exports %+v, and %v were lost", exported, lost)
	}
	s.replace(provision.Restore{Backup: dir}).expect(true, kept)
}

func TestArchivedHistoryStaysWhereItIs(t *testing.T) {
	t.Parallel()
	options, dir := sealing(shipping(t)), t.TempDir()
	options.Archive = &clusterfile.Archive{Places: []clusterfile.Place{{Name: "far", Address: dir, Replicated: true}}}
	s := start(t, options)
	old := s.payUntil("segments_archived", 3)[0]
	plain := s.backUp()
	s.awaitShipped()
	_, salvaged := s.mustSalvage("", s.Servers()...)
	hasFirst := func(folder string) bool {
		files, _ := filepath.Glob(filepath.Join(folder, "00000001-*"))
		return len(files) > 0
	}
	if hasFirst(filepath.Join(salvaged, "history-0")) {
		t.Error("the salvage copied a segment that is archived")
	}

	for _, from := range []provision.Restore{{Backup: options.Backups.Address}, {Backup: salvaged}, {Backup: plain, History: provision.Keep}} {
		s = s.replace(from)
		s.expect(true, old)
		if s.Config.LeftInArchive(0) < 3 || hasFirst(filepath.Join(s.DataDir(1), history.Folder)) || hasFirst(filepath.Join(dir, s.Config.ID, "shard-0")) {
			t.Errorf("history was copied, with %v segments left in the archive", s.Config.Restore.Archived)
		}
		localtest.Eventually(t, func(ctx context.Context) error {
			place, _ := archive.Open(dir)
			objects, err := place.List(ctx)
			check(t, err)
			if parts, err := export.InArchive(objects, s.Config.ID); len(parts) < 3 {
				return fmt.Errorf("an export of the new cluster has %d segments, with error %v", len(parts), err)
			}
			return nil
		})
		s.awaitShipped()
	}

	// The archive is lost too, so history must come from the place of the backups.
	s.Kill(s.Servers()...)
	check(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	_, err := localcluster.Start(t.Context(), localcluster.Options{Shards: 2, Restore: provision.Restore{Backup: salvaged, Replaces: s.Dir}})
	refuses(t, err, "to the archive, where only 0 are found")
	s.replace(provision.Restore{Backup: options.Backups.Address}).expect(true, old)
}

func TestADamagedBaseIsPassedOverAndADamagedLogIsNot(t *testing.T) {
	t.Parallel()
	options := shipping(t)
	options.Backups.Every = time.Second
	s, place := start(t, options), options.Backups.Address
	var rows []string
	localtest.Eventually(t, func(context.Context) error {
		rows, _ = filepath.Glob(filepath.Join(place, "rows", "*", "shard-0", "*"))
		if len(rows) < 3 {
			return errors.New("shard 0 has too few bases")
		}
		return nil
	})
	paid := s.pay(0, 1)
	s.awaitShipped()
	s.Kill(s.Servers()...)
	damage := func(path string) {
		check(t, errors.Join(os.Remove(path), os.WriteFile(path, []byte("rot"), 0o600)))
	}
	rows, _ = filepath.Glob(filepath.Join(place, "rows", "*", "shard-0", "*"))
	for _, path := range rows[1:] {
		damage(path)
	}
	next := s.replace(provision.Restore{Backup: place})
	next.expect(true, paid)

	logs, _ := filepath.Glob(filepath.Join(place, "logs", s.Config.ID, "shard-0", "*", "*"))
	for _, path := range logs {
		damage(path)
	}
	_, _, err := next.salvage(salvage.Options{From: place, Cluster: s.Config.ID})
	refuses(t, err, "if that object is damaged")
}
