package salvage_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// Shard 2, on servers 4 to 6, copies shard 0, and cannot be born without server 6. Shard 0 loses its disks and its last logs.
func TestWhatOnlyAnUnbornChildHasIsKeptOrListed(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	check(t, provision.Change(t.Context(), s.Dir, func(f *provision.Folder) error { return f.Grow(3) }))
	localtest.Eventually(t, func(ctx context.Context) error {
		for _, r := range s.States(ctx, 6)[0].GetReplicas() {
			if r.Shard == 2 && r.AppliedIndex > 1 {
				return nil
			}
		}
		return errors.New("the child has had no leader")
	})
	s.Kill(6)
	asking, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ; asking.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_ = s.operator.Split(asking, 2) // which says what it waits for
		}
	}()
	awaitCopied := func() {
		now := time.Now()
		localtest.Eventually(t, func(context.Context) error {
			if len(s.logsAfter(2, now)) == 0 {
				return errors.New("the child has shipped nothing since")
			}
			return nil
		})
	}
	localtest.Eventually(t, func(ctx context.Context) error {
		bases, err := s.place().Bases(ctx, s.Config.ID)
		for _, b := range bases {
			if b.Shard == 2 {
				return nil
			}
		}
		return errors.Join(err, errors.New("the child has no backup"))
	})
	awaitCopied()
	mark := s.mark()
	s.awaitShipped()
	paid := s.pay(0, 0)
	awaitCopied()
	s.Kill(s.Servers()...)
	for _, path := range s.logsAfter(0, mark) {
		check(t, os.Remove(path))
	}

	_, dir := s.mustSalvage(s.Config.Backups.Address)
	expectOnce(t, later(t, dir, "payment"), []client.PaymentID{paid})
	_, dir = s.mustSalvage(s.Config.Backups.Address, 4, 5, 6)
	s.replace(provision.Restore{Backup: dir}).expect(true, paid)
}
