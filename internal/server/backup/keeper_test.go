package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A rig is a cluster of two shards, each of which logs one entry a minute. It keeps its backups for 100 minutes.
type rig struct {
	Place
	t       *testing.T
	keepers [2]*Keeper
	life    domain.Generation
	// From the first of these minutes until the second, its wall clocks are a month ahead.
	ahead [2]int
}

func newRig(t *testing.T, address string, recipients ...string) *rig {
	r := &rig{t: t}
	config, err := clusterfile.New(clusterfile.Layout{Shards: 2, Replicas: 1, Hosts: []clusterfile.Host{{Name: "db"}}, Port: 1})
	r.check(err)
	config.Backups = clusterfile.Backups{Address: address, Every: time.Hour, KeepFor: 100 * time.Minute, Recipients: recipients}
	for id := range r.keepers {
		r.keepers[id], err = NewKeeper(config, domain.ShardID(id))
		r.check(err)
	}
	r.Place = r.keepers[0].place
	return r
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func minute(n int) time.Time { return time.Date(2027, 1, 1, 0, n, 0, 0, time.UTC) }

func (r *rig) at(n int) shard.Point {
	const month = 30 * 24 * time.Hour
	p := shard.Point{Entries: uint64(n), Wall: domain.WallTime(minute(n).UnixNano())}
	p.Clock = domain.IDTimeAt(r.life, p.Wall)
	if r.ahead[0] != 0 && n >= r.ahead[0] {
		p.Clock = p.Clock.Add(month)
		if n < r.ahead[1] {
			p.Wall += domain.WallTime(month)
		}
	}
	return p
}

func (r *rig) standing(n int, v version.Number) shipper.Standing {
	return shipper.Standing{Life: r.life, Version: v, At: r.at(n), Lease: domain.LeaseTime(time.Duration(n) * time.Minute)}
}

func (r *rig) base(id, n int) *Base {
	b := new(r.keepers[id].like)
	b.Life = r.life
	b.At = r.at(n)
	b.Lease = r.standing(n, 0).Lease
	b.Version = version.Second
	rows, err := r.put(r.t.Context(), b.rowsAt(dateOf(b.At)), []byte("rows"))
	b.Rows = []Object{rows}
	r.check(errors.Join(err, r.publish(r.t.Context(), b)))
	return b
}

// ship puts a log between each minute and the next that is given.
func (r *rig) ship(id int, minutes ...int) {
	for i, to := range minutes[1:] {
		span := shipper.Span{Life: r.life, From: r.at(minutes[i]), To: r.at(to)}
		r.check(r.keepers[id].PutLog(r.t.Context(), &shipper.Piece{Span: span, Entries: slices.Repeat([][]byte{[]byte("an entry")}, to-minutes[i])}))
	}
}

// both gives each shard a base at the first minute, and the logs from there.
func (r *rig) both(minutes ...int) {
	for id := range r.keepers {
		r.base(id, minutes[0])
		r.ship(id, minutes...)
	}
}

func (r *rig) expectPlan(until time.Time, want string) Plan {
	r.t.Helper()
	plan, err := r.Plan(r.t.Context(), r.keepers[0].like.Cluster, until)
	got := "none"
	if !errors.Is(err, ErrNoPlan) {
		r.check(err)
		got = fmt.Sprintf("%v from %d and %d", plan.Time.Sub(minute(0)).Minutes(), plan.Shards[0].At.Entries, plan.Shards[1].At.Entries)
	}
	if got != want {
		r.t.Errorf("the plan is %s, want %s", got, want)
	}
	return plan
}

func (r *rig) survey(n int, v version.Number) shipper.Holdings {
	found, err := r.keepers[0].Survey(r.t.Context(), r.standing(n, v))
	r.check(err)
	return found
}

func (r *rig) expire(n int) {
	for _, k := range r.keepers {
		r.check(k.Expire(r.t.Context(), r.standing(n, version.Second)))
	}
}

// expectObjects counts shard 0's bases, rows and logs.
func (r *rig) expectObjects(want ...int) {
	r.t.Helper()
	got := make([]int, 3)
	for i, kind := range []string{"bases", "rows", "logs"} {
		for _, err := range r.objects(r.t.Context(), r.keepers[0].like.folder(kind), "") {
			r.check(err)
			got[i]++
		}
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("shard 0 has %v bases, rows and logs, want %v", got, want)
	}
}

var newest time.Time

// placeStories all use one place, so each also shows that clusters leave one another alone.
var placeStories = map[string]func(*rig){
	"the cut is where the slowest shard has come": func(r *rig) {
		r.base(0, 5)
		r.ship(0, 1, 50, 130, 200)
		r.expectPlan(newest, "none")
		r.base(1, 10)
		r.expectPlan(newest, "none")
		r.ship(1, 10, 70, 140)
		r.expectPlan(newest, "140 from 5 and 10")
		r.expectPlan(minute(61), "61 from 5 and 10")
		r.expectPlan(minute(7), "none")
		r.base(0, 150)
		r.expectPlan(newest, "140 from 5 and 10")
	},
	"logs may overlap": func(r *rig) {
		r.both(1, 10, 20)
		r.ship(0, 10, 25, 40)
		r.ship(1, 10, 15, 40)
		r.expectPlan(newest, "40 from 1 and 1")
	},
	"nothing beyond a hole counts until a base has mended it": func(r *rig) {
		r.both(1, 10)
		r.ship(0, 11, 20, 30)
		r.ship(1, 10, 20)
		r.expectPlan(newest, "10 from 1 and 1")
		if end := r.survey(30, version.Second).End; end != r.at(10) {
			r.t.Errorf("the survey ends at %+v", end)
		}
		r.base(0, 25)
		r.expectPlan(newest, "10 from 1 and 1")
		r.ship(1, 20, 30)
		r.expectPlan(newest, "30 from 25 and 1")
		r.expectPlan(minute(22), "10 from 1 and 1")
	},
	"two lives of one cluster do not mix": func(r *rig) {
		r.both(5, 10)
		for _, k := range r.keepers { // the second life's first logs, across its activation
			span := shipper.Span{Life: 2, From: r.at(1), To: (&rig{life: 2}).at(20)}
			r.check(k.PutLog(r.t.Context(), &shipper.Piece{Span: span}))
		}
		r.expectPlan(newest, "10 from 5 and 5")
		r.life = 2
		if found := r.survey(20, version.Second); found.From != 0 {
			r.t.Errorf("the second life finds %+v", found)
		}
		r.both(20, 30)
		r.life = 0 // which still runs
		r.both(40, 50)
		r.expectPlan(newest, "30 from 20 and 20")
	},
	"what is too old goes, and a restore can still go back as far as promised": func(r *rig) {
		r.both(1, 30, 60)
		r.both(60, 90, 120)
		r.both(120, 150, 180)
		r.expire(150)
		r.expectObjects(3, 3, 6)
		r.expire(180)
		r.expectObjects(2, 2, 5)
		r.expectPlan(minute(80), "80 from 60 and 60")
	},
	"the last cut never goes, however old": func(r *rig) {
		r.both(1, 10)
		r.ship(0, 10, 500, 1000, 1010)
		r.base(0, 500)
		r.base(0, 1000)
		r.expire(100_000)
		r.expectPlan(newest, "10 from 1 and 1")
	},
	"a clock that is a month ahead for a while costs no backup, and no later date": func(r *rig) {
		r.ahead = [2]int{40, 70}
		r.both(1, 10, 20)
		r.both(20, 39, 40, 50)
		r.both(50, 60)
		r.expire(60)
		r.expectObjects(3, 3, 6)
		for id := range r.keepers {
			r.ship(id, 60, 69, 70, 80, 90)
		}
		r.expectPlan(newest, "90 from 50 and 50")
		r.expectPlan(minute(5), "5 from 1 and 1")
		r.expectPlan(minute(85), "85 from 50 and 50")
		r.both(90, 160)
		r.expire(160)
		r.expectObjects(2, 2, 7)
		r.expectPlan(minute(75), "75 from 50 and 50")
		r.expectPlan(newest, "160 from 90 and 90")
	},
	"a survey says when a base is due": func(r *rig) {
		b := r.base(0, 10)
		if found := r.survey(30, version.Second); found.BaseDueIn != 40*time.Minute || !slices.Equal(found.Lacking, []domain.ShardID{1}) {
			r.t.Errorf("it finds %+v", found)
		}
		due := func(why string, v version.Number) {
			if found := r.survey(30, v); found.BaseDueIn > 0 {
				r.t.Errorf("%s, it finds %+v", why, found)
			}
		}
		due("after an upgrade", version.Trial)
		r.keepers[0].like.Recipients = []string{"another key"}
		due("with other keys", version.Second)
		r.keepers[0].like.Recipients = nil
		r.check(r.Remove(r.t.Context(), b.Rows[0].Name))
		due("without the rows", version.Second)
	},
}

func tellPlaceStories(t *testing.T, address string) {
	for name, tell := range placeStories {
		t.Run(name, func(t *testing.T) { tell(newRig(t, address)) })
	}
}

func TestAFolderAsAPlace(t *testing.T) { tellPlaceStories(t, t.TempDir()) }

func TestABucketAsAPlace(t *testing.T) {
	server, err := archivetest.Start(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	tellPlaceStories(t, server.Address)
}

func TestASealedLogNeedsItsKeyAndDamageIsFoundWithout(t *testing.T) {
	key, _ := age.GenerateX25519Identity()
	other, _ := age.GenerateX25519Identity()
	dir := t.TempDir()
	r := newRig(t, dir, key.Recipient().String())
	r.both(1, 2)
	log := r.expectPlan(newest, "2 from 1 and 1").Shards[0].Logs[0]
	if piece, err := r.ReadLog(t.Context(), log, []age.Identity{key}); err != nil || string(piece.Entries[0]) != "an entry" {
		t.Errorf("with the key: %v, %v", piece, err)
	}
	for _, keys := range [][]age.Identity{nil, {other}} {
		if _, err := r.ReadLog(t.Context(), log, keys); err == nil {
			t.Errorf("it was read with %d wrong keys", len(keys))
		}
	}
	path := filepath.Join(dir, log.Name)
	stored, err := os.ReadFile(path)
	if err != nil || bytes.Contains(stored, []byte("an entry")) {
		t.Fatalf("the place has %q: %v", stored, err)
	}
	_, err = r.Check(t.Context())
	stored[len(stored)-1] ^= 1
	r.check(errors.Join(err, os.Remove(path), os.WriteFile(path, stored, 0o600)))
	if _, err := r.Check(t.Context()); err == nil {
		t.Error("a damaged log passed")
	}
}

func TestHistoryIsCopiedOnceForEachSetOfKeys(t *testing.T) {
	key, _ := age.GenerateX25519Identity()
	dir, sealed := t.TempDir(), []shard.Segment{{Number: 1}, {Number: 2}, {Number: 3}}
	forked := []shard.Segment{{Number: 1}, {Number: 2, Hash: [32]byte{1}}}
	plain := newRig(t, dir)
	for _, step := range []struct {
		*rig
		sealed []shard.Segment
		want   []uint64
	}{
		{plain, sealed[:2], []uint64{1, 2}},
		{plain, sealed, []uint64{3}},
		{newRig(t, dir), forked, []uint64{2}},
		{newRig(t, dir, key.Recipient().String()), sealed, []uint64{1, 2, 3}},
	} {
		var copied []uint64
		b := new(step.keepers[0].like)
		step.check(step.fillHistory(t.Context(), b, step.keepers[0].recipients, shard.Lineage{}, step.sealed, func(g *shard.Segment) ([]byte, error) {
			copied = append(copied, g.Number)
			return g.Hash[:], nil
		}))
		if !slices.Equal(copied, step.want) || len(b.History) != len(step.sealed) {
			t.Errorf("copied %v, want %v, and the base has %v", copied, step.want, b.History)
		}
	}
}
