package salvage_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

func TestADamagedSegmentIsSealedAgainFromAnEarlierBackupOrRefused(t *testing.T) {
	t.Parallel()
	options := sealing(shipping(t))
	options.Backups.Every = time.Second
	s, dir := start(t, options), options.Backups.Address
	s.awaitShipped()
	paid := s.payUntil("segments_sealed", 2)
	place, err := backup.OpenPlace(dir)
	check(t, err)
	var segment backup.Object
	localtest.Eventually(t, func(ctx context.Context) error {
		plan, err := place.Plan(ctx, s.Config.ID, time.Time{})
		if err != nil || len(plan.Shards[0].History) < 2 {
			return errors.Join(err, errors.New("no backup has the segment"))
		}
		segment = plan.Shards[0].History[1]
		return nil
	})
	s.awaitShipped()
	s.Kill(s.Servers()...)
	file := filepath.Join(dir, segment.Name)
	check(t, errors.Join(os.Remove(file), os.WriteFile(file, make([]byte, segment.Bytes), 0o600)))

	expired := t.TempDir()
	check(t, os.CopyFS(expired, os.DirFS(dir)))
	bases, err := place.Bases(t.Context(), s.Config.ID)
	check(t, err)
	for _, b := range bases {
		if b.Shard == 0 && !slices.Contains(b.History, segment) {
			check(t, os.Remove(filepath.Join(expired, b.Object.Name)))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err = localcluster.Start(ctx, localcluster.Options{Shards: 2, Restore: provision.Restore{Backup: expired, Replaces: s.Dir}})
	refuses(t, err, segment.Name)
	if _, err := os.Stat(filepath.Join(s.Dir, "REPLACED")); err == nil {
		t.Fatal("the cluster was marked as replaced by one that cannot be restored")
	}

	s.replace(provision.Restore{Backup: dir}).expect(true, paid...)
}
