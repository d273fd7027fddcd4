package sim

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node"
)

// A helperThread waits for a disk beside the replica's side: it is a witness, or a log's writer.
type helperThread struct {
	*thread
	asked, idle bool
}

func (h *helperThread) busy() bool { return h.thread != nil && !h.idle }

// serve calls work each time that the thread is woken, until the process dies.
func (p *process) serve(h *helperThread, work func()) {
	for !p.dead {
		h.asked = false
		work()
		if !h.asked && !p.dead {
			h.idle = true
			p.park()
		}
	}
}

// wakeHelper sometimes takes as long as a sync, as on a machine that is short of processors.
func (p *process) wakeHelper(h *helperThread) {
	h.asked = true
	if !h.idle || p.dead {
		return
	}
	h.idle = false
	var late time.Duration
	if p.world.chance(0.05) {
		late = p.world.between(0, p.world.syncTime)
	}
	p.setAlarm(h.thread, workTime+late)
}

func (p *process) startWitness() {
	if p.doorOnly || !p.world.hasWitnesses() {
		return
	}
	p.witness.thread = p.spawn(0, func() {
		defer func() { _ = p.core.Witness.Close() }() // a simulated disk may have failed on purpose
		p.serve(&p.witness, func() {
			if err := p.core.WorkAsWitness(); err != nil {
				p.exit(err)
			}
		})
	})
}

func (p *process) startWriter(n *node.Replica) {
	p.writer.thread = p.spawn(0, func() {
		p.serve(&p.writer, func() {
			n.WriteLog()
			p.endYield()
			p.wake()
		})
	})
}
