// Package peer is how servers talk to each other. The Mesh packs messages into
// packets, sends those that are late a second way, and learns who leads; it has no
// socket or goroutine, so the simulator runs it too. Package transport carries the
// packets over TLS.
package peer

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const (
	// pingEvery is the longest that a server leaves another without a packet.
	pingEvery = 250 * time.Millisecond
	// silence is how long without a packet makes a path, or a server, suspect.
	silence = 700 * time.Millisecond
	// termLasts is how long a shard's highest term rules out lower ones once its leader no longer claims it.
	// A deposed leader has stepped down by then, so a lower term is that of disks that were put back.
	termLasts = 5 * time.Second
	// fullPacket is the size at which a packet leaves without waiting for Flush.
	fullPacket = 256 << 10
)

// A Wire carries packets. It may lose, delay, reorder or repeat them.
type Wire interface {
	// Write queues a packet, which is head followed by body, without keeping them.
	Write(to domain.ServerID, head, body []byte)
	// Flush sends the queued packets together, without blocking.
	Flush(to domain.ServerID)
}

// A Header starts each packet.
type Header struct {
	// Version is the cluster's, as far as the sender knows. The packet is encoded in it.
	Version  version.Number
	Newest   version.Number // that the sender's release has
	From, To domain.ServerID
	// Packets from one boot of a server to another server are numbered from 1.
	Boot   uint32
	Number uint64
	// Got is the number of the last packet that From has taken from To. The first
	// that it had not acknowledged came HeldMicros ago.
	Got        uint64
	HeldMicros uint32
	// Earlier is how far an earlier boot of To had come, if From has just dropped a packet of that boot.
	Earlier      bootCursor
	Leads        uint64        // the term in which the sender serves as leader, or 0
	DarkReplicas uint32        // a bit for each replica of its shard that a leader finds dark
	Echo         bool          // any copy of this is sent only because one has come from To
	Hears        bool          // packets from To have lately reached From directly
	Time         domain.IDTime // the sender's id clock, or 0
	Current      bool          // Time is more than what disks remember
	ShortOfRoom  bool          // the sender's disk is nearly full
	Fitness      Fitness
	Reach        string // a bit for each server that the sender reaches directly
	AlsoHears    string // and for each other whose packets reach it directly
	Detours      uint32 // how many relays have handed this packet to another relay
	BusyMillis   uint32 // the sender's longest recent round of work
	ApplyMillis  uint32 // and its longest recent spell of applying entries
	// WitnessMillis is the longest that it has lately taken to answer as a witness.
	WitnessMillis uint32
}

func (h *Header) Fields(c *codec.Coder) {
	c.Begin(&h.Version)
	codec.Uint(c, &h.Newest)
	codec.Uint(c, &h.From)
	codec.Uint(c, &h.To)
	codec.Uint(c, &h.Boot)
	codec.Uint(c, &h.Number)
	codec.Uint(c, &h.Got)
	codec.Uint(c, &h.HeldMicros)
	codec.Uint(c, &h.Earlier.boot)
	codec.Uint(c, &h.Earlier.number)
	codec.Uint(c, &h.Leads)
	codec.Uint(c, &h.DarkReplicas)
	c.Bool(&h.Echo)
	c.Bool(&h.Hears)
	codec.Uint(c, &h.Time)
	c.Bool(&h.Current)
	c.Bool(&h.ShortOfRoom)
	h.Fitness.Fields(c)
	c.String(&h.Reach)
	c.String(&h.AlsoHears)
	codec.Uint(c, &h.Detours)
	codec.Uint(c, &h.BusyMillis)
	codec.Uint(c, &h.ApplyMillis)
	codec.Uint(c, &h.WitnessMillis)
}

// A Delivery is a packet's contents. Between two servers, messages arrive in
// order and at most once, and a loss is always reported.
type Delivery struct {
	From     domain.ServerID
	Messages []Message
	At       time.Duration // when it arrived
	Size     int           // of the packet, which its messages keep in memory
	// Lost means that something sent before these, or by an earlier boot, may not have arrived.
	Lost bool
	// Resumed means that the sender has had packets that this machine does not remember sending.
	Resumed bool
	// NewLeader means that the sender has just become known as its shard's leader.
	NewLeader bool
	// Relayed means that the packet was for another server, and leaves with the next flush.
	Relayed bool
}

// A Leader is a server and the term in which it leads.
type Leader struct {
	Server domain.ServerID
	Term   uint64
}

// A Mesh is one server's paths to all servers. It is safe for concurrent use.
type Mesh struct {
	// Set the exported fields before use.

	// Shared makes followers reach other shards through their leader, in the
	// packets that Raft and the links send anyway.
	Shared bool
	// Gap is how often FlushPaced lets a busy path send. If it is zero, nothing is held back.
	Gap time.Duration
	// Release is this server's.
	Release version.Release

	// Copies counts the packets that were sent a second way.
	Copies atomic.Int64
	// Working times the replica's rounds of work, and Applying the part of each in which it applies entries.
	Working, Applying Stopwatch
	// Witnessing times the witness's rounds of work.
	Witnessing Stopwatch

	self     domain.ServerID
	boot     uint32
	topology *domain.Topology
	clock    domain.Clock
	wire     Wire

	replicas []domain.ServerID // of this shard
	order    []domain.ServerID // this shard's first, since every answer waits for them
	versions
	idClock idClock
	leads   atomic.Uint64
	wary    atomic.Bool
	paths   []path                   // by server - 1
	leaders []atomic.Pointer[Leader] // by shard; Server is 0 once it has stepped down
	claimed []atomic.Int64           // by shard: when that leader last said so
	credit  credit
	sync    atomic.Int64 // how long the disk takes, smoothed
	// Its last sync took lastSync, and ended at syncedAt.
	lastSync, syncedAt atomic.Int64

	// These belong to Tick. It has been called on time ever since awakeSince.
	tickedAt, awakeSince time.Duration
	delays               []time.Duration // scratch space
}

type path struct {
	// When packets last arrived: by any way, directly, and directly from a
	// server that hears us too. Each holds the time until which that counts.
	alive, heard, good atomic.Int64
	hearsUs            atomic.Int64 // likewise, by any way, from a server that hears us directly
	slow               atomic.Bool  // its last round trip took as long as a silence
	queued             atomic.Bool  // messages are in body
	written            atomic.Bool  // packets are with the wire

	newest       atomic.Uint32 // the version that its release last said it has
	shortOfRoom  atomic.Bool   // as it last said
	darkReplicas atomic.Uint32 // likewise
	fitness      sharedFitness // likewise
	reach        reach         // likewise
	alsoHears    reach         // likewise
	busyMillis   atomic.Uint32 // likewise
	applyMillis  atomic.Uint32 // likewise
	witnessing   atomic.Uint32 // likewise, in milliseconds
	lateness     atomic.Int32

	pacing  sync.Mutex
	flushes ratelimit.Bucket // for FlushPaced

	sending sync.Mutex
	body    codec.Coder
	head    codec.Coder
	sent    uint64
	sentAt  time.Duration
	kept    kept
	receipt receipt
	timing

	receiving  sync.Mutex
	overtaking overtaking
	boots      []bootCursor // the last few, since a late packet may come from an earlier one
}

type bootCursor struct {
	boot   uint32
	number uint64
}

// NewMesh returns a mesh. boot must be random.
func NewMesh(self domain.ServerID, boot uint32, topology *domain.Topology, clock domain.Clock, wire Wire) *Mesh {
	m := &Mesh{Release: version.This, self: self, boot: boot, topology: topology, clock: clock, wire: wire, replicas: topology.Replicas(topology.ShardOfServer(self)),
		paths: make([]path, topology.Servers()), leaders: make([]atomic.Pointer[Leader], topology.Shards()), claimed: make([]atomic.Int64, topology.Shards())}
	for i := range m.leaders {
		m.leaders[i].Store(&Leader{})
	}
	for i := range topology.Shards() {
		shard := (int(topology.ShardOfServer(self)) + i) % topology.Shards()
		m.order = append(m.order, topology.Replicas(domain.ShardID(shard))...)
	}
	m.Working.clock = clock
	m.Applying.clock = clock
	m.Witnessing.clock = clock
	m.tickedAt = clock.Now()
	for i := range m.paths {
		m.paths[i].fitness.store(Fitness{RoundTrip: untried})
	}
	m.greetAll()
	return m
}

func (m *Mesh) path(id domain.ServerID) *path { return &m.paths[id-1] }

// header returns the head of a path's next packet. The caller has locked the path.
func (m *Mesh) header(to domain.ServerID, now time.Duration) []byte {
	p, own := m.path(to), m.path(m.self)
	h := Header{Version: p.body.Version, Newest: m.Release.Newest, From: m.self, To: to, Boot: m.boot, Number: p.sent,
		Leads: m.leads.Load(), DarkReplicas: own.darkReplicas.Load(), Hears: counts(&p.heard, now), Current: m.IDTimeIsCurrent(), Time: m.idClock.read(now),
		ShortOfRoom: own.shortOfRoom.Load(), Fitness: m.Fitness(m.self), Reach: own.reach.load(), AlsoHears: own.alsoHears.load(),
		BusyMillis: own.busyMillis.Load(), ApplyMillis: own.applyMillis.Load(), WitnessMillis: own.witnessing.Load(),
		Echo: now < p.lateUntil && now >= p.foundLateUntil}
	p.receipt.take(&h, now)
	p.head.Reset(p.head.Buffer()[:0])
	h.Fields(&p.head)
	return p.head.Buffer()
}

func counts(until *atomic.Int64, now time.Duration) bool { return int64(now) < until.Load() }

// Receive takes a packet that came from the server via, and passes what is for
// this server to deliver. Messages keep pointing into the packet.
func (m *Mesh) Receive(via domain.ServerID, packet []byte, deliver func(Delivery)) error {
	var h Header
	c, now := codec.Reader(packet), m.clock.Now()
	h.Fields(c)
	wary := m.waryOf(via)
	switch {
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
	if c.Err() != nil || min(h.From, h.To) == 0 || int(max(h.From, h.To)) > len(m.paths) {
		return fmt.Errorf("a packet from server %d has header %+v: %w", via, h, codec.ErrMalformed)
	}
	if h.To != m.self {
		if next := m.onward(&h, now); next == h.To {
			m.write(next, nil, packet)
		} else {
			m.detour(next, h, c.Buffer())
		}
		deliver(Delivery{From: h.From, Relayed: true})
		return nil
	}

	p := m.path(h.From)
	p.receiving.Lock()
	defer p.receiving.Unlock()
	overtaken := p.overtaking.note(&h, now)
	if via == h.From && !p.overtaking.lags(overtaken, now) {
		m.heardDirectly(p, h.Hears, now)
	}
	fresh, lost, reborn := p.admit(h)
	if !fresh {
		p.noteDropped(h.Boot)
		return nil
	}
	p.sending.Lock()
	p.receipt.note(h.Number, len(c.Buffer()) > 0 && h.From != m.self, now)
	resumed := p.skipForgotten(&h, m.boot)
	p.acknowledged(&h, now)
	if reborn { // what was sent to its last life is of no use to it
		p.kept.forget(len(p.kept.packets))
		p.waiting, p.lateUntil = false, 0
	}
	// A copy has overtaken its original, so the way back is in doubt too. But an echo shows nothing. Otherwise: a
	// relay is always a little faster; each end's copies keep the other's going; both seem unfit for ever.
	if via != m.route(h.From, now) && !h.Echo {
		p.lateUntil = now + silence
	}
	p.sending.Unlock()
	m.idClock.raise(h.Time, now)
	if h.Current && !m.IDTimeIsCurrent() {
		m.idClock.current.Store(true)
	}
	p.newest.Store(uint32(h.Newest))
	if h.From != m.self {
		p.shortOfRoom.Store(h.ShortOfRoom)
		p.darkReplicas.Store(h.DarkReplicas)
		p.fitness.store(h.Fitness)
		p.reach.store(h.Reach)
		p.alsoHears.store(h.AlsoHears)
		p.busyMillis.Store(h.BusyMillis)
		p.applyMillis.Store(h.ApplyMillis)
		p.witnessing.Store(h.WitnessMillis)
	}
	p.alive.Store(int64(now + silence))
	if h.Hears {
		p.hearsUs.Store(int64(now + silence))
	}
	d := Delivery{From: h.From, At: now, Size: len(packet), Lost: lost, Resumed: resumed, NewLeader: m.noteLeader(h, now)}
	for len(c.Buffer()) > 0 {
		d.Messages = append(d.Messages, nil)
		Messages.Fields(c, &d.Messages[len(d.Messages)-1])
	}
	if c.Err() != nil {
		return fmt.Errorf("a packet from server %d: %w", h.From, c.Err())
	}
	if wary {
		d.dropWhatNeedsTrust()
	}
	deliver(d)
	return nil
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

// noteDropped has the next header tell an earlier boot how far it had come. Mostly its packet is merely late.
// Otherwise: a machine restarts; it is resumed from a snapshot of the boot before; all that it sends is dropped, and Got does not say why.
func (p *path) noteDropped(boot uint32) {
	if i := p.cursorOf(boot); i < len(p.boots)-1 {
		p.sending.Lock()
		defer p.sending.Unlock()
		p.receipt.earlier = p.boots[i]
	}
}

func (p *path) cursorOf(boot uint32) int {
	return slices.IndexFunc(p.boots, func(b bootCursor) bool { return b.boot == boot })
}

func (m *Mesh) noteLeader(h Header, now time.Duration) (isNew bool) {
	shard := m.topology.ShardOfServer(h.From)
	known, claimed := &m.leaders[shard], &m.claimed[shard]
	for {
		old := known.Load()
		var next Leader
		switch {
		case h.From == old.Server && h.Leads == old.Term:
			claimed.Store(int64(now))
			return false
		case h.Leads > old.Term, h.Leads != 0 && h.Leads == old.Term && old.Server == 0,
			h.Leads != 0 && now-time.Duration(claimed.Load()) > termLasts:
			claimed.Store(int64(now))
			next = Leader{h.From, h.Leads}
		case h.Leads == 0 && old.Server == h.From:
			next = Leader{0, old.Term}
		default:
			return false
		}
		if known.CompareAndSwap(old, &Leader{next.Server, next.Term}) {
			return next.Server != 0
		}
	}
}

// Lead tells every server that this one now serves as leader in a term or, with 0, no longer does.
func (m *Mesh) Lead(term uint64) {
	m.leads.Store(term)
	m.tellAll()
}

// tellAll makes the next flush send a header to every server.
func (m *Mesh) tellAll() {
	for i := range m.paths {
		m.paths[i].queued.Store(true)
	}
}

func (m *Mesh) greetAll() {
	for i := range m.paths {
		m.paths[i].greet()
	}
}

// greet makes the next Tick send on the path.
func (p *path) greet() {
	p.sending.Lock()
	defer p.sending.Unlock()
	p.sentAt = -pingEvery
}

// Leader returns who last claimed to lead a shard. Server is 0 if nobody does.
func (m *Mesh) Leader(shard domain.ShardID) Leader { return *m.leaders[shard].Load() }

// Alive reports whether a server has been heard from lately.
func (m *Mesh) Alive(id domain.ServerID) bool { return counts(&m.path(id).alive, m.clock.Now()) }
