package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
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
// After a script's `&` it would inherit an ignored SIGINT, which no shell can trap.
// A signal that is caught has its default action again in a child.
func init() {
	for _, s := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(s) {
			signal.Notify(make(chan os.Signal, 1), s)
		}
	}
}

// stubbornJob has three processes: itself, a child, and a daemon that has left the job's session, lost its parent and
// ignores polite signals. Their ids mean nothing outside it, so they share a lock on a file, which lasts until the last has ended.
const stubbornJob = `
exec 9>alive; flock 9
echo $TOLLGATE_TOKEN >token
sleep 300 &
(setsid sh -c 'trap "" HUP INT QUIT TERM; echo >started; exec sleep 300' &)
wait
`

// nextHolder fails if any of those processes is there, unless as a zombie.
const nextHolder = `test -e alive && flock -n -E 9 alive true`

// A holder is a `tollgate lock` that runs stubbornJob, in a session of its own.
type holder struct {
	*shell
	lock       *exec.Cmd
	supervisor int      // the lock's child
	keyboard   *os.File // nil without a terminal
}

func (h *holder) signal(pid int, s syscall.Signal) { noError(h.t, syscall.Kill(pid, s)) }

func signalLock(s syscall.Signal) func(*holder) {
	return func(h *holder) { h.signal(h.lock.Process.Pid, s) }
}

func signalBoth(signals ...syscall.Signal) func(*holder) {
	return func(h *holder) {
		for _, s := range signals {
			for _, pid := range []int{h.lock.Process.Pid, h.supervisor} { // the lock first, or it would wake its supervisor
				syscall.Kill(pid, s) // the supervisor may have gone
				awaitStateOrEnd(pid, "TZ")
			}
		}
	}
}

func signalGroup(s syscall.Signal) func(*holder) {
	return func(h *holder) { h.signal(-h.lock.Process.Pid, s) }
}

func TestLockLeavesNothingRunningUnderTheNextHolder(t *testing.T) {
	t.Parallel()
	t.Run("in a namespace", func(t *testing.T) {
		needNamespaces(t)
		leaveNothingRunning(t, true)
	})
	t.Run("in none", func(t *testing.T) { leaveNothingRunning(t, false) })
}

func leaveNothingRunning(t *testing.T, inNamespace bool) {
	// Each holder has a session. In the test's, the server would split one holder's share of the processors with all the shells.
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1, OwnSessions: true})
	localtest.Enrol(t, c, "1.1-2")
	const killed = -1
	var cases sync.WaitGroup // they mostly sleep, so they need not take turns on a small machine
	defer cases.Wait()
	tests := map[string]struct {
		fault func(*holder)
		exit  int
		// onlyKernel is set if it takes a namespace.
		onlyKernel bool
	}{
		"SIGTERM":            {signalLock(syscall.SIGTERM), 143, false},
		"SIGHUP":             {signalLock(syscall.SIGHUP), 143, false},
		"SIGQUIT":            {signalLock(syscall.SIGQUIT), 143, false},
		"SIGKILL":            {signalLock(syscall.SIGKILL), killed, false},
		"SIGSTOP":            {signalLock(syscall.SIGSTOP), 5, false},
		"group-SIGKILL":      {signalGroup(syscall.SIGKILL), killed, false},
		"group-SIGSTOP":      {signalGroup(syscall.SIGSTOP), 5, false},
		"supervisor-SIGKILL": {func(h *holder) { h.signal(h.supervisor, syscall.SIGKILL) }, 1, false},
		"supervisor-SIGSTOP": {func(h *holder) {
			h.signal(h.supervisor, syscall.SIGSTOP)
			h.signal(h.lock.Process.Pid, syscall.SIGTERM)
		}, 143, false},
		"lease-ended": {func(h *holder) {
			h.play("$ tollgate end-lease 1/$LOCK $(cat token) >/dev/null 2>&1 || true") // it may have run out
			h.lock.Wait()                                                               // an operator does not wait for the holder to hear
		}, 5, false},
		"both-SIGKILL": {signalBoth(syscall.SIGSTOP, syscall.SIGKILL), killed, true},
		"both-SIGSTOP": {signalBoth(syscall.SIGSTOP), 5, true},
		"all-three-SIGSTOP": {func(h *holder) {
			h.signal(descendantNamed(h.t, h.supervisor, "lock-init"), syscall.SIGSTOP)
			signalBoth(syscall.SIGSTOP)(h)
		}, 5, true},
		"init-SIGKILL": {func(h *holder) { h.signal(descendantNamed(h.t, h.supervisor, "lock-init"), syscall.SIGKILL) }, 1, true},
	}
	for name, test := range tests {
		if test.onlyKernel && !inNamespace {
			continue
		}
		for _, input := range []string{"file", "terminal"} {
			cases.Go(func() {
				t.Run(name+"/"+input, func(t *testing.T) {
					env := []string{"TOLLGATE_CLUSTER=" + c.Dir, "LOCK=" + name + "-" + input}
					if !inNamespace {
						env = append(env, "TOLLGATE_NO_NAMESPACE=1")
					}
					h := startHolder(newShell(t, env...), input == "terminal")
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
	awaitJob(sh, h.lock.Process.Pid)
	h.supervisor = descendantNamed(sh.t, h.lock.Process.Pid, "lock-supervisor")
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

// awaitJob waits until stubbornJob has started all its processes, below an ancestor.
func awaitJob(sh *shell, ancestor int) {
	sh.play("$ eventually 'test -s started'")
	for _, pid := range descendantsOf(ancestor) {
		process, err := os.FindProcess(pid)
		noError(sh.t, err)
		sh.t.Cleanup(func() { process.Kill() })
	}
}

// descendantsOf gives parents before their children.
func descendantsOf(ancestor int) []int {
	found := childrenOf(ancestor)
	for i := 0; i < len(found); i++ {
		found = append(found, childrenOf(found[i])...)
	}
	return found
}

// childrenOf reads the kernel's lists, if it keeps them. To read every process of a busy machine takes a processor from the holders.
func childrenOf(parent int) (children []int) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		all, _ := procfs.AllProcs()
		for _, process := range all {
			if stat, err := process.Stat(); err == nil && stat.PPID == parent {
				children = append(children, stat.PID)
			}
		}
		return children
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", parent))
	for _, thread := range threads {
		list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", parent, thread.Name()))
		for field := range strings.FieldsSeq(string(list)) {
			pid, _ := strconv.Atoi(field)
			children = append(children, pid)
		}
	}
	return children
}

// findDescendant goes by a process's first argument. It returns 0 if there is none.
func findDescendant(ancestor int, name string) int {
	for _, pid := range descendantsOf(ancestor) {
		if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); strings.HasPrefix(string(line), name+"\x00") {
			return pid
		}
	}
	return 0
}

func descendantNamed(t *testing.T, ancestor int, name string) int {
	pid := findDescendant(ancestor, name)
	if pid == 0 {
		t.Fatalf("process %d has no descendant called %s", ancestor, name)
	}
	return pid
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

// logIn starts an interactive shell on a terminal of its own.
func logIn(t *testing.T, sh *shell) (*exec.Cmd, *os.File) {
	bash := exec.Command("bash", "--norc", "--noediting", "-i")
	bash.Dir = sh.dir
	bash.Env = sh.env
	keyboard := startOnTerminal(t, bash)
	t.Cleanup(func() {
		bash.Process.Signal(syscall.SIGHUP)
		bash.Wait()
	})
	return bash, keyboard
}

func TestLockUnderAnInteractiveShell(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1-2")
	login := func(t *testing.T, lock string) (*shell, *exec.Cmd, *os.File) {
		t.Parallel()
		sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "LOCK="+lock, "JOB="+stubbornJob, "HISTFILE=")
		bash, keyboard := logIn(t, sh)
		return sh, bash, keyboard
	}
	const hold = `tollgate lock --as 1.1 $LOCK --ttl 3s -- sh -c "$JOB"`
	const follow = "$ tollgate lock --as 1.2 $LOCK --wait 30s -- sh -c '" + nextHolder + "' 2>/dev/null"

	for name, key := range map[string]string{"interrupt": "\x03", "quit": "\x1c"} {
		t.Run(name, func(t *testing.T) {
			sh, bash, keyboard := login(t, name)
			fmt.Fprintln(keyboard, hold)
			awaitJob(sh, bash.Process.Pid)
			fmt.Fprint(keyboard, key)
			sh.play(follow)
		})
	}
	t.Run("hang up", func(t *testing.T) {
		sh, bash, keyboard := login(t, "hang-up")
		fmt.Fprintln(keyboard, hold)
		awaitJob(sh, bash.Process.Pid)
		noError(t, bash.Process.Signal(syscall.SIGHUP))
		sh.play(follow)
	})
	t.Run("suspend for longer than the lease", func(t *testing.T) {
		sh, bash, keyboard := login(t, "long")
		fmt.Fprintln(keyboard, hold)
		awaitJob(sh, bash.Process.Pid)
		fmt.Fprint(keyboard, "\x1a")
		sh.play(follow)
		fmt.Fprintln(keyboard, "fg; echo $? >code")
		sh.play("$ eventually 'test -s code' && cat code\n5")
	})
	t.Run("type to a lock within a lock", func(t *testing.T) {
		sh, _, keyboard := login(t, "outer")
		fmt.Fprintln(keyboard, `tollgate lock --as 1.1 $LOCK --ttl 1m -- tollgate lock inner --ttl 1m -- sh -c 'echo >started; read line; echo $line >typed'`)
		sh.play("$ eventually 'test -s started'")
		fmt.Fprintln(keyboard, "hello")
		sh.play("$ eventually 'test -s typed' && cat typed\nhello")
	})
	t.Run("suspend, resume and type", func(t *testing.T) {
		sh, bash, keyboard := login(t, "short")
		fmt.Fprintln(keyboard, `tollgate lock --as 1.1 $LOCK --ttl 1m -- sh -c 'echo $$ >pids; read line; echo $line >typed'`)
		sh.play("$ eventually 'test -s pids'")
		fmt.Fprint(keyboard, "\x1a")
		awaitStopped(t, descendantNamed(t, bash.Process.Pid, "sh"))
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
$ tollgate lock --as 1.1 job -- sh -c 'exec 9>alive; flock 9; setsid sleep 300 >/dev/null 2>&1 &'; ` + nextHolder + `

# A job has time to clean up, under its lease.
$ tollgate lock --as 1.1 job -- sh -c 'trap "tollgate put job tidy; exit 0" TERM; touch ready; while :; do sleep 0.1; done' >said 2>/dev/null &
$ eventually 'test -e ready' && kill -HUP $! && wait $! && cat said
wrote version 1 of job

# nohup works.
$ nohup tollgate lock --as 1.1 job -- sh -c 'touch held; until test -e go; do sleep 0.1; done; kill -HUP $$; echo alive' >said 2>&1 &
$ eventually 'test -e held' && kill -HUP $! && sleep 0.3 && touch go && wait $! && cat said
alive

# A child that the lock inherited from a shell is not the job's.
$ bash -c 'sleep 300 >/dev/null 2>&1 & echo $! >other; exec tollgate lock --no-namespace --as 1.1 job -- sh -c "kill -KILL \$PPID; sleep 300"'
tollgate: the command's supervisor ended (signal: killed), so the command was stopped
[exit 1]
$ grep -c ') S' /proc/$(cat other)/stat && kill $(cat other)
1

# With the lock and the supervisor both killed, the kernel still kills the first process of a job that has no namespace.
$ tollgate lock --no-namespace --as 1.1 last -- sh -c 'echo $PPID >parent; echo $$ >first; exec sleep 300' & disown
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
	lock := exec.Command("bash", "-c", `exec tollgate lock --as 1.1 $LOCK --ttl $0 -- sh -c 'echo $TOLLGATE_TOKEN; read line; exit 7'`, ttl.String())
	lock.Env = sh.env
	lock.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	in, err := lock.StdinPipe()
	noError(t, err)
	out, err := lock.StdoutPipe()
	noError(t, err)
	noError(t, lock.Start())
	defer lock.Wait()
	defer lock.Process.Kill()
	var token int
	_, err = fmt.Fscan(out, &token)
	job, supervisor := findDescendant(lock.Process.Pid, "sh"), findDescendant(lock.Process.Pid, "lock-supervisor")
	if err != nil || job == 0 || supervisor == 0 {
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
