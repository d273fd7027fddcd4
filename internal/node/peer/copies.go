package peer

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// TCP waits at least 200 ms before it sends a lost packet again, and holds up all behind it. So while a path is
// late, and for a while after, each packet is also sent through a relay. The receiver takes whichever comes first.
const (
	// A packet is kept until it is acknowledged, within these bounds. Beyond them its loss is reported, if it is lost.
	keptFor  = 3 * time.Second
	maxKept  = 4 << 20
	idleKept = 256 << 10 // is the most room that an empty buffer keeps

	// Copies may add a twentieth to what a machine sends, and it may save up maxCredit bytes. Otherwise: the cluster slows
	// down, so everything is sent three times, so it slows down. A packet costs as much as packetCost more bytes.
	copiesShare = 20
	maxCredit   = 8 << 20
	packetCost  = 1 << 10
	// A packet of this size is late because it is large, as when a replica is catching up. A copy would be no sooner.
	// The same goes for a Piece of any size, since a burst is made to fill the link.
	bulk = 64 << 10
)

// kept is a path's unacknowledged packets.
type kept struct {
	packets []keptPacket // with consecutive numbers
	bytes   bytes.Buffer // theirs, in order

	// Invariant: the relay has been given the first copied packets, which take copiedBytes, and no
	// others. So the receiver finds no gap, whichever way is faster.
	copied, copiedBytes int
	relay               domain.MachineID
	// The next relay is tried if nothing is acknowledged by nextRelayAt. Each has twice as long as the last.
	nextRelayAt time.Duration
	relaysTried int
}

type keptPacket struct {
	number      uint64
	at          time.Duration
	size        int
	hasMessages bool
	isBulk      bool
}

func (k *kept) add(number uint64, head, body []byte, hasPiece bool, now time.Duration) {
	size := len(head) + len(body)
	k.packets = append(k.packets, keptPacket{number, now, size, len(body) > 0, size >= bulk || hasPiece})
	k.bytes.Write(head)
	k.bytes.Write(body)
	if k.bytes.Len() > maxKept || now-k.packets[0].at > keptFor {
		k.forget((len(k.packets) + 3) / 4)
	}
}

func (k *kept) forget(oldest int) {
	size := 0
	for _, p := range k.packets[:oldest] {
		size += p.size
	}
	k.packets = slices.Delete(k.packets, 0, oldest)
	k.bytes.Next(size)
	k.copied = max(k.copied-oldest, 0)
	k.copiedBytes = max(k.copiedBytes-size, 0)
	if k.bytes.Len() == 0 && k.bytes.Cap() > idleKept {
		k.bytes = bytes.Buffer{}
	}
}

// skipForgotten reports whether the other end has had packets that this boot does not remember sending, and so has been resumed from a snapshot.
// Its next packets would be dropped as repeats, so it skips those numbers, and one more for the other end to report a loss. The caller has locked the path.
func (p *path) skipForgotten(h *Header, boot uint32) bool {
	var had uint64
	switch boot {
	case h.Earlier.boot:
		had = h.Earlier.number
	case h.GotBoot:
		had = h.Got
	}
	if had <= p.sent {
		return false
	}
	p.sent = had + 1
	p.kept.forget(len(p.kept.packets))
	p.waiting = false
	return true
}

// acknowledged takes a header's word for what has arrived. The caller has locked the path.
func (p *path) acknowledged(h *Header, now time.Duration) {
	if h.Got != p.got {
		p.got = h.Got
		p.answersUntil = now + silence
	}
	k := &p.kept
	if len(k.packets) == 0 || h.Got < k.packets[0].number || h.Got > p.sent { // the last is about an earlier boot
		return
	}
	p.observe(now-k.packets[0].at-time.Duration(h.HeldMicros)*time.Microsecond, now)
	k.forget(int(h.Got-k.packets[0].number) + 1)
	p.slow.Store(p.lastRoundTrip >= silence)
	if !p.slow.Load() { // or else another relay may be quicker
		k.relaysTried = 0
		k.nextRelayAt = now + p.patience()
	}
	i := slices.IndexFunc(k.packets, func(p keptPacket) bool { return p.hasMessages })
	p.waiting = i >= 0
	if p.waiting {
		p.waitingSince = k.packets[i].at
	}
	if p.waited(now, 0) < p.patience() {
		p.lateness.Store(0)
	}
}

// sendCopies gives a relay the packets that it has yet to be given, if their path, which the caller has locked, needs one.
func (m *Mesh) sendCopies(to domain.MachineID, now time.Duration) {
	p := m.path(to)
	k := &p.kept
	// If two leaders cannot reach each other but each reaches its followers, no election will
	// help, and their holds would freeze. So a relay that is the only way has no budget.
	broken := !counts(&p.good, now)
	poor := !p.prompt(now)
	if len(k.packets) == 0 || !poor && now >= p.lateUntil {
		return
	}
	if k.relay == 0 || now >= k.nextRelayAt && now-k.packets[0].at >= min(p.patience(), silence) && (p.waiting || poor) {
		if next := m.nextRelay(to, k.relay, now); next != k.relay {
			k.relay, k.copied, k.copiedBytes = next, 0, 0
		}
		k.nextRelayAt = now + min(p.patience()<<min(k.relaysTried, 4), silence)
		k.relaysTried++
	}
	for ; k.relay != 0 && k.copied < len(k.packets); k.copied++ {
		size := k.packets[k.copied].size
		if !broken && k.packets[k.copied].isBulk {
			return
		}
		paid := broken || m.credit.spend(size)
		if !paid {
			return
		}
		m.relay(k.relay, nil, k.bytes.Bytes()[k.copiedBytes:][:size])
		k.copiedBytes += size
		m.Copies.Add(1)
	}
}

// nextRelay returns a mate of either end that answers promptly, or 0. Each has its turn. But if the path is broken or slow, and some say that they
// reach the other side, only they do, even if they are no mates. If none says so, the mates that hear this machine have their turns too, though the way back is broken.
func (m *Mesh) nextRelay(to, last domain.MachineID, now time.Duration) domain.MachineID {
	mates := m.matesOf(m.self, to)
	relay, untold := m.nextRelayOf(mates, to, last, now)
	if relay != 0 {
		return relay
	}
	// Otherwise, where groups overlap: a leader is cut from its group; it keeps one follower
	// through that one's other mates, and so goes on leading; the third machine's leaders never hear it.
	relay, _ = m.nextRelayOf(m.matesOf(mates...), to, last, now)
	// It may have lost another's whole group, and a door has no mates. A group's own log takes no such way.
	if relay == 0 && !m.path(to).prompt(now) && !slices.Contains(m.topology.Mates(m.self), to) {
		relay, _ = m.nextRelayOf(m.topology.Holders(), to, last, now)
	}
	return cmp.Or(relay, untold)
}

func (m *Mesh) matesOf(ids ...domain.MachineID) (mates []domain.MachineID) {
	for _, id := range ids {
		for _, mate := range m.topology.Mates(id) {
			if !slices.Contains(mates, mate) {
				mates = append(mates, mate)
			}
		}
	}
	return mates
}

// nextRelayOf returns one that will do or, failing that, the first that may know a way.
func (m *Mesh) nextRelayOf(relays []domain.MachineID, to, last domain.MachineID, now time.Duration) (relay, untold domain.MachineID) {
	first, poor := slices.Index(relays, last)+1, !m.path(to).prompt(now)
	for i := range relays {
		id := relays[(first+i)%len(relays)]
		punctual := m.path(id).lateness.Load() == 0
		usable := counts(&m.path(id).good, now) && punctual
		switch {
		case id == m.self || id == to:
		case usable && (!poor || m.carries(id, to, now)):
			return id, 0
		case untold == 0 && (usable || poor && counts(&m.path(id).hearsUs, now) && punctual):
			untold = id
		}
	}
	return 0, untold
}

// A credit is what may be spent on copies. Goroutines that race may overrun its bounds by a packet each.
type credit struct{ spent atomic.Int64 }

func (c *credit) earn(size int) {
	if c.spent.Load() > 0 {
		c.spent.Add(-int64(size+packetCost) / copiesShare)
	}
}

func (c *credit) spend(size int) bool {
	if c.spent.Load() >= maxCredit {
		return false
	}
	c.spent.Add(int64(size + packetCost))
	return true
}
