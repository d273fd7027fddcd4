//go:build heavy

package salvage_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
)

var seeds = flag.Uint64("seeds", 3, "how many series of disasters to try")

// A confirmation says when a payment was told that it had committed, or was authorised.
type confirmation struct {
	client.Payment
	at time.Time
}

func TestThreeDisastersKeepListOrDeclareEveryConfirmedPayment(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := start(t, backingUpOften(t)), rand.New(rand.NewPCG(seed, 0))
			var stolen []string
			for life := range uint32(3) {
				stolen = append(stolen, localtest.Enrol(t, s.Cluster, fmt.Sprint("2.", life+1)))
				told := s.payAtRandom(random)
				middle := s.mark()
				told = append(told, s.payAtRandom(random)...)
				if random.IntN(2) == 0 {
					s.grow(s.Config.Shards() + 1)
				}
				check(t, s.operator.Revoke(t.Context(), client.Terminal{Member: 2, Number: life + 1}))
				s.Kill(domain.MachineID(1 + random.IntN(6)))
				told = append(told, s.payAtRandom(random)...)

				report, dir, whole := s.loseAtRandom(random, middle)
				s = s.replace(provision.Restore{Backup: dir})
				s.expectAccountedFor(told, report, later(t, dir, "payment"), whole)
				s.reopen(stolen)
			}
		})
	}
}

// reopen lets the terminals in, and is given the credentials of those that were revoked.
func (s *scene) reopen(stolen []string) {
	check(s.t, s.AddRevoked())
	_, err := s.Admit(s.t.Context(), domain.Terminal(0, 1))
	check(s.t, errors.Join(err, s.operator.CloseGap(s.t.Context())))
	if slices.ContainsFunc(stolen, func(credentials string) bool { return s.connect(credentials) == nil }) {
		s.t.Error("a terminal that was revoked is let in")
	}
}

func (s *scene) payAtRandom(random *rand.Rand) (told []confirmation) {
	for range 15 {
		from := random.Uint64N(20)
		terms := hold(1+from, 1+(from+1+random.Uint64N(19))%20, 1)
		if random.IntN(3) > 0 {
			terms.CaptureWithin = 0
		}
		localtest.Eventually(s.t, func(ctx context.Context) error {
			p, err := s.payer.Pay(ctx, s.payer.NewID(terms), terms)
			if !p.Committed() && p.State != client.Authorised {
				return fmt.Errorf("a payment is %+v, with error %v", p, err)
			}
			told = append(told, confirmation{p, time.Now()})
			return nil
		})
	}
	return told
}

// loseAtRandom loses some disks, and some of the logs from after a time. It salvages the rest, perhaps only up to that time.
// All must be kept, and it is whole, if there is no such limit and most of each shard's replicas survive.
func (s *scene) loseAtRandom(random *rand.Rand, after time.Time) (_ *salvage.Report, dir string, whole bool) {
	s.Kill(s.Servers()...)
	o := salvage.Options{From: s.Config.Backups.Address}
	if random.IntN(3) == 0 {
		o.Until = after
	}
	lostOfFour := random.IntN(5)
	survivors := slices.DeleteFunc(s.Servers(), func(domain.MachineID) bool { return random.IntN(4) < lostOfFour })
	logs, lost := s.logsAfter(domain.ShardID(random.IntN(3)), after), random.IntN(3)
	for _, path := range logs[:min(lost, len(logs))] {
		check(s.t, os.Remove(path))
	}
	report, dir, err := s.salvage(o, survivors...)
	check(s.t, err)
	s.t.Logf("servers %v, until %v:\n%s", survivors, o.Until, report)
	whole = o.Until.IsZero()
	topology := s.Config.Topology()
	for id := range domain.ShardID(topology.Shards()) {
		lost := slices.DeleteFunc(slices.Clone(topology.Replicas(id)), func(r domain.ReplicaID) bool { return slices.Contains(survivors, topology.MachineOf(r)) })
		whole = whole && len(lost) <= 1
	}
	return report, dir, whole
}

func (s *scene) expectAccountedFor(told []confirmation, report *salvage.Report, lines []line, whole bool) {
	sharding := domain.Sharding{Founded: 2, Count: len(report.Shards)}
	for _, p := range told {
		now, err := s.payer.Status(s.t.Context(), p.ID)
		of := report.Shards[sharding.Owner(domain.BucketOfAccount(domain.AccountID(p.ID.Anchor)))]
		listed := slices.ContainsFunc(lines, func(l line) bool { return l.ID == p.ID.String() && l.State == fmt.Sprint(p.State) })
		declared := p.at.After(of.KnownThrough)
		if now.State != p.State && (whole || p.at.Before(of.KeptThrough) || !listed && !declared) {
			s.t.Errorf("%v was %v at %v, and is %v, with error %v", p.ID, p.State, p.at, now.State, err)
		}
	}
}
