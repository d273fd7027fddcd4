package main

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestALockThatIsPausedPastItsLeaseReportsAFinishedJob(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1-2")
	for name, test := range map[string]struct {
		pause
		exit int
	}{
		"alone":               {exit: 7},
		"with-its-supervisor": {pause: pause{supervisorToo: true}, exit: 5},
		"past-a-renewal":      {pause: pause{late: true}, exit: 5},
		"ended-meanwhile":     {pause: pause{late: true, ended: true}, exit: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, ttl := range []time.Duration{3 * time.Second, 10 * time.Second, 30 * time.Second} {
				exit, inTime := finishWhilePaused(newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "LOCK="+name), ttl, test.pause)
				if inTime {
					if exit != test.exit {
						t.Errorf("exit code %d, want %d", exit, test.exit)
					}
					return
				}
			}
			t.Skip("this machine is too busy to end a job well within its lease")
		})
	}
}

type pause struct {
	supervisorToo bool
	late          bool // the job ends after a renewal was due, which might have told the lock that its lease was ended
	ended         bool // an operator does end it
}

// finishWhilePaused lets a job exit with 7 while its lock is stopped, and resumes the lock once the lease is over.
// The exit code means something only if all went fast enough for the job to have ended well within the lease.
func finishWhilePaused(sh *shell, ttl time.Duration, p pause) (exit int, inTime bool) {
	t, began := sh.t, time.Now()
	lock := exec.Command("bash", "-c", `exec tollgate lock --as 1.1 $LOCK --ttl $0 -- sh -c 'echo $$ $PPID $TOLLGATE_TOKEN; read line; exit 7'`, ttl.String())
	lock.Env = sh.env
	lock.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	in, err := lock.StdinPipe()
	noError(t, err)
	out, err := lock.StdoutPipe()
	noError(t, err)
	noError(t, lock.Start())
	defer lock.Wait()
	defer lock.Process.Kill()
	var job, supervisor, token int
	if _, err := fmt.Fscan(out, &job, &supervisor, &token); err != nil {
		if time.Since(began) < ttl/3 {
			t.Fatalf("the job did not start: %v", err)
		}
		return 0, false
	}

	paused, last := []int{lock.Process.Pid}, supervisor
	if p.supervisorToo {
		paused = append(paused, supervisor)
		last = job
	}
	for _, pid := range paused {
		syscall.Kill(pid, syscall.SIGSTOP)
		awaitStateOrEnd(pid, "TZ")
	}
	if p.ended {
		sh.play(fmt.Sprintf("$ tollgate end-lease 1/$LOCK %d >/dev/null 2>&1 || true", token)) // it may have run out
	}
	if p.late {
		time.Sleep(ttl * 7 / 10)
	}
	in.Close()
	awaitStateOrEnd(last, "Z")
	inTime = p.late || time.Since(began) < ttl/3
	sh.play("$ tollgate lock --as 1.2 $LOCK --ttl 1m -- true 2>/dev/null")
	for _, pid := range paused {
		syscall.Kill(pid, syscall.SIGCONT)
	}
	lock.Wait()
	return lock.ProcessState.ExitCode(), inTime
}

// awaitStateOrEnd waits until every thread of a process is in one of some states, or it is gone.
func awaitStateOrEnd(pid int, states string) {
	for waiting := true; waiting; time.Sleep(5 * time.Millisecond) {
		waiting = false
		threads, _ := procfs.AllThreads(pid)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && !strings.Contains(states, stat.State) {
				waiting = true
			}
		}
	}
}
