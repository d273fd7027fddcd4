package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

type mirror struct {
	salvage.Mirror
	t    *testing.T
	told atomic.Pointer[salvage.Lag]
	stop func()
}

func (s *scene) mirror(keys ...age.Identity) *mirror {
	s.awaitShipped()
	m := &mirror{t: s.t, Mirror: salvage.Mirror{From: s.Config.Backups.Address, To: s.t.TempDir(), Keys: keys, Scratch: filepath.Join(s.t.TempDir(), "scratch"), Every: 300 * time.Millisecond}}
	m.Tell = func(lag salvage.Lag) error { m.told.Store(&lag); return nil }
	m.start()
	return m
}

func (m *mirror) start() {
	m.told.Store(new(salvage.Lag))
	ctx, cancel := context.WithCancel(m.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := m.Run(ctx); err != nil {
			m.t.Error(err)
		}
	})
	m.stop = func() { cancel(); running.Wait() }
	m.t.Cleanup(m.stop)
}

func (m *mirror) await(wanted func(*salvage.Lag) bool) {
	m.t.Helper()
	localtest.Eventually(m.t, func(context.Context) error {
		if lag := m.told.Load(); !wanted(lag) {
			return fmt.Errorf("the mirror says %+v", lag)
		}
		return nil
	})
}

func (m *mirror) awaitApplied() {
	m.t.Helper()
	now := time.Now().Add(50 * time.Millisecond)
	m.await(func(lag *salvage.Lag) bool { return lag.Applied.After(now) })
}

func TestAMirrorFollowsASplitAndTakesOverAlone(t *testing.T) {
	t.Parallel()
	key, keyFile := newKey(t)
	options := sealing(shipping(t))
	options.Backups.Recipients = []string{key.Recipient().String()}
	s := start(t, options)
	m := s.mirror(key)
	m.awaitApplied()
	early, _ := filepath.Glob(filepath.Join(m.To, "[br]*s", "*", "shard-?", "*")) // bases and rows
	earlyLogs, _ := filepath.Glob(filepath.Join(m.To, "logs", "*", "*", "*", "*"))

	paid := slices.Concat(s.payUntil("segments_sealed", 2), s.growWhilePaying(3), s.payAround())
	m.awaitApplied()
	m.await(func(*salvage.Lag) bool {
		return len(early) > 0 && !slices.ContainsFunc(slices.Concat(early, earlyLogs), func(path string) bool {
			_, err := os.Stat(path)
			return err == nil
		})
	})
	s.Kill(s.Servers()...)
	check(t, os.RemoveAll(m.From))
	m.await(func(lag *salvage.Lag) bool { return lag.Problem != "" })
	m.stop()
	_, _, err := s.salvage(salvage.Options{From: m.To})
	refuses(t, err, "--key")

	next := s.replace(provision.Restore{Backup: m.To, Key: keyFile})
	next.expect(true, paid...)
	if len(next.Config.Restore.Replay.Stops) != 3 || next.Config.Backups.Address != m.To {
		t.Errorf("the new cluster starts from %+v, and backs up to %s", next.Config.Restore.Replay, next.Config.Backups.Address)
	}
}

func TestAMirrorGoesOnAfterExpiredLogsAndAfterARestore(t *testing.T) {
	t.Parallel()
	options := shipping(t)
	options.Backups.Every = time.Second
	s := start(t, options)
	m := s.mirror()
	m.awaitApplied()
	m.stop()
	missed := s.pay(0, 1)
	s.awaitShipped()
	logs, _ := filepath.Glob(filepath.Join(m.From, "logs", "*", "*", "*", "*"))
	for _, path := range logs {
		check(t, os.RemoveAll(path))
	}
	s.awaitShipped()
	m.start()
	m.awaitApplied()

	s = s.replace(provision.Restore{Backup: m.From})
	later := s.pay(1, 0)
	m.awaitApplied()
	m.stop()
	s.replace(provision.Restore{Backup: m.To}).expect(true, missed, later)

	m.From, m.To = m.To, m.From
	m.Cluster = s.Config.ID
	refuses(t, m.Run(t.Context()), "that no mirror put there")
	stopped, stop := context.WithCancel(t.Context())
	stop()
	check(t, m.Run(stopped))
}

func TestAMirrorFollowsAChangeOfKeys(t *testing.T) {
	t.Parallel()
	first, _ := newKey(t)
	second, _ := newKey(t)
	s := start(t, sealing(shipping(t)))
	m := s.mirror(first, second)
	s.payUntil("segments_sealed", 1)
	plain, err := os.ReadFile(filepath.Join(s.Dir, clusterfile.FileName))
	check(t, err)
	for _, key := range []*age.X25519Identity{first, second} {
		s.Kill(s.Servers()...)
		file := strings.Replace(string(plain), "\nbackups:", fmt.Sprintf("\nbackups:\n  recipients: [%s]", key.Recipient()), 1)
		for _, id := range s.Servers() {
			check(t, os.WriteFile(filepath.Join(s.Bundle(id), clusterfile.FileName), []byte(file), 0o600))
		}
		check(t, s.Restart(s.Servers()...))
		localtest.Eventually(t, func(context.Context) error {
			m.awaitApplied()
			m.stop()
			defer m.start()
			o := salvage.Options{From: m.To, Scratch: t.TempDir(), Cut: salvage.Nowhere}
			if _, err := salvage.Run(t.Context(), o); err == nil {
				return errors.New("the mirror can be read with no key")
			}
			o.Keys, o.Cut, o.To = []age.Identity{key}, salvage.InFolder, t.TempDir()
			_, err := salvage.Run(t.Context(), o)
			return err
		})
	}
}

func TestAMirrorRefillsItsPlaceAndEndsAtATakeover(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	m := s.mirror()
	m.awaitApplied()
	refuses(t, m.Run(t.Context()), "another mirror")
	m.stop()

	// Only between two rounds can it lose its bases and not fail.
	tell, lost := m.Tell, false
	m.Tell = func(lag salvage.Lag) error {
		if lost {
			return tell(lag)
		}
		lost = true
		return os.RemoveAll(filepath.Join(m.To, "bases"))
	}
	m.start()
	paid := s.pay(0, 1)
	m.awaitApplied()
	m.stop()

	s.awaitShipped()
	s.replace(provision.Restore{Backup: m.To}).expect(true, paid)
	refuses(t, m.Run(t.Context()), "has been replaced")
}

func TestTheServersOfARestoreNeedNoLogs(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	place := s.Config.Backups.Address
	s.awaitShipped()
	paid := s.pay(0, 1)
	s.awaitShipped()
	next := s.replace(provision.Restore{Backup: place})
	next.expect(true, paid)

	next.Kill(next.Servers()...)
	check(t, os.RemoveAll(filepath.Join(place, "logs")))
	for _, id := range next.Servers() {
		check(t, next.WipeDisk(id))
		check(t, server.Restore(t.Context(), server.Options{Bundle: next.Bundle(id), Log: slog.New(slog.DiscardHandler)}, place, ""))
	}
}

func TestTheServersApplyTheLogsIfTheCutCannotBeStored(t *testing.T) {
	t.Parallel()
	s := start(t, sealing(shipping(t)))
	place := s.Config.Backups.Address
	s.awaitShipped()
	paid := s.payUntil("segments_sealed", 2)
	s.awaitShipped()
	s.Kill(s.Servers()...)
	check(t, os.Symlink(filepath.Join(t.TempDir(), "absent"), filepath.Join(place, "history"))) // which even root cannot write through

	next := s.replace(provision.Restore{Backup: place})
	next.expect(true, paid...)
	if said := next.DescribeRestore(); !strings.Contains(said, "apply its logs again") {
		t.Error(said)
	}
}

// dieWithAMirror stops the cluster, and a mirror that has caught up with it.
func (s *scene) dieWithAMirror() *mirror {
	m := s.mirror()
	m.awaitApplied()
	m.stop()
	s.Kill(s.Servers()...)
	return m
}
