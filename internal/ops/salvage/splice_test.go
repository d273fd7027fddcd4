package salvage_test

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// shipFork fills a place, and calls between before the second history. That one's first log begins before the fork,
// and ends at the first history's count of entries or, if it straddles, beyond. So their names fit together.
func shipFork(t *testing.T, straddles bool, between func(place string)) (place, forgotten string, end shard.Point) {
	config, err := clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 1, Hosts: []clusterfile.Host{{Name: "a"}}, Port: clusterfile.DefaultPort})
	check(t, err)
	config.Backups.Address = t.TempDir()
	keeper, err := backup.NewKeeper(config, 0)
	check(t, err)
	ship := func(c *shardtest.Cluster, from shard.Point) shard.Point {
		to := c.Shard(0).Point()
		check(t, keeper.PutLog(t.Context(), &shipper.Piece{Span: shipper.Span{From: from, To: to}, Entries: c.Logs()[0][from.Entries:]}))
		return to
	}
	pay := func(c *shardtest.Cluster, n uint64) string {
		c.Advance(time.Duration(n) * time.Second)
		transfer := shardtest.Transfer(domain.Terminal(1, 1), n, 1, 2, 1)
		c.Call(transfer)
		c.Advance(time.Second)
		return call.PaymentOf(transfer.Request).String()
	}
	first, second := shardtest.New(t, 1), shardtest.New(t, 1)
	for _, c := range []*shardtest.Cluster{first, second} {
		c.Open(1, shardtest.Euros(1, 100))
		c.Open(2, shardtest.Euros(1, 100))
	}
	chunk, disk := codec.Writer(nil), first.Rows()[0]
	for _, key := range slices.Sorted(maps.Keys(disk)) {
		chunk.Bytes(new([]byte(key)))
		chunk.Bytes(new(disk[key]))
	}
	chunks := [][]byte{chunk.Buffer(), nil}
	check(t, keeper.PutBase(t.Context(), func() ([]byte, bool, error) {
		next := chunks[0]
		chunks = chunks[1:]
		return next, next == nil, nil
	}, nil))

	base := first.Shard(0).Point()
	pay(first, 1)
	pay(second, 1)
	shared := ship(first, base)
	forgotten = pay(first, 2)
	ship(first, shared)
	between(config.Backups.Address)
	pay(second, 5)
	if !straddles {
		shared = ship(second, shared)
	}
	pay(second, 6)
	return config.Backups.Address, forgotten, ship(second, shared)
}

func TestLogsOfTwoHistoriesAreNotJoined(t *testing.T) {
	place, forgotten, end := shipFork(t, true, func(string) {})
	dir := filepath.Join(t.TempDir(), "backup")
	report, err := salvage.Run(t.Context(), salvage.Options{From: place, To: dir, Scratch: t.TempDir()})
	check(t, err)
	if got := report.Contents[0].Point(); got != end {
		t.Errorf("it keeps all through %+v, and the second history ends at %+v", got, end)
	}
	if lines := later(t, dir, "payment"); len(lines) != 1 || lines[0].ID != forgotten || lines[0].State != "committed" {
		t.Errorf("it exports %+v, and only the first history has %v", lines, forgotten)
	}
}

func TestAMirrorStopsAtAForkWithBothSides(t *testing.T) { expectMirrorToStop(t, true) }

func TestAMirrorStopsAtAForkThatNoLogStraddles(t *testing.T) { expectMirrorToStop(t, false) }

func expectMirrorToStop(t *testing.T, straddles bool) {
	shorttest.Skip(t)
	applied := errors.New("it has applied what it has")
	m := salvage.Mirror{To: t.TempDir(), Scratch: t.TempDir(), Every: 100 * time.Millisecond}
	var last time.Time
	m.Tell = func(lag salvage.Lag) error {
		if !lag.Applied.After(last) {
			return nil
		}
		return applied
	}
	_, forgotten, _ := shipFork(t, straddles, func(place string) {
		m.From = place
		from, err := backup.OpenPlace(place)
		check(t, err)
		all, err := from.Check(t.Context())
		check(t, err)
		last = all[0].Time.Add(-time.Nanosecond)
		refuses(t, m.Run(t.Context()), applied.Error())
		last = all[0].Time
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	refuses(t, m.Run(ctx), "has forked")
	dir := filepath.Join(t.TempDir(), "backup")
	_, err := salvage.Run(t.Context(), salvage.Options{From: m.To, To: dir, Scratch: t.TempDir()})
	check(t, err)
	if lines := later(t, dir, "payment"); len(lines) != 1 || lines[0].ID != forgotten {
		t.Errorf("it exports %+v, and only the first history has %v", lines, forgotten)
	}
}
