package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A yard is a temporary folder and the servers that keep their data in it.
// Every system gets one, so all use the same disk. It needs Linux.
type yard struct {
	dir     string
	user    *syscall.Credential // whom servers run as; nil for ourselves
	servers []int               // their process ids
	quiet   bool                // they say much, so it goes to a file
	undo    []func()
}

func newYard() (*yard, error) {
	dir, err := os.MkdirTemp("", "tollgate-peers-")
	return &yard{dir: dir}, err
}

func (y *yard) path(name string) string { return filepath.Join(y.dir, name) }

// onClose has f called when the yard closes, before whatever was set up earlier is ended.
func (y *yard) onClose(f func()) { y.undo = append(y.undo, f) }

func (y *yard) close() {
	for _, f := range slices.Backward(y.undo) {
		f()
	}
	os.RemoveAll(y.dir)
}

func (y *yard) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir = y.dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: y.user, Setpgid: true}
	return cmd
}

func runQuietly(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return nil
}

// serve starts a server, which is sent the signal when the yard closes.
func (y *yard) serve(stop syscall.Signal, program string, args ...string) error {
	cmd := y.command(program, args...)
	cmd.Stderr = os.Stderr
	if y.quiet {
		file, err := os.OpenFile(y.path(serversLog), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		defer file.Close()
		cmd.Stderr = file
	}
	cmd.Env = append(os.Environ(), "GOGC=400") // etcd trades memory, of which there is plenty, for CPU
	cmd.SysProcAttr.Pdeathsig = stop
	if err := cmd.Start(); err != nil {
		return err
	}
	y.servers = append(y.servers, cmd.Process.Pid)
	y.onClose(func() {
		_ = cmd.Process.Signal(stop)
		_ = cmd.Wait() // it reports the signal
	})
	return nil
}

const serversLog = "servers.log"

// explain adds the last words of quiet servers to an error.
func (y *yard) explain(err error) error {
	if err == nil {
		return nil
	}
	said, _ := os.ReadFile(y.path(serversLog))
	return fmt.Errorf("%w\n%s", err, said[max(len(said)-2000, 0):])
}

// cpu returns the time used so far by the servers and their children, living or not.
func (y *yard) cpu() (total time.Duration) {
	const tick = 10 * time.Millisecond // USER_HZ, which is 100 on every common architecture
	files, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range files {
		stat, err := os.ReadFile(file)
		if err != nil {
			continue // it has just exited
		}
		// After the name come: state, parent, ..., and from the twelfth, four times.
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) < 15 || !y.isServer(filepath.Base(filepath.Dir(file))) && !y.isServer(fields[1]) {
			continue
		}
		for _, field := range fields[11:15] {
			ticks, _ := strconv.Atoi(field)
			total += time.Duration(ticks) * tick
		}
	}
	return total
}

func (y *yard) isServer(pid string) bool {
	return slices.ContainsFunc(y.servers, func(server int) bool { return strconv.Itoa(server) == pid })
}

// freePorts returns n different ports on loopback. They are below the ephemeral range, where
// no outgoing connection can take one in the seconds that a server needs to start.
func freePorts(n int) (ports []string, _ error) {
	const low, high = 10_000, 32_768
	for _, i := range rand.Perm(high - low) {
		port := strconv.Itoa(low + i)
		if listener, err := net.Listen("tcp", "127.0.0.1:"+port); err == nil {
			listener.Close()
			ports = append(ports, port)
		}
		if len(ports) == n {
			return ports, nil
		}
	}
	return nil, fmt.Errorf("loopback has fewer than %d free ports", n)
}

// await retries ready for up to a minute, and returns its last error.
func await(ctx context.Context, ready func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := ready(ctx)
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}
