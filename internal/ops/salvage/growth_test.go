package salvage_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/export"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/rearrange"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
)

func (s *scene) grow(shards int) {
	folder, err := provision.Open(s.Dir)
	check(s.t, err)
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	defer cancel()
	spread := rearrange.Spread{Servers: rearrange.Servers{Config: folder.Config, Operator: s.Operator.ClientTLS()}, Dir: s.Dir, Out: s.t.Output(),
		Copy: func(context.Context) error { return nil }}
	check(s.t, spread.Grow(ctx, shards))
}

// payAround commits a payment from every account.
func (s *scene) payAround() (paid []client.PaymentID) {
	all := slices.Concat(s.accounts[:]...)
	for i, from := range all {
		one := *s
		one.accounts[0] = []uint64{from, all[(i+7)%len(all)]}
		paid = append(paid, one.pay(0, 0))
	}
	return paid
}

// growWhilePaying has messages on their way at each split.
func (s *scene) growWhilePaying(shards int) (paid []client.PaymentID) {
	ctx, stop := context.WithCancel(s.t.Context())
	done := make(chan []client.PaymentID, 1)
	go func() {
		var paid []client.PaymentID
		for n := uint64(0); ctx.Err() == nil; n++ {
			terms := client.Transfer(1+n%20, 1+(n+7)%20, 1, "EUR")
			if p, _ := s.payer.Pay(s.t.Context(), s.payer.NewID(terms), terms); p.Committed() {
				paid = append(paid, p.ID)
			}
		}
		done <- paid
	}()
	defer stop()
	s.grow(shards)
	stop()
	return <-done
}

func TestAGrownClusterIsRestoredFromItsDisksAndThenFromItsPlace(t *testing.T) {
	t.Parallel()
	s := start(t, sealing(shipping(t)))
	paid := slices.Concat(s.payAround(), s.growWhilePaying(3), s.payAround())
	s.expectExported(paid)
	report, dir := s.mustSalvage("", s.Servers()...)
	if report.LaterPayments != 0 || len(report.Shards) != 3 {
		t.Error("the disks should keep all three shards whole")
	}
	s = s.replace(provision.Restore{Backup: dir})
	check(t, s.operator.CloseGap(t.Context()))
	localtest.Admit(t, s.Cluster)
	paid = slices.Concat(paid, s.growWhilePaying(5), s.payAround())
	s.awaitShipped()
	s = s.replace(provision.Restore{Backup: s.Config.Backups.Address})
	s.expect(true, paid...)
	check(t, s.operator.CloseGap(t.Context()))
	s.expectExported(paid)
}

// fillBlocks gives each account 50 more postings, since a shard seals only whole blocks of them.
func (s *scene) fillBlocks() {
	var more []client.Proposal
	for n := range uint64(500) {
		more = append(more, client.Proposal{Terms: client.Transfer(1+n%20, 1+(n+7)%20, 1, "EUR")})
	}
	s.payer.NewIDs(more)
	s.payer.PayAll(s.t.Context(), more)
}

// expectExported waits until an export of the archive has some payments. It must have each once, with its two postings.
func (s *scene) expectExported(paid []client.PaymentID) {
	place, err := archive.Open(s.Config.Archive.Places[0].From(s.Bundle(1)))
	check(s.t, err)
	dir := s.t.TempDir()
	localtest.Eventually(s.t, func(ctx context.Context) error {
		s.fillBlocks()
		objects, err := place.List(ctx)
		check(s.t, err)
		parts, err := export.InArchive(objects, s.Config.ID)
		if err == nil {
			err = export.All(s.t.Context(), parts, place, dir, func(export.Part) {})
		}
		if err != nil {
			return err
		}
		payments, postings := map[string]int{}, map[string]int{}
		files, _ := filepath.Glob(filepath.Join(dir, "*", "*.parquet"))
		for _, file := range files {
			rows, err := parquet.ReadFile[struct {
				ID      string `parquet:"id,optional"`
				Payment string `parquet:"payment,optional"`
			}](file)
			check(s.t, err)
			for _, row := range rows {
				payments[row.ID]++
				postings[row.Payment]++
			}
		}
		for _, id := range paid {
			if n, m := payments[id.String()], postings[id.String()]; n > 1 || m > 2 {
				s.t.Fatalf("the export has %v %d times, with %d postings", id, n, m)
			} else if n+m < 3 {
				return fmt.Errorf("the export lacks part of %v", id)
			}
		}
		return nil
	})
}

func TestEveryMomentOfASplitCanBeRestored(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	early := s.payAround()
	s.awaitShipped()
	s.growWhilePaying(3)
	late := s.payAround()
	s.awaitShipped()
	place := s.Config.Backups.Address
	report, _ := s.mustSalvage(place)
	split := time.Unix(0, int64(report.Contents[2].Lineage().Birth().At.Wall))

	// The first cut that has the parent's split is the likeliest to lack the others'.
	until := split.Add(-3 * time.Millisecond)
	for step := time.Millisecond; ; step += step / 4 {
		report, dir, err := s.salvage(salvage.Options{From: place, Until: until})
		check(t, err)
		expectOnce(t, later(t, dir, "payment"), late)
		if len(report.Contents) == 3 {
			break
		}
		until = until.Add(step)
	}
	if until.Before(split.Add(-2 * time.Millisecond)) {
		t.Error("no cut was from before the split")
	}
	next := s.replace(provision.Restore{Backup: place, Until: until})
	next.expect(true, early...)
	next.expect(false, late...)
	next.payAround()
}

func expectOnce(t *testing.T, lines []line, ids []client.PaymentID) {
	t.Helper()
	times := map[string]int{}
	for _, l := range lines {
		times[l.ID]++
	}
	if len(times) != len(lines) || slices.ContainsFunc(ids, func(id client.PaymentID) bool { return times[id.String()] == 0 }) {
		t.Fatalf("the later payments are %v, and should have each of %v once", lines, ids)
	}
}

func TestWithoutAChildTheClusterGoesBackToBeforeItsBirth(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	early := s.payAround()
	s.awaitShipped()
	before := s.backUp()
	s.grow(3)
	born := time.Now()
	late := s.payAround()

	// One folder takes a backup from before and then one from after.
	after := t.TempDir()
	check(t, os.CopyFS(after, os.DirFS(before)))
	localtest.Eventually(t, func(ctx context.Context) error {
		c := s.cut()
		defer c.Close()
		_, err := c.BackUp(ctx, after)
		return err
	})

	s.Kill(s.Servers()...)
	place := s.Config.Backups.Address
	lost, err := filepath.Glob(filepath.Join(place, "*", "*", "shard-2"))
	check(t, err)
	for _, id := range s.Servers() {
		lost = append(lost, filepath.Join(s.DataDir(id), "shard-2"))
	}
	for _, dir := range lost {
		check(t, os.RemoveAll(dir))
	}
	report, dir := s.mustSalvage(place, s.Servers()...)
	expectUnclaimed(t, report, born, 2)
	if len(report.Contents) != 2 {
		t.Error("it should keep two shards")
	}
	if alone, _ := s.mustSalvage(place); len(alone.Contents) != 2 {
		t.Error("the place alone should give two shards")
	}
	s = s.replace(provision.Restore{Backup: dir})
	s.expect(true, early...)
	s.expect(false, late...)

	// What this life commits is lost to the next, on the child too.
	undone := s.payAround()
	s = s.replace(provision.Restore{Backup: after})
	if s.Topology.Sharding() != (domain.Sharding{Founded: 2, Count: 3}) {
		t.Errorf("it has %+v", s.Topology.Sharding())
	}
	s.expect(true, slices.Concat(early, late)...)
	s.expect(false, undone...)
}
