package server

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// stealWindow is how many seconds CPU steal is averaged over.
	stealWindow = 3
	// leastWanted, in cores, keeps a few ticks stolen from an idle machine from looking like much.
	leastWanted = 0.25
)

// watchHost tells the replica its machine's CPU steal every second. If the system does not report it, it stays 0.
func (s *server) watchHost(ctx context.Context) {
	proc, err := procfs.NewDefaultFS()
	var past []procfs.CPUStat
	for ticks := time.Tick(time.Second); err == nil && ctx.Err() == nil; <-ticks {
		var stat procfs.Stat
		stat, err = proc.Stat()
		if err != nil {
			return
		}
		past = append(past, stat.CPUTotal)
		if len(past) > stealWindow {
			percent := cpuSteal(past[0], past[stealWindow])
			past = past[1:]
			s.cpuSteal.Store(int64(percent))
			_, _ = onReplica(ctx, s, func() bool { s.node.Replica.NoteCPUSteal(percent); return true }) // if it is stuck, the next will do
		}
	}
}

// cpuSteal returns the percentage of the processor time that a machine wanted which its host gave to others.
func cpuSteal(from, to procfs.CPUStat) uint8 {
	busy := func(t procfs.CPUStat) float64 { return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ }
	stolen := max(to.Steal-from.Steal, 0)
	return uint8(100 * stolen / max(stolen+busy(to)-busy(from), stolen, leastWanted*stealWindow))
}
