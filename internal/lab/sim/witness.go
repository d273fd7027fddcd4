package sim

// A witnessThread is what a real server's witness goroutine does.
type witnessThread struct {
	*thread
	asked, idle bool
}

func (p *process) startWitness() {
	w := &p.witness
	if p.doorOnly || !p.world.hasWitnesses() {
		return
	}
	w.thread = p.spawn(0, func() {
		defer func() { _ = p.core.Witness.Close() }() // a simulated disk may have failed on purpose
		for !p.dead {
			w.asked = false
			if err := p.core.WorkAsWitness(); err != nil {
				p.exit(err)
			} else if !w.asked {
				w.idle = true
				p.park()
			}
		}
	})
}

func (p *process) wakeWitness() {
	w := &p.witness
	w.asked = true
	if w.idle {
		w.idle = false
		p.setAlarm(w.thread, workTime)
	}
}
