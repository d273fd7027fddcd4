package drill

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/check"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
)

// tagged are the longest drills, which need the tag alldrills. With them, this package outlasts Go's ten minutes on two cores.
var tagged = []string{"backup-restore", "empty-disk", "melee", "pile-up", "business-day", "upgrade", "grow", "repair", "lock-churn", "failover", "lost-site", "slow-disk", "slow-machines", "lost-machine"}

// TestDrills asserts safety, and progress in the end. It never asserts speed. Package greedy runs the rest.
func TestDrills(t *testing.T) {
	if testing.Short() {
		t.Skip("drills take minutes")
	}
	for _, d := range All {
		if slices.Contains(Greedy, d.Name) || slices.Contains(tagged, d.Name) {
			continue
		}
		t.Run(d.Name, func(t *testing.T) { runSmall(t, d.Name, localcluster.Spread{}) })
	}
	t.Run("chaos on shared machines", func(t *testing.T) { runSmall(t, "chaos", localcluster.Spread{Machines: 6, Doors: 2}) })
}

func runSmall(t *testing.T, name string, spread localcluster.Spread) {
	t.Parallel()
	result, err := Run(t.Context(), name, Options{Seed: 1, Untimed: true, Spread: spread, Binary: localtest.Binary(t), Log: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("\n%s", result)
	if err := result.Err(); err != nil {
		t.Error(err)
	}
}

func TestADrillRefusesALayoutThatItCannotWorkIn(t *testing.T) {
	for _, c := range []struct {
		name   string
		spread localcluster.Spread
		says   string
	}{
		{"chaos", localcluster.Spread{Machines: 3, Doors: 1}, ""},
		{"upgrade", localcluster.Spread{Doors: 1}, "a machine for each replica"},
		{"lost-disks", localcluster.Spread{Machines: 3}, "needs witnesses"},
	} {
		if _, err := Find(c.name, Options{Spread: c.spread}); (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s on %+v: %v", c.name, c.spread, err)
		}
	}
}

func TestADrillThatShowsNothingFails(t *testing.T) {
	for _, result := range []Result{{Committed: 1}, {Injected: 1}, {Injected: 1, Committed: 1, Violations: 1}, {Injected: 1, Committed: 1, Invalid: []string{"late"}}} {
		if result.Err() == nil {
			t.Errorf("%+v passed", result)
		}
	}
}

func TestTimelineFindsAnOutageAndItsRecovery(t *testing.T) {
	const step = 10 * time.Millisecond
	stalled := span{2 * time.Second, 3500 * time.Millisecond}
	var payments timeline
	for due := time.Duration(0); due < 10*time.Second; due += step {
		done := due
		if stalled.holds(due) {
			done = stalled.to
		}
		payments = append(payments, payment{due: due, done: done, wait: done - due, committed: true})
	}
	if got := payments.outage(span{0, 10 * time.Second}); got != 1500*time.Millisecond+step {
		t.Errorf("the outage was %v", got)
	}
	if got := payments.recovery(span{stalled.from, 10 * time.Second}, 100*time.Millisecond); got != 1500*time.Millisecond {
		t.Errorf("recovery took %v", got)
	}
	if got := payments.recovery(span{0, 5 * time.Second}, 100*time.Millisecond); got != 5*time.Second {
		t.Errorf("with no three calm seconds, recovery took %v", got)
	}
}

func TestOnlyATimedRunFailsForBeingSlow(t *testing.T) {
	for name, miss := range map[string]func(*run){
		"a promise": func(r *run) { r.promised("waiters_dropped", 1, 0) },
		"the load":  func(r *run) { r.validUpTo("send_lag_p99_ms", 101, 100) },
	} {
		for _, untimed := range []bool{false, true} {
			r := &run{Options: Options{Untimed: untimed}, result: Result{Injected: 1, Committed: 1, Figures: map[string]any{}}}
			miss(r)
			if err := r.result.Err(); (err == nil) != untimed {
				t.Errorf("%s was late in a run with Untimed %v, and the error is %v", name, untimed, err)
			}
		}
	}
}

// A stage is a cluster of one shard, as outages see it.
type stage struct {
	down, restarted, cutOff domain.MachineID
}

func (s stage) Awake(id domain.MachineID) bool    { return id != s.down }
func (s stage) Linked(a, b domain.MachineID) bool { return a == b || a != s.cutOff && b != s.cutOff }

func (s stage) Pid(id domain.MachineID) int {
	if id == s.restarted {
		return 2
	}
	return 1
}

func TestOnlyALostMajorityAndASilentDoorAreExcused(t *testing.T) {
	topology := domain.NewTopology([]domain.ShardID{0, 0, 0})
	for s, lost := range map[stage]int{
		{}: 0, {down: 1}: 0, {cutOff: 1}: 0, {restarted: 1}: 0, {down: 1, cutOff: 1}: 0,
		{down: 1, cutOff: 2}: 1, {down: 1, restarted: 2}: 1,
	} {
		o := &outages{silent: map[uint32][]check.Span{}, joined: map[domain.ReplicaID]int{1: 1, 2: 1, 3: 1}}
		for _, now := range []stage{s, s, {}} {
			o.look(topology, now)
		}
		f := o.faults()
		if len(f.NoMajority) != lost || len(f.Silent[1]) != int(s.down) || len(f.Silent[2]) != 0 {
			t.Errorf("%+v excuses %+v", s, f)
		}
		for _, span := range append(f.NoMajority, f.Silent[1]...) {
			if span.To == recording.Never {
				t.Errorf("%+v is excused for ever", s)
			}
		}
	}
}
