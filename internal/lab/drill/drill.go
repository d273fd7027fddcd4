// Package drill injects faults into a cluster of real processes under load, and
// checks the history against the promises.
//
// A drill is a script: it starts a cluster and a load, injects, heals, finishes,
// and works out its figures. A broken promise fails it. A missed target is only
// reported, since speed depends on the machine. A run whose own load ran late is invalid.
package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// A Drill is one script.
type Drill struct {
	Name, Summary string
	script        func(*run)
}

// All lists the drills.
var All = []Drill{
	{"liars", "a third of the terminals lie in four ways while leaders are killed", liars},
	{"failover", "the busiest leader is killed, frozen and cut off; then comes a rolling restart", failover},
	{"drained", "leaders are killed while some or all of their replicas are drained", drained},
	{"lost-machine", "the server that leads most shards freezes", lostMachine},
	{"lost-site", "a whole site freezes, with and without standbys", lostSite},
	{"slow-disk", "every sync of a follower takes 200 ms, and then every sync of a leader", slowDisk},
	{"slow-machines", "a tenth of the servers lose half their processor time, in bursts of 50 ms", slowMachines},
	{"flaky", "one server or path at a time goes dark for a moment, or loses packets", flaky},
	{"blackout", "every server is killed at once, and every terminal connects again", blackout},
	{"no-majority", "a shard loses its majority in four ways", noMajority},
	{"impatient", "busy terminals retry and poll without pause while a shard has no majority", impatient},
	{"cut-site", "a site is cut from the others, but not from the holders and waiters that use it", cutSite},
	{"old-disk", "replicas come back on old copies of their disks, or after a reboot", oldDisk},
	{"empty-disk", "replicas come back on empty or corrupt disks", emptyDisk},
	{"lost-disks", "most of a shard's disks are lost or go back, and it goes on or refuses by itself", lostDisks},
	{"pile-up", "a coordinator restarts while it holds a mass of payments whose voters are dead", pileUp},
	{"storm", "three times the load that the cluster can take, and a hostile gateway", storm},
	{"hostile", "one member and then ten try every known attack, beside honest payments", hostileMembers},
	{"backup-restore", "a cluster is backed up under load, lost, and restored as a new one", backupRestore},
	{"disaster", "a loaded cluster is destroyed, and restored from its shipped logs, from a mirror, and from some disks", disaster},
	{"long-life", "one shard makes a long history, and is compared with itself when young", longLife},
	{"late-calls", "abandoned attempts of every call arrive after their clients have moved on", lateCalls},
	{"upgrade", "a loaded cluster rolls to a release with other rules, back, and forward, and finishes", upgrade},
	{"grow", "a loaded cluster doubles its shards, first in peace and then as the command and servers are killed", grow},
	{"repair", "one of nine servers is destroyed, the cluster rebuilds what it held, and then a second is", repair},
	{"chaos", "every fault, at random", chaos},
	{"hot-account", "thousands wait for one account, which is being paid, while its leader is killed", hotAccount},
	{"dead-waiters", "a holder and 5,000 waiters die or freeze ahead of a live one", deadWaiters},
	{"paused-holder", "a gateway is frozen past its leases, wakes, and writes", pausedHolder},
	{"pools", "a busy pool has an election, is resized, and loses every holder", pools},
	{"lock-churn", "millions of locks come and go while hostile terminals fill queues", lockChurn},
	{"melee", "every fault, while a few terminals fight over a few accounts and locks", melee},
	{"business-day", "banks and shops authorise, capture, refund and settle under every fault, a rotation and a restore", businessDay},
}

// Greedy names the drills that overload their clusters, and so take whatever processor time there is.
var Greedy = []string{"storm", "hostile", "impatient", "long-life", "dead-waiters"}

// Options say how to run a drill.
type Options struct {
	// Full is the real size, which needs about 32 cores. Otherwise two will do.
	Full bool
	// Seed chooses the traffic and the random faults. Timing still varies.
	Seed uint64
	// Rate replaces the drill's own number of payments a second.
	Rate float64
	// Window, if set, is the cluster's id window, so that it seals history during the run.
	Window time.Duration
	// Spread is for the drills that can share machines.
	localcluster.Spread
	// Apart is added to each round trip between the cluster's sites.
	Apart time.Duration
	// Untimed leaves out the promises about time, for a machine too busy to keep time.
	Untimed bool
	// Dir is a new folder in which to keep data, logs and history. If empty, nothing is kept.
	Dir string
	// Binary is the tollgate program; empty for the one that is running.
	Binary string
	// OldBinary is an earlier release for the upgrade drill to start from. If it is empty, that
	// drill starts from Binary, which also stands in for the next release.
	OldBinary string
	// Attacks names those that the hostile drill is to make; empty for all.
	Attacks []string
	// Payments is how many the long-life drill is to make at least; zero for its own number.
	Payments int64
	// Log is told the story as it happens.
	Log io.Writer
}

// A Result is what a drill showed.
type Result struct {
	// Violations counts broken promises, and Breaches describes them.
	Violations int
	Breaches   []string
	// Injected counts the faults and lies that were really delivered.
	Injected  int
	Committed int
	// Missed describes each figure that fell short of its target.
	Missed []string
	// Invalid says how the load itself ran late, if it did. Then the run has not passed.
	Invalid []string
	Figures map[string]any
}

// ownWindow names the drills whose scripts depend on a window of their own.
var ownWindow = []string{"backup-restore", "grow", "long-life"}

// Sharing names the drills that take a Spread. The rest count on a server's being one replica, or on its being where terminals connect.
var Sharing = []string{"liars", "failover", "drained", "lost-machine", "lost-site", "slow-disk", "slow-machines", "blackout", "cut-site", "old-disk", "empty-disk", "lost-disks", "disaster",
	"grow", "chaos", "hot-account", "paused-holder", "pools", "melee", "business-day"}

// needWitnesses names the drills whose shards must have witnesses, and so a second group of machines.
var needWitnesses = []string{"old-disk", "empty-disk", "lost-disks"}

// Find returns the named drill, or says why it cannot be run with the options.
func Find(name string, options Options) (Drill, error) {
	i := slices.IndexFunc(All, func(d Drill) bool { return d.Name == name })
	switch {
	case i < 0:
		return Drill{}, fmt.Errorf("no drill is called %q: `tollgate drill --help` lists them", name)
	case options.Window != 0 && slices.Contains(ownWindow, name):
		return Drill{}, fmt.Errorf("drill %s chooses its own window: leave out --window", name)
	case options.Spread != localcluster.Spread{} && !slices.Contains(Sharing, name):
		return Drill{}, fmt.Errorf("drill %s needs a machine for each replica, and no others: --machines and --doors are for %s", name, strings.Join(Sharing, ", "))
	case options.Machines != 0 && options.Machines < 6 && slices.Contains(needWitnesses, name):
		return Drill{}, fmt.Errorf("drill %s needs witnesses, which are on other machines than their shard: give --machines 6 or more", name)
	}
	return All[i], nil
}

// Run runs the named drill. An error means that it could not be carried through.
// For what it found, see Result.Err.
func Run(ctx context.Context, name string, options Options) (result *Result, err error) {
	drill, err := Find(name, options)
	if err != nil {
		return nil, err
	}
	r := &run{Options: options, began: time.Now()}
	r.result.Figures = map[string]any{"drill": name, "full": options.Full, "seed": options.Seed}
	r.ctx, r.abort = context.WithCancelCause(ctx)
	r.spawn(func() { drill.script(r) })()

	err = context.Cause(r.ctx)
	if err := errors.Join(err, r.close(err != nil)); err != nil {
		return nil, fmt.Errorf("drill %s: %w", name, errors.Join(err, r.result.breached()))
	}
	return &r.result, nil
}

// Err says why the drill failed, or is nil.
func (r *Result) Err() error {
	switch {
	case len(r.Invalid) > 0:
		return errors.Join(r.breached(), fmt.Errorf("the run is invalid, and shows nothing about time, since its own load ran late: %s", strings.Join(r.Invalid, "; ")))
	case r.Violations > 0:
		return r.breached()
	case r.Injected == 0:
		return errors.New("no fault was delivered, so nothing was shown")
	case r.Committed == 0:
		return errors.New("no payment committed, so nothing was shown")
	}
	return nil
}

func (r *Result) breached() error {
	if r.Violations == 0 {
		return nil
	}
	return fmt.Errorf("%d violations:\n%s", r.Violations, strings.Join(r.Breaches, "\n"))
}

func (r *Result) all() map[string]any {
	all := map[string]any{"violations": r.Violations, "injected": r.Injected, "committed": r.Committed, "invalid": len(r.Invalid) > 0}
	maps.Copy(all, r.Figures)
	return all
}

// MarshalJSON gives one flat object.
func (r *Result) MarshalJSON() ([]byte, error) {
	all := r.all()
	all["missed"] = append([]string{}, r.Missed...)
	return json.Marshal(all)
}

func (r *Result) String() string {
	var b strings.Builder
	all := r.all()
	for _, key := range slices.Sorted(maps.Keys(all)) {
		fmt.Fprintf(&b, "%-32s %v\n", key, all[key])
	}
	for _, missed := range r.Missed {
		fmt.Fprintln(&b, "missed:", missed)
	}
	return b.String()
}
