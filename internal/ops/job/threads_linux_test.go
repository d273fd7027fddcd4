//go:build heavy

package job

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// The test runs itself again as the job, whose last thread of thousands starts a child.
func TestALaterThreadsChildIsKilledBeforeAShortLeaseEnds(t *testing.T) {
	const inside, threads, lease = "TOLLGATE_TEST_THREADS", 9000, 100 * time.Millisecond
	if os.Getenv(inside) != "" {
		locked := make(chan bool)
		for range threads {
			go func() {
				runtime.LockOSThread()
				locked <- true
				time.Sleep(time.Minute)
			}()
			<-locked
		}
		child := exec.Command("sleep", "60")
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		fmt.Println(child.Process.Pid)
		time.Sleep(time.Minute)
		return
	}
	if err := adoptOrphans(); err != nil {
		t.Fatal(err)
	}
	t.Setenv(inside, "1")
	job := exec.Command(os.Args[0], "-test.run", t.Name())
	output, err := job.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := job.Start(); err != nil {
		t.Fatal(err)
	}
	defer killDescendants(nil)
	var child int
	if _, err := fmt.Fscan(output, &child); err != nil {
		t.Fatal(err)
	}

	// Time for which other programs keep this thread from a processor is not counted. The job's own
	// threads cannot do that, since they sleep until the job is killed, which must come after the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var took time.Duration
	for queued, began := timeQueued(), time.Now(); took == 0; {
		_, err := walkDescendants(nil, func(pid int) {
			_ = syscall.Kill(pid, syscall.SIGKILL)
			if pid == child {
				took = time.Since(began) - (timeQueued() - queued)
			} else if pid == job.Process.Pid && took == 0 {
				t.Error("the job was killed before its child, which woke all its threads")
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if took > lease/10 {
		t.Errorf("the child was killed after %v, and a lease of %v leaves %v", took, lease, lease/10)
	}
}

// timeQueued returns how long this thread has waited for a processor, or 0 if the kernel does not say.
func timeQueued() (queued time.Duration) {
	stat, _ := os.ReadFile("/proc/thread-self/schedstat")
	_, _ = fmt.Sscan(string(stat), new(int64), &queued)
	return queued
}
