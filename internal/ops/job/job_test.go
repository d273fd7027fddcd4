package job

import (
	"context"
	"encoding/gob"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

// The tests on real processes are in cmd/tollgate, whose program is the supervisor.

type fixedLease struct{ expiry time.Time }

func (l fixedLease) Expiry() time.Time        { return l.expiry }
func (l fixedLease) Context() context.Context { return context.Background() }

func TestTheKillIsOrderedBeforeTheLeaseEnds(t *testing.T) {
	supervisorEnd, holderEnd, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer supervisorEnd.Close()
	defer holderEnd.Close()
	self, _ := os.FindProcess(os.Getpid())
	lease := fixedLease{time.Now().Add(time.Hour)}
	expiry := machineClock() + time.Hour
	go sendOrders(t.Context(), context.Background(), holderEnd, self, lease, Command{})

	decoder := gob.NewDecoder(supervisorEnd)
	if err := decoder.Decode(new(Command)); err != nil {
		t.Fatal(err)
	}
	first := <-readOrders(decoder)
	if lead := expiry - first.KillAt; lead < 250*time.Millisecond || lead > time.Minute {
		t.Errorf("the job is to be killed %v before its lease ends", lead)
	}
}

// A lateLease has a moment left when it is first asked, and has been renewed by the next time.
type lateLease struct {
	fixedLease
	asked bool
}

func (l *lateLease) Expiry() time.Time {
	if !l.asked {
		l.asked = true
		return time.Now().Add(time.Millisecond)
	}
	return l.expiry
}

func TestALeaseThatCameLateGetsItsWholeLeadOnceRenewed(t *testing.T) {
	supervisorEnd, holderEnd, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer supervisorEnd.Close()
	defer holderEnd.Close()
	self, _ := os.FindProcess(os.Getpid())
	lease := &lateLease{fixedLease: fixedLease{time.Now().Add(time.Hour)}}
	expiry := machineClock() + time.Hour
	go sendOrders(t.Context(), context.Background(), holderEnd, self, lease, Command{})

	decoder := gob.NewDecoder(supervisorEnd)
	if err := decoder.Decode(new(Command)); err != nil {
		t.Fatal(err)
	}
	for o := range readOrders(decoder) {
		if lead := expiry - o.KillAt; lead < 250*time.Millisecond {
			t.Fatalf("the job is to be killed %v before its lease ends", lead)
		} else if lead < time.Minute { // this order follows the renewal
			return
		}
	}
	t.Fatal("no order followed the renewal")
}

// insideSupervisor is set for the process that supervise starts.
const insideSupervisor = "TOLLGATE_TEST_SUPERVISOR"

// supervise runs the test again as a supervisor, which has these orders, and fails unless its job ran to the end.
func supervise(t *testing.T, orders ...order) {
	t.Helper()
	shorttest.Skip(t)
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	syscall.CloseOnExec(ends[0])
	holderEnd, supervisorEnd := os.NewFile(uintptr(ends[0]), "holder"), os.NewFile(uintptr(ends[1]), "supervisor")
	defer holderEnd.Close()
	defer supervisorEnd.Close()
	encoder := gob.NewEncoder(holderEnd)
	err = encoder.Encode(Command{Path: "/bin/sh", Args: []string{"sh", "-c", "exit 7"}})
	for _, o := range orders {
		err = errors.Join(err, encoder.Encode(o))
	}
	if err != nil {
		t.Fatal(err)
	}

	supervisor := exec.Command(os.Args[0], "-test.run", t.Name())
	supervisor.Env = append(os.Environ(), insideSupervisor+"=1")
	supervisor.ExtraFiles = []*os.File{supervisorEnd}
	if output, err := supervisor.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var r report
	if err := gob.NewDecoder(holderEnd).Decode(&r); err != nil || r.Status.ExitStatus() != 7 {
		t.Errorf("it reported %+v, with error %v", r, err)
	}
}

// The supervisor has been slow to start. Its first order's time has passed, and the lease has been renewed since.
func TestASupervisorThatStartsLateGoesByTheNewestOrder(t *testing.T) {
	if os.Getenv(insideSupervisor) == "" {
		supervise(t, order{KillAt: machineClock()}, order{KillAt: machineClock() + time.Hour})
	} else if err := beHelper("3"); err != nil {
		t.Fatal(err)
	}
}

// The job may have left no room for another thread, and the runtime dies if it cannot make one.
func TestASupervisorNeedsNoNewThreadOnceItsJobHasStarted(t *testing.T) {
	if os.Getenv(insideSupervisor) == "" {
		supervise(t, order{KillAt: machineClock() + time.Hour})
		return
	}
	if err := beHelper("3"); err != nil {
		t.Fatal(err)
	}
	threads := pprof.Lookup("threadcreate")
	before := threads.Count()
	var blocked sync.WaitGroup
	for range 4 {
		blocked.Go(func() {
			_, _ = unix.Poll(nil, 100) // which keeps a thread for 100 ms
			runtime.GC()
		})
	}
	blocked.Wait()
	if after := threads.Count(); after != before {
		t.Errorf("it had %d threads, and came to need %d", before, after)
	}
}
