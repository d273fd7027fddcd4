package peer

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// fullTray is the size at which a port's tray is posted without waiting for a flush.
const fullTray = fullPacket / 8

// A tray has encoded letters for one machine, all in one version. Each path has one, and each port has one for
// each path. Otherwise all of a machine's leaders would queue at a path's lock for every answer.
type tray struct {
	body   codec.Coder
	holds  [stages]bool // which kinds of message are in body
	piece  bool         // one is a Piece
	atOnce bool         // one must not wait for its turn
	letter Letter       // scratch space
}

func (t *tray) size() int { return len(t.body.Buffer()) }

func (t *tray) add(l Letter) {
	t.letter = l
	t.letter.Fields(&t.body)
	t.letter = Letter{}
	t.holds[l.stage()] = true
	_, piece := l.Message.(*Piece)
	t.piece = t.piece || piece
	t.atOnce = t.atOnce || leavesAtOnce(l.Message)
}

// takeFrom empties another tray of the same version into this one.
func (t *tray) takeFrom(other *tray) {
	t.body.Reset(append(t.body.Buffer(), other.body.Buffer()...))
	for s, held := range other.holds {
		t.holds[s] = t.holds[s] || held
	}
	t.piece = t.piece || other.piece
	t.atOnce = t.atOnce || other.atOnce
	other.empty()
	if cap(other.body.Buffer()) > 2*fullTray { // a machine may have thousands
		other.body.Reset(nil)
	}
}

func (t *tray) empty() {
	t.body.Reset(t.body.Buffer()[:0])
	t.holds = [stages]bool{}
	t.piece = false
	t.atOnce = false
}

// Send queues a message for a machine's door or witness until the next flush.
func (p *Port) Send(to domain.MachineID, message Message) {
	p.put(to, Letter{From: p.id, Message: message})
}

// SendToReplica queues a message for another replica until the next flush.
func (p *Port) SendToReplica(to domain.ReplicaID, message Message) {
	p.put(p.topology.MachineOf(to), Letter{From: p.id, To: to, Message: message})
}

func (p *Port) put(to domain.MachineID, l Letter) {
	if p.closed.Load() || !p.maySend(to, l.Message) {
		return
	}
	p.filling.Lock()
	defer p.filling.Unlock()
	if missing := int(to) + 1 - len(p.trays); missing > 0 {
		p.trays = append(p.trays, make([]tray, missing)...)
	}
	t := &p.trays[to]
	if v := p.Version(); v != t.body.Version {
		p.postLocked()
		t.body.Version = v
	}
	if t.size() == 0 {
		p.filled = append(p.filled, to)
	}
	t.add(l)
	if t.size() >= fullTray {
		p.postLocked()
	}
}

// post moves the port's letters to their paths.
func (p *Port) post() {
	p.filling.Lock()
	defer p.filling.Unlock()
	p.postLocked()
}

func (p *Port) postLocked() {
	now := p.clock.Now()
	for _, to := range p.filled {
		t := &p.trays[to]
		p.beginLinger(p.path(to), now)
		p.fill(to, t.body.Version, func(shared *tray) { shared.takeFrom(t) })
	}
	p.filled = p.filled[:0]
}

// Flush is the mesh's, but leaves other replicas' letters to them.
func (p *Port) Flush() {
	p.post()
	p.flushPaths(p)
}

// Hurry is the mesh's, with the replica's letters.
func (p *Port) Hurry(to domain.MachineID) {
	p.post()
	p.hurry(to, p)
}

// HurryToReplica is Hurry for a replica's machine.
func (p *Port) HurryToReplica(to domain.ReplicaID) { p.Hurry(p.topology.MachineOf(to)) }
