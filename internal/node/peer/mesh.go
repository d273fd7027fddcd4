// Package peer is how machines talk to each other. The Mesh has one path to each, which all their replicas
// share. It packs messages into packets, sends those that are late a second way, and learns who leads and who is
// healthy; it has no socket or goroutine, so the simulator runs it too. Package transport carries the packets over TLS.
package peer

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const (
	// pingEvery is the longest that a machine leaves another without a packet.
	pingEvery = 250 * time.Millisecond
	// silence is how long without a packet makes a path, or a machine, suspect.
	silence = 700 * time.Millisecond
	// fullPacket is the size at which a packet leaves without waiting for Flush.
	fullPacket = 256 << 10
)

// A Wire carries packets. It may lose, delay, reorder or repeat them.
type Wire interface {
	// Write queues a packet, which is head followed by body, without keeping them.
	Write(to domain.MachineID, head, body []byte)
	// Flush sends the queued packets together, without blocking.
	Flush(to domain.MachineID)
}

// A Header starts each packet.
type Header struct {
	// Version is the cluster's, as far as the sender knows. The packet is encoded in it.
	Version  version.Number
	Newest   version.Number // that the sender's release has
	From, To domain.MachineID
	// Packets from one boot of a machine to another machine are numbered from 1.
	Boot   uint32
	Number uint64
	// Got is the number of the last packet that From has taken from To. The first
	// that it had not acknowledged came HeldMicros ago.
	Got        uint64
	GotBoot    uint32 // the boot of To that sent it
	HeldMicros uint32
	// Earlier is how far another boot of To than GotBoot had come, if From has just dropped a packet of that boot.
	Earlier bootCursor
	Echo    bool          // any copy of this is sent only because one has come from To
	Hears   bool          // packets from To have lately reached From directly
	Time    domain.IDTime // the sender's id clock, or 0
	Current bool          // Time is more than what disks remember
	Detours uint32        // how many relays have handed this packet to another relay
	Report  []byte        // the sender's, encoded, or nothing
	Knows   uint32        // the sum of the last report that From has taken from To
}

func (h *Header) Fields(c *codec.Coder) {
	c.Begin(&h.Version)
	codec.Uint(c, &h.Newest)
	codec.Uint(c, &h.From)
	codec.Uint(c, &h.To)
	codec.Uint(c, &h.Boot)
	codec.Uint(c, &h.Number)
	codec.Uint(c, &h.Got)
	codec.Uint(c, &h.GotBoot)
	codec.Uint(c, &h.HeldMicros)
	codec.Uint(c, &h.Earlier.boot)
	codec.Uint(c, &h.Earlier.number)
	c.Bool(&h.Echo)
	c.Bool(&h.Hears)
	codec.Uint(c, &h.Time)
	c.Bool(&h.Current)
	codec.Uint(c, &h.Detours)
	c.Bytes(&h.Report)
	codec.Uint(c, &h.Knows)
}

// A Delivery is a packet's contents. Between two machines, messages arrive in
// order and at most once, and a loss is always reported.
type Delivery struct {
	From    domain.MachineID
	Letters []Letter
	At      time.Duration // when it arrived
	Size    int           // of the packet, which its messages keep in memory
	// Lost means that something sent before these, or by an earlier boot, may not have arrived.
	Lost bool
	// Resumed means that the sender has had packets that this machine does not remember sending.
	Resumed bool
	// MissedTime means that time has passed which this machine did not count, as if it had been resumed.
	MissedTime bool
	// NewLeaders are the sender's replicas that have just become known as their shards' leaders.
	NewLeaders []domain.ReplicaID
}

// A Mesh is one machine's paths to all machines. It is safe for concurrent use.
type Mesh struct {
	// Set the exported fields before use.

	// Release is this machine's.
	Release version.Release
	// Wake asks for Work to be called soon. It must not block.
	Wake func()

	// Beat is the cluster's, which Tick keeps. Leaders log by LogBeat, which differs only while a lock's queue moves briskly.
	Beat, LogBeat *beat.Beat
	// Copies counts the packets that were sent a second way.
	Copies atomic.Int64
	// Witnessing times the witness's rounds of work.
	Witnessing Stopwatch

	self     domain.MachineID
	boot     uint32
	topology *domain.Topology
	clock    domain.Clock
	wire     Wire

	versions
	idClock  idClock
	tempo    tempo
	wary     atomic.Bool
	credit   credit
	local    local
	relaying atomic.Bool // a relay has been given a packet since the last flush

	growing sync.Mutex
	paths   atomic.Pointer[[]*path] // by machine
	ordered atomic.Pointer[order]

	leaders   table[atomic.Pointer[Leader]] // by shard; Replica is 0 once it has stepped down
	claimed   table[atomic.Int64]           // by shard: when that leader last said so
	stoppedAt table[atomic.Int64]           // by replica: when its machine last stopped listing it

	reporting  sync.Mutex
	processors Processors
	own        Report                  // without the replicas, whose parts are in their ports
	ports      []*Port                 // in order; replaced, never changed
	open       atomic.Pointer[[]*Port] // the same, for those without the lock
	edition    atomic.Pointer[edition]
	admission  atomic.Uint64
	ownTaken   *Report // the last that Work has seen

	// These belong to Tick. It has been called on time ever since awakeSince.
	tickedAt, awakeSince time.Duration
	exertion             exertion
	probeAt              time.Duration   // the soonest that doors may be probed again
	pings                time.Duration   // how often pingEvery had passed in the phase
	delays               []time.Duration // scratch space
}

// A path is one row of a machine's table of the others: what is on its way there, what it has measured, and what the other has reported.
type path struct {
	// When packets last arrived: by any way, directly, and directly from a
	// machine that hears us too. Each holds the time until which that counts.
	alive, heard, good atomic.Int64
	hearsUs            atomic.Int64 // likewise, by any way, from a machine that hears us directly
	slow               atomic.Bool  // its last round trip took as long as a silence
	queued             atomic.Bool  // messages are in body
	written            atomic.Bool  // packets are with the wire

	urgent       atomic.Bool  // some of either must not wait for its turn
	lingersUntil atomic.Int64 // until when its messages may wait for the replicas that are at work, or 0

	newest   atomic.Uint32 // the version that its release last said it has
	report   atomic.Pointer[Report]
	lateness atomic.Int32

	sending sync.Mutex
	tray
	turns   [stages]beat.Turn
	head    codec.Coder
	sent    uint64
	sentAt  time.Duration
	kept    kept
	receipt receipt
	timing
	// These are sums of reports: the last of ours that was sent, at toldAt; the last that the other end has; and the last of its that we have.
	toldSum, acknowledgedSum, knownSum uint32
	toldAt                             time.Duration

	receiving  sync.Mutex
	overtaking overtaking
	arena      *codec.Arena
	taken      []ReplicaReport // from its last report
	boots      []bootCursor    // the last few, since a late packet may come from an earlier one
}

type bootCursor struct {
	boot   uint32
	number uint64
}

// NewMesh returns a mesh. boot must be random.
func NewMesh(self domain.MachineID, boot uint32, topology *domain.Topology, clock domain.Clock, wire Wire) *Mesh {
	m := &Mesh{Release: version.This, Wake: func() {}, self: self, boot: boot, topology: topology, clock: clock, wire: wire, own: *unheard, tickedAt: clock.Now()}
	m.Beat = beat.New(clock.Now, 0)
	m.LogBeat = beat.New(clock.Now, 0)
	m.Witnessing.clock = clock
	m.paths.Store(new([]*path))
	m.publish()
	return m
}

// path makes paths as they are needed, since machines can be added. Path 0 leads nowhere.
func (m *Mesh) path(id domain.MachineID) *path {
	if paths := *m.paths.Load(); int(id) < len(paths) {
		return paths[id]
	}
	m.growing.Lock()
	defer m.growing.Unlock()
	paths := *m.paths.Load()
	for int(id) >= len(paths) {
		p := &path{sentAt: -pingEvery, arena: newArena()}
		p.report.Store(unheard)
		paths = append(paths, p)
	}
	m.paths.Store(&paths)
	return paths[id]
}

// header returns the head of a path's next packet. The caller has locked the path.
func (m *Mesh) header(to domain.MachineID, now time.Duration) []byte {
	p := m.path(to)
	h := Header{Version: p.body.Version, Newest: m.Release.Newest, From: m.self, To: to, Boot: m.boot, Number: p.sent,
		Hears: counts(&p.heard, now), Current: m.IDTimeIsCurrent(), Time: m.idClock.read(now), Echo: now < p.lateUntil && now >= p.foundLateUntil}
	m.attachReport(p, &h, now)
	p.receipt.take(&h, now)
	p.head.Reset(p.head.Buffer()[:0])
	h.Fields(&p.head)
	return p.head.Buffer()
}

func counts(until *atomic.Int64, now time.Duration) bool { return int64(now) < until.Load() }

// Receive takes a packet that came from the machine via, and passes what is for
// this machine to deliver. Messages keep pointing into the packet.
func (m *Mesh) Receive(via domain.MachineID, packet []byte, deliver func(Delivery)) error {
	var h Header
	c, now := codec.Reader(packet), m.clock.Now()
	h.Fields(c)
	listed := m.topology.HasMachine(h.From) // first, or a machine that is added meanwhile would pass for a door
	wary, fromDoor := m.waryOf(via), !m.topology.Believed(via) || !m.topology.Believed(h.From)
	switch {
	case fromDoor && !wary:
		h.dropClaims()
	case !wary:
		m.Raise(h.Version)
	case h.From != via || h.To != m.self:
		return nil
	default:
		h.dropClaims()
	}
	if h.Version > m.Release.Newest {
		return m.Release.Check("the cluster", h.Version)
	}
	if c.Err() != nil || min(h.From, h.To) == 0 {
		return fmt.Errorf("a packet from machine %d has header %+v: %w", via, h, codec.ErrMalformed)
	}
	switch {
	case h.From == m.self, !listed, !m.topology.HasMachine(h.To): // cluster files differ while a machine is added or removed
		return nil
	case via != h.From && len(m.topology.ReplicasOn(via)) == 0: // so a door can speak in no name but its own
		return nil
	case h.To != m.self:
		m.forward(&h, packet, c.Buffer(), now)
		return nil
	}

	p := m.path(h.From)
	p.receiving.Lock()
	defer p.receiving.Unlock()
	overtaken := p.overtaking.note(&h, now)
	if via == h.From && !p.overtaking.lags(&h, overtaken, now) {
		m.heardDirectly(p, h.Hears, now)
	}
	fresh, lost, reborn := p.admit(h)
	if !fresh {
		p.noteDropped(h.Boot)
		return nil
	}
	p.sending.Lock()
	p.receipt.note(&h, len(c.Buffer()) > 0, now)
	resumed := p.skipForgotten(&h, m.boot)
	p.acknowledged(&h, now)
	p.acknowledgedSum = h.Knows
	if len(h.Report) > 0 && !wary { // a wary mesh wants it again
		p.knownSum = sumOf(h.Report)
	}
	if reborn { // what was sent to its last life is of no use to it
		p.kept.forget(len(p.kept.packets))
		p.waiting, p.lateUntil = false, 0
	}
	// A copy has overtaken its original, so the way back is in doubt too. But an echo shows nothing. Otherwise: a
	// relay is always a little faster; each end's copies keep the other's going; both seem unfit for ever.
	if via != h.From && !h.Echo {
		p.lateUntil = now + silence
	}
	p.sending.Unlock()
	missedTime := m.idClock.hear(h.Time, now, lost || !h.Hears)
	if h.Current && !m.IDTimeIsCurrent() {
		m.idClock.current.Store(true)
	}
	p.newest.Store(uint32(h.Newest))
	p.alive.Store(int64(now + silence))
	if h.Hears {
		p.hearsUs.Store(int64(now + silence))
	}
	d := Delivery{From: h.From, At: now, Size: len(packet), Lost: lost, Resumed: resumed, MissedTime: missedTime, Letters: m.readLetters(h.From, c)}
	err := c.Err()
	if err == nil && len(h.Report) > 0 {
		d.NewLeaders, err = m.readReport(&h, wary, now)
	}
	if err != nil {
		return fmt.Errorf("a packet from machine %d: %w", h.From, err)
	}
	if wary {
		d.dropWhatNeedsTrust()
	}
	if fromDoor {
		d.dropWhatNoDoorSends()
	}
	deliver(d)
	return nil
}

// newArena has the calls of one packet share a few pieces of memory. None is kept for longer than a call lasts.
// Answers and invitations are left out, since a door may keep one for long, and counts only its own size.
func newArena() *codec.Arena {
	return codec.NewArena(codec.SlabOf[domain.Leg](16), codec.SlabOf[domain.TerminalID](16),
		codec.SlabOf[Ask](128), codec.SlabOf[Reply](128), codec.SlabOf[call.Pay](32), codec.SlabOf[call.Vote](32))
}

// readLetters leaves out those of replicas that the topology does not put on the sender.
func (m *Mesh) readLetters(sender domain.MachineID, c *codec.Coder) (letters []Letter) {
	c.Arena = m.path(sender).arena
	defer c.Arena.Leave()
	const usualSize, most = 80, 256 // one of Raft's may take the whole packet
	letters = slices.Grow(letters, min(len(c.Buffer())/usualSize, most))
	for len(c.Buffer()) > 0 {
		letters = append(letters, Letter{})
		last := &letters[len(letters)-1]
		last.Fields(c)
		if last.From != 0 && m.topology.MachineOf(last.From) != sender {
			letters = letters[:len(letters)-1]
		}
	}
	return letters
}

func (m *Mesh) readReport(h *Header, wary bool, now time.Duration) (newLeaders []domain.ReplicaID, _ error) {
	report := new(Report)
	if err := codec.Decode(h.Report, report); err != nil {
		return nil, err
	}
	if wary {
		report.dropClaims()
	} else if m.topology.Believed(h.From) {
		m.NoteGrowth(report.Growth)
	}
	return m.takeReport(h.From, report, now), nil
}

func (m *Mesh) heardDirectly(p *path, hearsUs bool, now time.Duration) {
	if !counts(&p.heard, now) {
		p.greet() // it has just come back, and should learn at once that we hear it and whether we lead
	}
	p.heard.Store(int64(now + silence))
	if hearsUs {
		p.good.Store(int64(now + silence))
	}
}

// admit reports whether a packet is newer than all before it, whether any were skipped, and whether its sender has started again.
func (p *path) admit(h Header) (fresh, lost, reborn bool) {
	i := p.cursorOf(h.Boot)
	if i < 0 {
		p.boots = append(p.boots[max(0, len(p.boots)-7):], bootCursor{h.Boot, h.Number})
		return true, true, len(p.boots) > 1
	}
	last := p.boots[i].number
	p.boots[i].number = max(last, h.Number)
	return h.Number > last, h.Number > last+1, false
}

// noteDropped has the next header tell a boot how far it had come, if Got is about another. Mostly its packet is merely late.
// Otherwise: a machine restarts; it is resumed from a snapshot of the boot before; all that it sends is dropped, and Got does not say why.
func (p *path) noteDropped(boot uint32) {
	p.sending.Lock()
	defer p.sending.Unlock()
	if boot != p.receipt.got.boot {
		p.receipt.earlier = p.boots[p.cursorOf(boot)]
	}
}

func (p *path) cursorOf(boot uint32) int {
	return slices.IndexFunc(p.boots, func(b bootCursor) bool { return b.boot == boot })
}

// tellAll makes the next flush send a header to every machine.
func (m *Mesh) tellAll() {
	for _, id := range m.topology.Machines() {
		m.path(id).queued.Store(true)
		m.path(id).urgent.Store(true)
	}
}

// greet makes the next Tick send on the path.
func (p *path) greet() {
	p.sending.Lock()
	defer p.sending.Unlock()
	p.sentAt = -pingEvery
}
