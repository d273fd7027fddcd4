package peer

import (
	"os"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/knob"
)

var probeLock, probeTray = os.Getenv("PROBE_LOCK") != "", os.Getenv("PROBE_TRAY") != ""

type busyLock struct{ held, queue sync.Mutex }

func (l *busyLock) Lock() {
	if !probeLock {
		l.held.Lock()
		return
	}
	for range 20000 {
		if l.held.TryLock() {
			return
		}
	}
	l.queue.Lock()
	l.held.Lock()
	l.queue.Unlock()
}
func (l *busyLock) Unlock() { l.held.Unlock() }

type tray struct {
	body          codec.Coder
	letter        Letter
	holds         [stages]bool
	piece, urgent bool
}

func (p *Port) put(to domain.MachineID, l Letter) {
	if !p.trayOn.Load() {
		p.send(to, l)
		return
	}
	if p.waryOf(to) && needsTrust(l.Message) || !p.topology.HasMachine(to) {
		return
	}
	p.filling.Lock()
	defer p.filling.Unlock()
	for int(to) >= len(p.trays) {
		p.trays = append(p.trays, tray{})
	}
	t := &p.trays[to]
	if v := p.Version(); v != t.body.Version {
		p.post(to)
		t.body.Version = v
	}
	t.letter = l
	t.letter.Fields(&t.body)
	t.letter = Letter{}
	t.holds[l.stage()] = true
	_, piece := l.Message.(*Piece)
	t.piece = t.piece || piece
	t.urgent = t.urgent || leavesAtOnce(l.Message)
	if len(t.body.Buffer()) >= fullPacket/8 {
		p.post(to)
	}
}

func (p *Port) post(to domain.MachineID) {
	t, path := &p.trays[to], p.path(to)
	if len(t.body.Buffer()) == 0 {
		return
	}
	path.sending.Lock()
	defer path.sending.Unlock()
	if v := t.body.Version; v != path.body.Version {
		if len(path.body.Buffer()) > 0 {
			p.pack(to, p.clock.Now())
		}
		path.body.Version = v
	}
	path.body.Reset(append(path.body.Buffer(), t.body.Buffer()...))
	for s := range stages {
		path.holds[s] = path.holds[s] || t.holds[s]
	}
	path.kept.nextHasPiece = path.kept.nextHasPiece || t.piece
	if t.urgent {
		path.urgent.Store(true)
	}
	if len(path.body.Buffer()) >= fullPacket {
		p.pack(to, p.clock.Now())
	} else {
		path.queued.Store(true)
	}
	t.body.Reset(t.body.Buffer()[:0])
	t.holds, t.piece, t.urgent = [stages]bool{}, false, false
}

func (p *Port) postAll() {
	p.filling.Lock()
	defer p.filling.Unlock()
	p.trayOn.Store(knob.Tray.On())
	for to := range p.trays {
		p.post(domain.MachineID(to))
	}
}

func (p *Port) Flush()                             { p.postAll(); p.Mesh.Flush() }
func (p *Port) Hurry(to domain.MachineID)          { p.postAll(); p.Mesh.Hurry(to) }
func (p *Port) HurryToReplica(to domain.ReplicaID) { p.Hurry(p.topology.MachineOf(to)) }
