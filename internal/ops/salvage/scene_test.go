package salvage_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refuses(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Fatalf("got error %v, want one that says %q", err, phrase)
	}
}

// A scene is a cluster of two shards, on servers 1 to 3 and 4 to 6. Member 1 has accounts on both.
type scene struct {
	*localcluster.Cluster
	t               *testing.T
	payer, operator *client.Client
	accounts        [2][]uint64
	machines        int // as in its options
}

func start(t *testing.T, options localcluster.Options) *scene {
	options.Shards = 2
	s := &scene{t: t, machines: options.Machines, Cluster: localtest.Start(t, options)}
	const count = 20
	for id := uint64(1); id <= count; id++ {
		on := domain.Unreplicated(2).ShardOfAccount(domain.AccountID(id))
		s.accounts[on] = append(s.accounts[on], id)
	}
	if s.Config.Restore == nil {
		localtest.Open(t, s.Cluster, client.AccountRun{First: 1, Count: count, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000})
	}
	s.payer, s.operator = localtest.Dial(t, s.Cluster, "1.1", client.Config{}), localtest.Operator(t, s.Cluster)
	return s
}

func shipping(t *testing.T) localcluster.Options {
	return localcluster.Options{Backups: clusterfile.Backups{Address: t.TempDir()}}
}

// sealing makes history that is sealed within seconds.
func sealing(options localcluster.Options) localcluster.Options {
	limits := localtest.QuickSealing()
	options.Limits = &limits
	return options
}

// pay commits a payment from one shard to another, or within one. On a busy machine an id may expire on its way.
func (s *scene) pay(from, to int) (id client.PaymentID) {
	s.t.Helper()
	terms := client.Transfer(s.accounts[from][0], s.accounts[to][1], 1, "EUR")
	localtest.Eventually(s.t, func(ctx context.Context) error {
		id = s.payer.NewID(terms)
		if p, err := s.payer.Pay(ctx, id, terms); !p.Committed() {
			return fmt.Errorf("a payment is %+v, with error %v", p, err)
		}
		return nil
	})
	return id
}

func (s *scene) expect(committed bool, ids ...client.PaymentID) {
	s.t.Helper()
	for _, id := range ids {
		if p, err := s.payer.Status(s.t.Context(), id); p.Committed() != committed || !committed && err == nil {
			s.t.Errorf("payment %v is %v, with error %v, and whether it should have been kept is %v", id, p.State, err, committed)
		}
	}
}

func (s *scene) cut() *cut.Cut {
	c, err := cut.Take(s.t.Context(), s.Config.Doors(), s.Operator.ClientTLS())
	check(s.t, err)
	return c
}

func (s *scene) backUp() string {
	c, dir := s.cut(), s.t.TempDir()
	defer c.Close()
	_, err := c.BackUp(s.t.Context(), dir)
	check(s.t, err)
	return dir
}

// awaitShipped waits until the place can restore all that has happened so far.
func (s *scene) awaitShipped() {
	now := time.Now().Add(50 * time.Millisecond)
	place, err := backup.OpenPlace(s.Config.Backups.Address)
	check(s.t, err)
	localtest.Eventually(s.t, func(ctx context.Context) error {
		plan, err := place.Plan(ctx, s.Config.ID, time.Time{})
		if err == nil && plan.Time.Before(now) {
			return fmt.Errorf("the newest point is at %v", plan.Time)
		}
		return err
	})
}

// salvage stops the cluster, and uses only some servers' disks.
func (s *scene) salvage(o salvage.Options, survivors ...domain.MachineID) (*salvage.Report, string, error) {
	s.Kill(s.Servers()...)
	for _, id := range survivors {
		o.Disks = append(o.Disks, s.DataDir(id))
	}
	dir := s.t.TempDir()
	o.To, o.Scratch = filepath.Join(dir, "backup"), filepath.Join(dir, "scratch")
	check(s.t, provision.Inform(&o, s.Dir))
	report, err := salvage.Run(s.t.Context(), o)
	return report, o.To, err
}

func (s *scene) mustSalvage(from string, survivors ...domain.MachineID) (*salvage.Report, string) {
	s.t.Helper()
	report, dir, err := s.salvage(salvage.Options{From: from}, survivors...)
	check(s.t, err)
	s.t.Log(report)
	return report, dir
}

// replace returns the cluster that takes this one's place, once it has passed a full audit.
func (s *scene) replace(r provision.Restore) *scene {
	s.t.Helper()
	s.Kill(s.Servers()...)
	r.Replaces = cmp.Or(r.Replaces, s.Dir)
	var untouched string
	if filepath.IsAbs(r.Backup) && backup.IsPlace(r.Backup) {
		s.catchUp(r)
		untouched = s.t.TempDir()
		check(s.t, os.CopyFS(untouched, os.DirFS(r.Backup)))
	}
	next := start(s.t, localcluster.Options{Restore: r, Spread: localcluster.Spread{Machines: s.machines}})
	if untouched != "" {
		next.expectSameRows(r, untouched)
	}
	c := next.cut()
	defer c.Close()
	if report := c.AuditFully(s.t.Context()); !report.Passed() {
		s.t.Fatal(report)
	}
	return next
}

// expectSameRows compares the cut that a restore stored with what a server gets by applying
// the logs in an untouched copy of the place, as it must in a rehearsal or if the place is read-only.
func (s *scene) expectSameRows(r provision.Restore, untouched string) {
	s.t.Helper()
	keys, err := backup.ReadKeys(r.Key)
	check(s.t, err)
	for id := range domain.ShardID(len(s.Config.Restore.Replay.Stops)) {
		rowsFrom := func(place string) rows.Memory {
			got := rows.Memory{}
			fill, err := replay.Filler(s.t.Context(), place, s.Config, id, keys, filepath.Join(s.t.TempDir(), "scratch"))
			check(s.t, err)
			check(s.t, fill(got, &history.Files{FS: vfs.NewMem(), Dir: "/" + history.Folder}))
			return got
		}
		if !maps.EqualFunc(rowsFrom(r.Backup), rowsFrom(untouched), bytes.Equal) {
			s.t.Errorf("the stored cut and the logs give shard %d different rows", id)
		}
	}
}

type line struct {
	Kind, ID, State, Act string
	Reason               string
	At                   time.Time
	Unconfirmed          bool
	Terms                struct {
		Legs []struct{ Account, Amount string }
	}
}

func later(t *testing.T, dir, kind string) (lines []line) {
	text, err := os.ReadFile(filepath.Join(dir, salvage.LaterFile))
	check(t, err)
	for encoded := range bytes.Lines(text) {
		var l line
		check(t, json.Unmarshal(encoded, &l))
		if l.Kind == kind {
			lines = append(lines, l)
		}
	}
	return lines
}

// dialLeader returns the server that leads shard 0, and a client that uses no other.
func (s *scene) dialLeader() (domain.MachineID, *client.Client) {
	leader, err := s.Leader(s.t.Context(), 0)
	check(s.t, err)
	tls, err := client.LoadCredentials(localtest.Enrol(s.t, s.Cluster, "1.2"))
	check(s.t, err)
	near, err := client.Dial(s.t.Context(), client.Config{Servers: []string{s.Config.Server(leader).Door}, OnlyThese: true, TLS: tls})
	check(s.t, err)
	s.t.Cleanup(func() { near.Close() })
	return leader, near
}
