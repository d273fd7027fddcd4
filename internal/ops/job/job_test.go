package job

import (
	"context"
	"encoding/gob"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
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

// The supervisor has been slow to start. Its first order's time has passed, and the lease has been renewed since.
func TestASupervisorThatStartsLateGoesByTheNewestOrder(t *testing.T) {
	const inside = "TOLLGATE_TEST_SUPERVISOR"
	if os.Getenv(inside) != "" {
		if err := Supervise("3"); err != nil {
			t.Fatal(err)
		}
		return
	}
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	syscall.CloseOnExec(ends[0])
	holderEnd, supervisorEnd := os.NewFile(uintptr(ends[0]), "holder"), os.NewFile(uintptr(ends[1]), "supervisor")
	defer holderEnd.Close()
	defer supervisorEnd.Close()
	encoder := gob.NewEncoder(holderEnd)
	if err := errors.Join(encoder.Encode(Command{Path: "/bin/sh", Args: []string{"sh", "-c", "exit 7"}}),
		encoder.Encode(order{KillAt: machineClock()}), encoder.Encode(order{KillAt: machineClock() + time.Hour})); err != nil {
		t.Fatal(err)
	}

	supervisor := exec.Command(os.Args[0], "-test.run", t.Name())
	supervisor.Env = append(os.Environ(), inside+"=1")
	supervisor.ExtraFiles = []*os.File{supervisorEnd}
	if output, err := supervisor.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var r report
	if err := gob.NewDecoder(holderEnd).Decode(&r); err != nil || r.Status.ExitStatus() != 7 {
		t.Errorf("it reported %+v, with error %v", r, err)
	}
}
