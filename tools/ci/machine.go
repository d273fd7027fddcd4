package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// scratch is the folder that .ci/run made for this run, and removes after it.
var scratch = os.Getenv("CI_SCRATCH")

func programOf(v variant) string { return filepath.Join(scratch, v.String(), "tollgate") }

var fileName = strings.NewReplacer("/", "-", ":", "-").Replace

// ownNetwork runs the rest of a command with a loopback of its own, and no other network.
var ownNetwork = []string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "lane"}

// ownProcesses runs the rest of a command so that nothing which it starts outlives it, and so that it dies first if memory runs out.
var ownProcesses = []string{"unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", `echo 1000 >/proc/self/oom_score_adj; "$@"; exit`, "lane"}

// A machine runs jobs as processes.
type machine struct {
	cores     []int
	isolate   []string // ownNetwork, if that is allowed here
	contain   []string // ownProcesses, likewise
	logs      string
	test2json string
	started   atomic.Int64

	probe  probe
	probed *os.File // on the lanes' disk
}

func newMachine(logs string) (m *machine, err error) {
	if scratch == "" {
		return nil, errors.New("start this with .ci/run")
	}
	m = &machine{logs: logs}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("find the cores: %w", err)
	}
	for core := 0; len(m.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, core)
		}
	}
	m.isolate = ifAllowed(ownNetwork, "network")
	m.contain = ifAllowed(ownProcesses, "table of processes")
	m.probed, err = os.Create(filepath.Join(scratch, "probe"))
	if err != nil {
		return nil, err
	}
	path, err := exec.Command("go", "tool", "-n", "test2json").Output()
	if err != nil {
		return nil, fmt.Errorf("find test2json: %w", err)
	}
	m.test2json = strings.TrimSpace(string(path))
	if logs == "" {
		m.logs, err = os.MkdirTemp("", "tollgate-ci-")
		return m, err
	}
	return m, os.MkdirAll(logs, 0o755)
}

// ifAllowed returns a command's prefix, or nothing if it does not work here.
func ifAllowed(prefix []string, what string) []string {
	if output, err := exec.Command(prefix[0], slices.Concat(prefix[1:], []string{"true"})...).CombinedOutput(); err != nil {
		fmt.Printf("== the lanes share one %s, since they cannot have their own: %v: %s\n", what, err, output)
		return nil
	}
	return prefix
}

// sync writes a block in place, as a replica does to its log.
func (m *machine) sync() error {
	if _, err := m.probed.WriteAt(make([]byte, 4096), 0); err != nil {
		return err
	}
	return unix.Fdatasync(int(m.probed.Fd()))
}

func (m *machine) run(ctx context.Context, l lane) (r result) {
	number := m.started.Add(1)
	r.log = filepath.Join(m.logs, fmt.Sprintf("%03d-%.150s.log", number, fileName(l.name())))
	// The path is short, for the sockets that tests put there, and open to all, for PostgreSQL.
	folder := filepath.Join(scratch, fmt.Sprint(number))
	if err := errors.Join(os.Mkdir(folder, 0o755), os.Chmod(folder, os.ModeSticky|0o777)); err != nil {
		r.failure = err.Error()
		return r
	}
	defer func() { _ = os.RemoveAll(folder) }() // .ci/run tries again at its end
	log, err := os.Create(r.log)
	if err != nil {
		r.failure = err.Error()
		return r
	}
	defer log.Close()

	cmd := m.command(ctx, l, folder)
	cmd.Stdout = log
	cmd.Stderr = log
	before := m.probe.read()
	exit := cmd.Run()
	r.sync = m.probe.read().meanSince(before)
	if cmd.ProcessState != nil {
		_ = cmd.Cancel() // what it left behind must not share the next job's cores. Mostly there is nothing
		r.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		r.written = 512 * int64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Oublock)
	}
	if err := m.judge(&r, l.job, exit, folder); err != nil {
		r.failure = err.Error()
	}
	return r
}

func (m *machine) command(ctx context.Context, l lane, folder string) *exec.Cmd {
	args := []string{"taskset", "-c", coreList(l.cpus)}
	if !l.online {
		args = append(args, m.isolate...)
	}
	if l.kind == known {
		args = append(args, m.contain...)
	}
	args = append(args, l.command...)
	if l.suite != nil {
		args = append(args, l.suite.command(len(l.cpus))...)
	}
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if l.suite != nil && l.suite.binary != "" {
		cmd.Dir = l.suite.packages[0]
	}
	cmd.Env = append(cmd.Environ(), "TMPDIR="+folder)
	if slices.Contains(args, "-race") {
		cmd.Env = append(cmd.Env, "CGO_ENABLED=1")
	}
	if l.suite != nil {
		cmd.Env = append(cmd.Env, l.suite.environment(folder)...)
	}
	return cmd
}

func coreList(cores []int) string {
	var words []string
	for _, core := range cores {
		words = append(words, strconv.Itoa(core))
	}
	return strings.Join(words, ",")
}

// command has a timeout only to end a hang.
func (s *suite) command(cores int) []string {
	flags := append([]string{"count=1", "timeout=" + s.timeout.String()}, s.flags...)
	if s.run != "" {
		flags = append(flags, "run="+s.run)
	}
	if s.skip != "" {
		flags = append(flags, "skip="+s.skip)
	}
	args := function("step_test")
	prefix := "-"
	switch {
	case s.binary != "":
		args = []string{s.binary, "-test.v=test2json", "-test.paniconexit0"}
		prefix = "-test."
	case len(s.packages) > 0:
		args = append([]string{"go", "test"}, s.variant.flags()...)
		for _, dir := range s.packages {
			args = append(args, "./"+dir)
		}
	}
	if s.binary == "" {
		flags = append(flags, "json", fmt.Sprint("p=", max(cores/packageCores, 2)))
	}
	if len(s.packages) != 1 && cores > packageCores {
		// Otherwise each package would take the whole lane for its own, and a simulation would starve its neighbour's servers.
		flags = append(flags, fmt.Sprint("cpu=", packageCores), fmt.Sprint("parallel=", packageCores))
	}
	for _, flag := range flags {
		args = append(args, prefix+flag)
	}
	return args
}

func (s *suite) environment(folder string) []string {
	if len(s.packages) == 0 {
		return nil // the README's command builds the program for itself
	}
	env := []string{"TOLLGATE_TEST_BINARY=" + programOf(s.variant)}
	if !s.race {
		return env
	}
	// Reports go to files, so that none is lost with a process that was about to be killed anyway.
	// The usual second's sleep at every exit would add minutes to the tests that run many commands.
	return append(env, "CGO_ENABLED=1", "GOFLAGS="+strings.TrimSpace(os.Getenv("GOFLAGS")+" -race"),
		"GORACE=halt_on_error=1 atexit_sleep_ms=0 log_path="+filepath.Join(folder, raceReport))
}
