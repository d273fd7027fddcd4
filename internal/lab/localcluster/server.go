package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const stopPatience = 20 * time.Second

// A Disk takes over the syncs of the process that its caller's thread starts next.
type Disk interface{ Trap() error }

type server struct {
	conn *grpc.ClientConn
	disk Disk // or nil

	mu      sync.Mutex
	process *Process // nil if it was ended on purpose, so one that has exited crashed
	frozen  bool
	release Release
	// corrupt excuses one exit. A server that meets a bad checksum stops itself,
	// and is started again as a service manager would.
	corrupt bool
	data    string // its folder, once that has been corrupted
}

// crashed reports whether the process has exited with no excuse.
func (s *server) crashed() bool {
	return s.process != nil && !s.process.Running() && !s.excused()
}

// excused needs the server to have marked its folder as damaged. Any other failure has the same exit code.
func (s *server) excused() bool {
	if !s.corrupt || s.process.cmd.ProcessState.ExitCode() != 1 {
		return false
	}
	_, err := os.Stat(filepath.Join(s.data, "DAMAGED"))
	return err == nil
}

func (c *Cluster) addServers() error {
	servers := make([]*server, len(c.Config.Servers))
	for i, s := range c.Config.Servers {
		conn, err := c.dial(s.Door)
		if err != nil {
			return err
		}
		c.held = append(c.held, conn)
		servers[i] = &server{conn: conn, release: Release{Binary: c.Binary}}
		if c.options.NewDisk != nil {
			servers[i].disk = c.options.NewDisk()
		}
	}
	c.servers = servers
	return nil
}

// with calls do with the server locked.
func (c *Cluster) with(id domain.MachineID, do func(*server)) {
	s := c.servers[id-1]
	s.mu.Lock()
	defer s.mu.Unlock()
	do(s)
}

func (c *Cluster) format(id domain.MachineID) error {
	if _, err := os.Stat(filepath.Join(c.DataDir(id), "label.json")); err == nil {
		return nil // a first start that was cut short got so far
	}
	args := []string{"format", "--bundle", c.Bundle(id)}
	if c.options.Restore.Backup != "" {
		args = []string{"restore", "--bundle", c.Bundle(id), "--from", c.options.Restore.Backup, "--key", c.options.Restore.Key}
	}
	if output, err := exec.Command(c.Binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("format server %d: %w: %s", id, err, output)
	}
	return nil
}

// Restart starts each server on whatever its data folder holds, killing it first
// if it runs. It does not wait for them to be ready.
func (c *Cluster) Restart(ids ...domain.MachineID) error {
	c.Kill(ids...)
	return each(ids, func(id domain.MachineID) (err error) {
		c.with(id, func(s *server) {
			if s.process == nil {
				s.process, err = c.spawn(id)
			}
		})
		return err
	})
}

// spawn needs the server locked.
func (c *Cluster) spawn(id domain.MachineID) (*Process, error) {
	log, err := os.OpenFile(c.LogPath(id), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if err := os.MkdirAll(c.syncMarker(id), 0o700); err != nil {
		return nil, err
	}
	// Go would give each server threads for the whole machine, and they would spin against each other.
	cores := runtime.GOMAXPROCS(0)
	alike := c.Holders()
	if c.isDoor(id) {
		alike = c.Doors()
	}
	threads := max(2, min(cores, 2*cores/len(alike)))

	release := c.servers[id-1].release
	cmd := exec.Command(release.Binary, "server", "--bundle", c.Bundle(id), "--sync-marker", c.syncMarker(id))
	if release.Flag != "" {
		cmd.Args = append(cmd.Args, release.Flag)
	}
	cmd.Env = slices.Concat(os.Environ(), []string{fmt.Sprint("GOMAXPROCS=", threads)}, c.options.Env)
	if c.options.EnvOf != nil {
		cmd.Env = append(cmd.Env, c.options.EnvOf(id)...)
	}
	cmd.Stdout, cmd.Stderr = log, log
	start := cmd.Start
	if c.options.OneCore {
		start = func() error { return startOnOneCore(cmd, int(id)-1, len(c.servers)) }
	}
	process, err := spawn(cmd, func() error {
		if c.options.OwnSessions {
			giveOwnSession(cmd)
		}
		if disk := c.servers[id-1].disk; disk != nil {
			if err := disk.Trap(); err != nil {
				return err
			}
		}
		return start()
	})
	if err == nil {
		go c.supervise(id, process)
	}
	return process, err
}

func (c *Cluster) supervise(id domain.MachineID, process *Process) {
	_ = process.Wait()
	c.with(id, func(s *server) {
		if s.process != process || !s.excused() {
			return
		}
		s.corrupt = false
		if next, err := c.spawn(id); err == nil { // otherwise the exit counts as a crash
			s.process = next
			s.frozen = false
		}
	})
}

// Kill crashes the servers together, and waits until they are gone.
func (c *Cluster) Kill(ids ...domain.MachineID) {
	_ = c.end(ids, func(p *Process) error { p.Kill(); return nil })
}

// Stop stops the servers gracefully, and waits until they are gone.
func (c *Cluster) Stop(ids ...domain.MachineID) error {
	return c.end(ids, func(p *Process) error { return p.Stop(stopPatience) })
}

func (c *Cluster) end(ids []domain.MachineID, how func(*Process) error) error {
	return each(ids, func(id domain.MachineID) error {
		var process *Process
		c.with(id, func(s *server) {
			if s.crashed() {
				c.crashes.Store(id, c.crash(id, s.process))
			}
			process = s.process
			s.process = nil
			s.frozen = false
		})
		if process == nil || !process.Running() {
			return nil
		}
		if err := how(process); err != nil {
			return fmt.Errorf("stop server %d: %w\n%s", id, err, c.LogTail(id))
		}
		return nil
	})
}

// Awake reports whether a server is running and not frozen.
func (c *Cluster) Awake(id domain.MachineID) (awake bool) {
	c.with(id, func(s *server) { awake = s.process != nil && s.process.Running() && !s.frozen })
	return awake
}

// Pid returns a server's process id, or 0 if it is down.
func (c *Cluster) Pid(id domain.MachineID) (pid int) {
	c.with(id, func(s *server) {
		if s.process != nil && s.process.Running() {
			pid = s.process.Pid()
		}
	})
	return pid
}

// Crashes describes every server that has exited without being told to, even if
// it has been restarted since. It is nil if none has.
func (c *Cluster) Crashes() error {
	var all []error
	for _, id := range c.Servers() {
		if err := c.down(id); err != nil {
			all = append(all, err)
		} else if earlier, ok := c.crashes.Load(id); ok {
			all = append(all, earlier.(error))
		}
	}
	return errors.Join(all...)
}

// down describes the server's crash, if that is why it is not running.
func (c *Cluster) down(id domain.MachineID) (err error) {
	c.with(id, func(s *server) {
		if s.crashed() {
			err = c.crash(id, s.process)
		}
	})
	return err
}

func (c *Cluster) crash(id domain.MachineID, p *Process) error {
	return fmt.Errorf("server %d exited by itself (%s):\n%s", id, p.cmd.ProcessState, c.LogTail(id))
}

// LogPath returns the file that a server logs to, across restarts.
func (c *Cluster) LogPath(id domain.MachineID) string {
	return filepath.Join(c.Bundle(id), "server.log")
}

// LogTail returns the last lines of a server's log, or the start of its panic.
func (c *Cluster) LogTail(id domain.MachineID) string {
	const size = 3000
	log, err := os.ReadFile(c.LogPath(id))
	if err != nil {
		return err.Error()
	}
	if at := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: "))); at >= 0 {
		return string(log[at+1 : min(len(log), at+size)])
	}
	if len(log) > size {
		_, log, _ = bytes.Cut(log[len(log)-size:], []byte("\n"))
	}
	return string(log)
}
