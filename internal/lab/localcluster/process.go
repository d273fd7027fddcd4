package localcluster

import (
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// A Process is a child that dies when this process does.
type Process struct {
	cmd    *exec.Cmd
	exited chan struct{}
	err    error // set before exited closes
}

// Spawn starts the command as a Process.
func Spawn(cmd *exec.Cmd) (*Process, error) { return spawn(cmd, cmd.Start) }

// spawn calls start on a thread that nothing else uses meanwhile.
func spawn(cmd *exec.Cmd, start func() error) (*Process, error) {
	p := &Process{cmd: cmd, exited: make(chan struct{})}
	cmd.SysProcAttr = childAttributes()
	started := make(chan error)
	go func() {
		// Linux kills the child when the thread that started it ends, so keep that thread. It is not used again, since start may change it.
		runtime.LockOSThread()
		err := start()
		started <- err
		if err == nil {
			p.err = cmd.Wait()
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", cmd.Path, err)
	}
	return p, nil
}

// Pid returns the process's id.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Running reports whether the process has yet to exit. A frozen one is running.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Wait waits for the process to exit, and returns how it did.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

// Thaw lets a frozen process go on.
func (p *Process) Thaw() { p.signal(syscall.SIGCONT) }

// Kill crashes the process, and waits until it is gone.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL)
	<-p.exited
}

// Stop asks the process to end, and kills it if it takes longer than patience.
func (p *Process) Stop(patience time.Duration) error {
	p.signal(syscall.SIGTERM)
	p.Thaw()
	select {
	case <-p.exited:
		return p.err
	case <-time.After(patience):
		p.Kill()
		return fmt.Errorf("killed after %s without stopping", patience)
	}
}

// signal ignores failure, which can only mean that the process has exited.
func (p *Process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }
