package job

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

func TestALargeJobIsKilledEarlierOnceItsLeaseIsOverdue(t *testing.T) {
	o := order{DoubtAt: 5 * time.Second, KillAt: 10 * time.Second}
	for c, want := range map[census]time.Duration{
		{processes: 5000, took: 200 * time.Millisecond, endedAt: 6 * time.Second}: 9200 * time.Millisecond,
		{processes: 5000, took: 200 * time.Millisecond, endedAt: 4 * time.Second}: o.KillAt, // it has been renewed since
		{processes: 3, took: 200 * time.Millisecond, endedAt: 6 * time.Second}:    o.KillAt,
	} {
		if got := c.killAt(o); got != want {
			t.Errorf("after %+v the job is killed at %v, want %v", c, got, want)
		}
	}
}

func TestALargeJobIsHaltedBeforeAnyOfItIsKilled(t *testing.T) {
	shorttest.Skip(t)
	if !inOwnProcess(t) { // since a supervisor leaves its session
		return
	}
	started, orders := filepath.Join(t.TempDir(), "started"), make(chan order, 1)
	orders <- order{DoubtAt: machineClock() + time.Hour, KillAt: machineClock() + 2*time.Hour}
	go func() {
		for _, err := os.Stat(started); err != nil && t.Context().Err() == nil; _, err = os.Stat(started) {
			time.Sleep(10 * time.Millisecond)
		}
		overdue := order{DoubtAt: machineClock(), KillAt: machineClock() + time.Hour}
		for range 5 { // so the supervisor has been round its loop
			orders <- overdue
		}
		overdue.KillAt = machineClock()
		orders <- overdue
	}()
	defer killDescendants(nil)
	script := `for i in $(seq 150); do sleep 600 & done; : >"$0"; wait`
	if r, err := new(supervisor).watch(Command{Path: "/bin/sh", Args: []string{"sh", "-c", script, started}, Env: os.Environ()}, orders); !r.OutOfTime {
		t.Fatalf("the job ends with %+v: %v", r, err)
	}
	pids, err := descendants()
	if len(pids) < 150 {
		t.Fatalf("%d processes are left: %v", len(pids), err)
	}
	for deadline := time.Now().Add(30 * time.Second); len(pids) > 0; {
		process, _ := procfs.NewProc(pids[0])
		if stat, _ := process.Stat(); stat.State == "T" {
			pids = pids[1:]
		} else if time.Now().After(deadline) {
			t.Fatalf("process %d is in state %q", pids[0], stat.State)
		}
	}
}

// inOwnProcess runs the test again in another process, unless this is that one.
func inOwnProcess(t *testing.T) bool {
	const inside = "TOLLGATE_TEST_SUPERVISOR"
	if os.Getenv(inside) != "" {
		return true
	}
	t.Setenv(inside, "1")
	if output, err := exec.Command(os.Args[0], "-test.run", t.Name()).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	return false
}
