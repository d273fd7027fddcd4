//go:build heavy

package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/rearrange"
)

// These series have moves, a place that stalls and commands that are killed, beside all that the plain ones have.
func TestThreeDisastersWithMishapsRepeatNoTokenAndHideNoLoss(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options, limits := backingUpOften(t), domain.DefaultLimits()
			limits.Shard.MaxLease = 2 * time.Second
			options.Limits = &limits
			options.Machines = 9
			s, random, tokens := start(t, options), rand.New(rand.NewPCG(seed, 1)), map[uint64]uint64{}
			var stolen []string
			for life := range uint32(3) {
				stolen = append(stolen, localtest.Enrol(t, s.Cluster, fmt.Sprint("2.", life+1)))
				told := s.payAtRandom(random)
				middle := s.mark()
				resume := s.mayStallPlace(random)
				told = append(told, s.payAtRandom(random)...)
				resume()
				if random.IntN(3) > 0 {
					s.moveAtRandom(random)
				}
				if random.IntN(2) == 0 {
					s.grow(s.Config.Shards() + 1)
				}
				localtest.Revoke(t, s.Cluster, fmt.Sprint("2.", life+1))
				resume = s.mayStallPlace(random)
				s.Kill(domain.MachineID(1 + random.IntN(options.Machines)))
				told = append(told, s.payAtRandom(random)...)
				s.expectHigherTokens(tokens)
				s.Kill(s.Servers()...)
				resume()

				report, dir, whole := s.loseAtRandom(random, middle)
				expectOnce(t, later(t, dir, "payment"), nil)
				s = s.replace(provision.Restore{Backup: dir, Replaces: s.killRecoveries(random, dir)})
				s.expectAccountedFor(told, report, later(t, dir, "payment"), whole)
				s.runAndKill(random, "activate", "--dir", s.Dir)
				s.reopen(stolen)
				s.expectHigherTokens(tokens)
			}
		})
	}
}

// expectHigherTokens takes each account's lease, and is given the last token of each.
func (s *scene) expectHigherTokens(last map[uint64]uint64) {
	for account := uint64(1); account <= 20; account++ {
		localtest.Eventually(s.t, func(ctx context.Context) error {
			lease, err := s.payer.Acquire(ctx, client.Resource{Account: account}, client.LeaseOptions{TTL: 2 * time.Second})
			if err != nil {
				return err
			}
			if lease.Token <= last[account] {
				s.t.Errorf("account %d is granted with token %d, after %d", account, lease.Token, last[account])
			}
			last[account] = lease.Token
			return lease.Release(ctx)
		})
	}
}

// mayStallPlace may make the servers' names in the register into pipes. One is opened before each use of the place, which then hangs.
func (s *scene) mayStallPlace(random *rand.Rand) (resume func()) {
	if random.IntN(2) == 0 {
		return func() {}
	}
	names, err := filepath.Glob(filepath.Join(s.Config.Backups.Address, "revoked", "*", s.Config.ID+"-server-*"))
	check(s.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) == ".draft" })
	dir := s.t.TempDir()
	aside := func(name, as string) string { return filepath.Join(dir, filepath.Base(name)+as) }
	for _, name := range names {
		pipe, link := aside(name, ".pipe"), aside(name, ".link")
		check(s.t, errors.Join(os.Link(name, aside(name, ".file")), syscall.Mkfifo(pipe, 0o600), os.Link(pipe, link), os.Rename(link, name)))
	}
	time.Sleep(1500 * time.Millisecond) // by when every leader has tried to ship
	return func() {
		for _, name := range names {
			check(s.t, os.Rename(aside(name, ".file"), name))
			pipe, err := os.OpenFile(aside(name, ".pipe"), os.O_RDWR, 0)
			check(s.t, err)
			s.t.Cleanup(func() { check(s.t, pipe.Close()) })
		}
	}
}

// moveAtRandom moves a replica or a witness to a server that has neither of its shard. What it had stays behind.
func (s *scene) moveAtRandom(random *rand.Rand) {
	folder, err := provision.Open(s.Dir)
	check(s.t, err)
	topology := folder.Config.Topology()
	shard := domain.ShardID(random.IntN(topology.Shards()))
	taken := slices.Concat(topology.MachinesOf(shard), topology.Witnesses(shard))
	free := slices.DeleteFunc(s.Servers(), func(id domain.MachineID) bool { return slices.Contains(taken, id) })
	move := folder.Config.MoveOf(shard, taken[random.IntN(len(taken))], free[0])
	spread := rearrange.Spread{Servers: rearrange.Servers{Config: folder.Config, Operator: s.Operator.ClientTLS()}, Dir: s.Dir, Out: s.t.Output(),
		Copy: func(context.Context) error { return nil }}
	localtest.Eventually(s.t, func(context.Context) error { return spread.Prepare(s.t.Context(), move) })
	check(s.t, spread.Change(s.t.Context(), func(f *provision.Folder) error { return f.Make(move) }))
	check(s.t, spread.AwaitFile(s.t.Context()))
	s.t.Log(move)
	localtest.Eventually(s.t, func(context.Context) error { // before another server is killed
		if out, err := exec.Command(s.Binary, "status", "--cluster", s.Dir).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

// runAndKill gives a command from a few milliseconds to a few seconds.
func (s *scene) runAndKill(random *rand.Rand, args ...string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Duration(float64(20*time.Millisecond)*math.Exp2(8*random.Float64())))
	defer cancel()
	out, err := exec.CommandContext(ctx, s.Binary, args...).CombinedOutput()
	s.t.Logf("%s: %v\n%s", args[0], err, out)
}

// killRecoveries returns the one folder that can be replaced after some recoveries that were cut short, or given up.
func (s *scene) killRecoveries(random *rand.Rand, from string) string {
	last := s.Dir
	for range 3 {
		next := filepath.Join(s.t.TempDir(), "cluster")
		s.runAndKill(random, "recover", "--replaces", last, "--dir", next, "--from", from)
		_, lastErr := provision.Open(last)
		_, nextErr := provision.Open(next)
		if (lastErr == nil) == (nextErr == nil) {
			s.t.Fatalf("the old folder opens with error %v, and the new with error %v", lastErr, nextErr)
		}
		if nextErr == nil {
			last = next
		}
	}
	return last
}
