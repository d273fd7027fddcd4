//go:build heavy

package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A succession is a line of clusters, each of which has replaced the last.
type succession struct {
	*scene
	random *rand.Rand
	// replaced are the earlier clusters, and stale are copies of folders that lack an activation.
	replaced []*scene
	stale    []string
}

// Each of three lives has a practice, a mirror that stops, stale folders and a disaster. Then the old servers come back.
func TestThreeRecoveriesHideNoLossAndLeaveOneClusterPaying(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &succession{scene: start(t, shipping(t)), random: rand.New(rand.NewPCG(seed, 1))}
			var kept []confirmation
			for range 3 {
				kept = s.live(kept)
			}
		})
	}
}

// live takes the payments that the cluster has, and returns those that its successor has.
func (s *succession) live(told []confirmation) []confirmation {
	told = append(told, s.payAtRandom(s.random)...)
	s.practise()
	m := s.mirror()
	m.awaitApplied()
	m.stop()
	middle := s.mark()
	cancelled := s.payer.NewID(client.Transfer(1, 2, 1, "EUR"))
	_, err := s.payer.Cancel(s.t.Context(), cancelled)
	check(s.t, err)
	s.awaitShipped()
	told = append(told, s.payAtRandom(s.random)...)
	s.Kill(s.Servers()...)

	copied := s.editedCopy(func(*clusterfile.Config) {})
	if s.Config.Restore != nil {
		s.stale = append(s.stale, copied)
	}
	for _, dir := range s.stale {
		refuses(s.t, s.prepare(provision.Restore{Backup: m.From, Replaces: dir}), "used already")
	}
	if s.Config.Restore == nil {
		s.stale = append(s.stale, copied)
	}

	old, r, away := s.scene, provision.Restore{Backup: m.From}, false
	switch s.random.IntN(4) {
	case 0:
		r.Until = middle
	case 1:
		r.Backup = m.To
	case 2:
		r.Backup = m.To
		away = true
		check(s.t, os.Rename(m.From, m.From+".away"))
	}
	s.t.Logf("until %v, from the mirror: %v, with the place away: %v", r.Until, r.Backup == m.To, away)
	s.scene = old.replace(r)
	s.replaced = append(s.replaced, old)
	if s.Config.FirstGeneration() <= old.Config.FirstGeneration() {
		s.t.Errorf("generation %d follows %d", s.Config.FirstGeneration(), old.Config.FirstGeneration())
	}
	kept := s.expectKeptListedOrLater(told)
	if away {
		check(s.t, os.Rename(m.From+".away", m.From))
		localtest.Eventually(s.t, func(context.Context) error {
			if !old.marked() {
				return errors.New("the place that has come back has no mark")
			}
			return nil
		})
	} else if p, err := s.payer.Pay(s.t.Context(), cancelled, client.Transfer(1, 2, 1, "EUR")); p.Reason != client.Cancelled {
		s.t.Errorf("an id whose cancel was shipped is %+v, with error %v", p, err)
	}
	s.reopen(nil)
	s.replaced[s.random.IntN(len(s.replaced))].expectToPayNothing()
	return kept
}

// practise tries each way of restoring beside the real cluster, which may be down meanwhile, and must go on.
func (s *succession) practise() {
	s.awaitShipped()
	from := s.Config.Backups.Address
	if s.random.IntN(2) == 0 {
		from = s.backUp()
	}
	ways := []provision.Restore{{Generation: 500}, {Generation: 500, Authority: s.AuthorityDir()}}
	down := s.random.IntN(2) == 0
	if down {
		s.Kill(s.Servers()...)
	} else {
		ways = append(ways, provision.Restore{Replaces: s.editedCopy(func(*clusterfile.Config) {})})
	}
	r := ways[s.random.IntN(len(ways))]
	r.Backup = from
	if s.prepare(r) == nil {
		s.t.Fatalf("%+v was taken for a disaster", r)
	}
	check(s.t, s.prepare(provision.Restore{Backup: from, Rehearsal: true}))
	if s.marked() {
		s.t.Fatal("a practice has marked the cluster")
	}
	if down {
		check(s.t, s.Restart(s.Servers()...))
	}
	s.pay(0, 1)
}

var reportedTime = regexp.MustCompile(`(?i)shard (\d+) is \w+ through ([-\d]+T[:.\d]+Z)`)

// expectKeptListedOrLater goes by what the operator reads.
func (s *succession) expectKeptListedOrLater(told []confirmation) (kept []confirmation) {
	report, err := os.ReadFile(filepath.Join(s.Dir, salvage.ReportFile))
	check(s.t, err)
	through := map[string]time.Time{}
	for _, match := range reportedTime.FindAllStringSubmatch(string(report), -1) {
		through[match[1]], err = time.Parse(time.RFC3339, match[2])
		check(s.t, err)
	}
	if len(through) != s.Config.Shards() {
		s.t.Fatalf("the report lacks some shard's time:\n%s", report)
	}
	lines := later(s.t, s.Dir, "payment")
	for _, p := range told {
		now, err := s.payer.Status(s.t.Context(), p.ID)
		shard := s.Topology.ShardOfAccount(domain.AccountID(p.ID.Anchor))
		listed := slices.ContainsFunc(lines, func(l line) bool { return l.ID == p.ID.String() })
		if now.State == p.State {
			kept = append(kept, p)
		} else if !listed && !p.at.After(through[fmt.Sprint(shard)]) {
			s.t.Errorf("%v was %v at %v, and is %v, with error %v, after:\n%s", p.ID, p.State, p.at, now.State, err, report)
		}
	}
	return kept
}

// expectToPayNothing starts a replaced cluster's servers, while its till keeps trying.
func (s *scene) expectToPayNothing() {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	var till, servers sync.WaitGroup
	terms := client.Transfer(1, 2, 1, "EUR")
	till.Go(func() {
		for ctx.Err() == nil {
			if p, _ := s.payer.Pay(ctx, s.payer.NewID(terms), terms); p.Committed() {
				s.t.Errorf("cluster %s has been replaced, and confirms a payment", s.Config.ID)
				return
			}
		}
	})
	for _, id := range s.Servers() {
		servers.Go(func() {
			if log, err := s.RunUntilExit(ctx, id); !strings.Contains(log, "has been replaced") {
				s.t.Errorf("old server %d ends with error %v", id, err)
			}
		})
	}
	servers.Wait()
	cancel()
	till.Wait()
}
