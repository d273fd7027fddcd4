package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"
	"github.com/prometheus/procfs"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Under nohup, every child would inherit an ignored SIGHUP, which `tollgate lock` respects.
// A signal that is caught has its default action again in a child.
func init() {
	if signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
}

// stubbornJob writes down its processes: itself, a child, and a daemon that has
// left the job's session, lost its parent and ignores polite signals.
const stubbornJob = `
echo $$ >>pids
echo $TOLLGATE_TOKEN >token
sleep 300 &
echo $! >>pids
(setsid sh -c 'trap "" HUP INT QUIT TERM; echo $$ >>pids; echo $0 >parent; exec sleep 300' $PPID &)
wait
`

// nextHolder fails if any of those processes is there, unless as a zombie.
const nextHolder = `for pid in $(cat pids); do grep -s ") [^Z]" /proc/$pid/stat && exit 9; done; true`

// A holder is a `tollgate lock` that runs stubbornJob, in a session of its own.
type holder struct {
	*shell
	lock       *exec.Cmd
	supervisor int      // the job's parent
	keyboard   *os.File // nil without a terminal
}

func (h *holder) signal(pid int, s syscall.Signal) { noError(h.t, syscall.Kill(pid, s)) }

func signalLock(s syscall.Signal) func(*holder) {
	return func(h *holder) { h.signal(h.lock.Process.Pid, s) }
}

func signalGroup(s syscall.Signal) func(*holder) {
	return func(h *holder) { h.signal(-h.lock.Process.Pid, s) }
}

func TestLockLeavesNothingRunningUnderTheNextHolder(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1-2")
	const killed = -1
	var cases sync.WaitGroup // they mostly sleep, so they need not take turns on a small machine
	defer cases.Wait()
	for name, test := range map[string]struct {
		fault func(*holder)
		exit  int
	}{
		"SIGTERM":            {signalLock(syscall.SIGTERM), 143},
		"SIGHUP":             {signalLock(syscall.SIGHUP), 143},
		"SIGQUIT":            {signalLock(syscall.SIGQUIT), 143},
		"SIGKILL":            {signalLock(syscall.SIGKILL), killed},
		"SIGSTOP":            {signalLock(syscall.SIGSTOP), 5},
		"group-SIGKILL":      {signalGroup(syscall.SIGKILL), killed},
		"group-SIGSTOP":      {signalGroup(syscall.SIGSTOP), 5},
		"supervisor-SIGKILL": {func(h *holder) { h.signal(h.supervisor, syscall.SIGKILL) }, 1},
		"supervisor-SIGSTOP": {func(h *holder) {
			h.signal(h.supervisor, syscall.SIGSTOP)
			h.signal(h.lock.Process.Pid, syscall.SIGTERM)
		}, 143},
		"lease-ended": {func(h *holder) {
			h.play("$ tollgate end-lease 1/$LOCK $(cat token) >/dev/null")
			h.lock.Wait() // an operator does not wait for the holder to hear
		}, 5},
	} {
		for _, input := range []string{"file", "terminal"} {
			cases.Go(func() {
				t.Run(name+"/"+input, func(t *testing.T) {
					h := startHolder(newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "LOCK="+name+"-"+input), input == "terminal")
					test.fault(h)
					h.play("$ tollgate lock --as 1.2 $LOCK --wait 30s -- sh -c '" + nextHolder + "' 2>/dev/null")
					syscall.Kill(-h.lock.Process.Pid, syscall.SIGCONT)
					h.lock.Wait()
					if got := h.lock.ProcessState.ExitCode(); got != test.exit {
						t.Errorf("exit code %d, want %d", got, test.exit)
					}
				})
			})
		}
	}
}

// Each step starts the next in the background, and ends. The crowd makes a look at every process slow.
func TestLockKillsAJobThatKeepsChangingItsProcess(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1-2")
	for range 500 {
		bystander := exec.Command("sleep", "300")
		noError(t, bystander.Start())
		t.Cleanup(func() {
			bystander.Process.Kill()
			bystander.Wait()
		})
	}
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, `STEP=[ -e stop ] || { echo >>log; sh -c "$STEP" & }`).play(`
# On a busy machine so short a lease may run out, even before the job begins. The lock may end for no other reason.
$ hold() { tollgate lock --as 1.1 job --ttl 2s -- sh -c 'sh -c "$STEP"; sleep 300' >said 2>&1 & until test -s log || ! kill -0 $! 2>/dev/null; do sleep 0.05; done; }
$ ranOut() { test $1 = 5 && grep -qE 'lease lost: it ((ran out before it could be renewed|was about to run out); the command was stopped|ended before the command could start)$' said || { echo "exit $1"; cat said; false; }; }
$ for try in {1..5}; do hold; test -s log && break; wait $!; ranOut $? || break; done; test -s log || cat said
$ { kill -9 $!; wait $!; code=$?; } 2>/dev/null; test $code = 137 || ranOut $code
$ tollgate lock --as 1.2 job --wait 30s -- sh -c 'cp log before; sleep 0.5; touch stop; cmp log before' 2>/dev/null
`)
}

// The script's process group is orphaned, as under cron.
func TestTheEndOfALocksCommandHangsUpOnNobody(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, `SCRIPT=
		sleep 300 >/dev/null 2>&1 &
		kill -STOP $!
		until grep -q ') T' /proc/$!/stat; do sleep 0.05; done
		tollgate lock --as 1.1 job -- sh -c 'until test "$(cut -d" " -f6 /proc/$PPID/stat)" = $PPID || test $((n += 1)) = 100; do sleep 0.05; done'
		grep -o ') T' /proc/$!/stat
		disown; kill -9 $!`).play(`
$ setsid -w bash -c "$SCRIPT"
) T
`)
}

func startHolder(sh *shell, onTerminal bool) *holder {
	h := &holder{shell: sh}
	h.lock = exec.Command("bash", "-c", `exec tollgate lock --as 1.1 $LOCK --ttl 3s -- sh -c "$0"`, stubbornJob)
	h.lock.Dir = sh.dir
	h.lock.Env = sh.env
	if onTerminal {
		h.keyboard = startOnTerminal(sh.t, h.lock)
	} else {
		h.lock.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		noError(sh.t, h.lock.Start())
	}
	sh.t.Cleanup(func() {
		h.lock.Process.Kill()
		h.lock.Wait()
	})
	h.supervisor = awaitJob(sh)
	return h
}

// startOnTerminal starts a session on a new pseudo-terminal, and returns its keyboard.
func startOnTerminal(t *testing.T, cmd *exec.Cmd) *os.File {
	keyboard, err := pty.Start(cmd)
	noError(t, err)
	t.Cleanup(func() { keyboard.Close() })
	go io.Copy(io.Discard, keyboard)
	return keyboard
}

// awaitJob waits until stubbornJob has started all its processes, and returns its parent.
func awaitJob(sh *shell) int {
	sh.play("$ eventually 'test -s parent'")
	var processes []*os.Process
	for _, pid := range readPids(sh, "pids") {
		process, err := os.FindProcess(pid)
		noError(sh.t, err)
		processes = append(processes, process)
	}
	sh.t.Cleanup(func() {
		for _, process := range processes {
			process.Kill()
		}
	})
	return readPids(sh, "parent")[0]
}

func readPids(sh *shell, file string) (pids []int) {
	for _, field := range strings.Fields(read(sh.t, filepath.Join(sh.dir, file))) {
		pid, err := strconv.Atoi(field)
		noError(sh.t, err)
		pids = append(pids, pid)
	}
	return pids
}

func awaitStopped(t *testing.T, pid int) {
	for range 3000 {
		process, err := procfs.NewProc(pid)
		noError(t, err)
		stat, err := process.Stat()
		noError(t, err)
		if stat.State == "T" {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Fatalf("process %d did not stop", pid)
}

func TestLockUnderAnInteractiveShell(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1-2")
	login := func(t *testing.T, lock string) (*shell, *exec.Cmd, *os.File) {
		t.Parallel()
		sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "LOCK="+lock, "JOB="+stubbornJob, "HISTFILE=")
		bash := exec.Command("bash", "--norc", "--noediting", "-i")
		bash.Dir = sh.dir
		bash.Env = sh.env
		keyboard := startOnTerminal(t, bash)
		t.Cleanup(func() {
			bash.Process.Signal(syscall.SIGHUP)
			bash.Wait()
		})
		return sh, bash, keyboard
	}
	const hold = `tollgate lock --as 1.1 $LOCK --ttl 3s -- sh -c "$JOB"`
	const follow = "$ tollgate lock --as 1.2 $LOCK --wait 30s -- sh -c '" + nextHolder + "' 2>/dev/null"

	for name, key := range map[string]string{"interrupt": "\x03", "quit": "\x1c"} {
		t.Run(name, func(t *testing.T) {
			sh, _, keyboard := login(t, name)
			fmt.Fprintln(keyboard, hold)
			awaitJob(sh)
			fmt.Fprint(keyboard, key)
			sh.play(follow)
		})
	}
	t.Run("hang up", func(t *testing.T) {
		sh, bash, keyboard := login(t, "hang-up")
		fmt.Fprintln(keyboard, hold)
		awaitJob(sh)
		noError(t, bash.Process.Signal(syscall.SIGHUP))
		sh.play(follow)
	})
	t.Run("suspend for longer than the lease", func(t *testing.T) {
		sh, _, keyboard := login(t, "long")
		fmt.Fprintln(keyboard, hold)
		awaitJob(sh)
		fmt.Fprint(keyboard, "\x1a")
		sh.play(follow)
		fmt.Fprintln(keyboard, "fg; echo $? >code")
		sh.play("$ eventually 'test -s code' && cat code\n5")
	})
	t.Run("suspend, resume and type", func(t *testing.T) {
		sh, _, keyboard := login(t, "short")
		fmt.Fprintln(keyboard, `tollgate lock --as 1.1 $LOCK --ttl 1m -- sh -c 'echo $$ >pids; read line; echo $line >typed'`)
		sh.play("$ eventually 'test -s pids'")
		fmt.Fprint(keyboard, "\x1a")
		awaitStopped(t, readPids(sh, "pids")[0])
		fmt.Fprintln(keyboard, "fg; echo $? >code\nhello")
		sh.play("$ eventually 'test -s code' && cat typed code\nhello\n0")
	})
}

func TestLockTreatsItsJobAsAShellWould(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1-2")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
# The job has the caller's files, and no others.
$ tollgate lock --as 1.1 job -- sh -c 'echo three >&3' 3>file; cat file
three
$ ls /proc/self/fd >files; tollgate lock --as 1.1 job -- ls /proc/self/fd | diff files -

# An inner lock's token replaces an outer one's.
$ tollgate lock --as 1.1 outer -- tollgate lock inner -- printenv TOLLGATE_RESOURCE
inner

# A job that cannot start says why.
$ chmod +x file; tollgate lock --as 1.1 job -- ./file
tollgate: ... ./file: exec format error
[exit 1]

# What a finished job left behind is gone before the lease is.
$ tollgate lock --as 1.1 job -- sh -c 'setsid sleep 300 >/dev/null 2>&1 & echo $! >pids'; ` + nextHolder + `

# A job has time to clean up, under its lease.
$ tollgate lock --as 1.1 job -- sh -c 'trap "tollgate put job tidy; exit 0" TERM; touch ready; while :; do sleep 0.1; done' >said 2>/dev/null &
$ eventually 'test -e ready' && kill -HUP $! && wait $! && cat said
wrote version 1 of job

# nohup works.
$ nohup tollgate lock --as 1.1 job -- sh -c 'touch held; until test -e go; do sleep 0.1; done; kill -HUP $$; echo alive' >said 2>&1 &
$ eventually 'test -e held' && kill -HUP $! && sleep 0.3 && touch go && wait $! && cat said
alive

# A child that the lock inherited from a shell is not the job's.
$ bash -c 'sleep 300 >/dev/null 2>&1 & echo $! >other; exec tollgate lock --as 1.1 job -- sh -c "kill -KILL \$PPID; sleep 300"'
tollgate: the command's supervisor ended (signal: killed), so the command was stopped
[exit 1]
$ grep -c ') S' /proc/$(cat other)/stat && kill $(cat other)
1

# With the lock and the supervisor both killed, the kernel still kills the job's first process.
$ tollgate lock --as 1.1 last -- sh -c 'echo $PPID >parent; echo $$ >first; exec sleep 300' & disown
$ eventually 'test -s first' && kill -STOP $! && kill -KILL $(cat parent) $! && eventually '! grep ") [^Z]" /proc/$(cat first)/stat'
`)
}

func TestLockNeverWaitsForItself(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1-2")
	_, err := localtest.Operator(t, c).DeclarePool(t.Context(), client.Resource{Owner: 1, Name: "pair"}, 2)
	noError(t, err)
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "lock=tollgate lock --ttl 1m --wait 1m").play(`
$ $lock --as 1.1 job -- $lock job -- echo ran
tollgate: refused (busy): this command already runs under a lock on job, ...
...
[exit 1]

# Another spelling, another terminal and a lock in between change nothing.
$ $lock --as 1.1 job -- $lock other -- $lock --as 1.2 1/job -- echo ran
tollgate: refused (busy): this command already runs under a lock on 1/job, ...
...
[exit 1]

# A pool can be taken as often as it has slots.
$ $lock --as 1.1 pair -- $lock pair -- echo ran
ran
$ $lock --as 1.1 pair -- $lock pair -- $lock pair -- echo ran
tollgate: refused (busy): this command already runs under a lock on pair, ...
...
[exit 1]

# An environment that has outlived its lease stops nothing.
$ TOLLGATE_ENCLOSING=$($lock --as 1.1 job -- printenv TOLLGATE_ENCLOSING) $lock --as 1.1 job -- echo ran
ran
`)
}

// The cluster drops a silent waiter by itself, so the message is what shows that the waiter left.
func TestASignalledWaiterLeavesTheQueue(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	holder := localtest.Dial(t, c, "1.1", client.Config{})
	for _, signal := range []string{"INT", "TERM", "HUP", "QUIT"} {
		_, err := holder.Acquire(t.Context(), client.Resource{Name: signal}, client.LeaseOptions{TTL: time.Minute})
		noError(t, err)
		newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "SIGNAL="+signal).play(`
$ tollgate lock --as 1.1 $SIGNAL -- true 2>said &
$ eventually 'grep waiting said' && kill -$SIGNAL $!; wait $!; grep -c 'gave up waiting' said
1
$ eventually 'tollgate holders 1/$SIGNAL | grep "0 waiting"'
`)
	}
}

// The client's margin leaves nothing of so short a lease.
func TestLockAsksAgainIfItsLeaseEndsBeforeItsCommandStarts(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate lock --as 1.1 job --ttl 5ms -- echo ran
job: lease lost: it ended before the command could start; asking again
job: lease lost: it ended before the command could start; asking again
tollgate: job: lease lost: it ended before the command could start
[exit 5]
`)
}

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
