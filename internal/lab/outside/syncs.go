//go:build linux

package main

import (
	"os/exec"
	"runtime"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/outside/syncs"
)

// startOn starts a server whose syncs go through a device.
func startOn(d *syncs.Device, cmd *exec.Cmd) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine
		err := d.Trap()
		if err == nil {
			err = cmd.Start()
		}
		started <- err
	}()
	return <-started
}

// slowSyncs costs no shard its majority, so every promise of time still applies.
func (e *episode) slowSyncs(delay time.Duration, servers ...uint32) {
	e.say("%v %v", servers, delay)
	for _, n := range servers {
		e.devices[n].Delay.Store(int64(delay))
		e.undo = append(e.undo, func() { e.devices[n].Delay.Store(0) })
	}
}

// failSyncs may stop the servers, which are then started again. What they wrote is not lost: lab/powercut does that.
func (e *episode) failSyncs(servers ...uint32) {
	e.hurts(servers...)
	for _, n := range servers {
		e.Doors = append(e.Doors, n)
		e.dead[n] = true
		e.devices[n].Failures.Store(1 + e.rng.Int64N(3))
		e.undo = append(e.undo, func() { e.devices[n].Failures.Store(0) })
	}
}
