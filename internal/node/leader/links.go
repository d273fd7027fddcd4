package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
)

const (
	// window bounds a link's messages that are sent and not acknowledged, and so
	// what the receiver can have queued. windowBytes bounds their size, but for the last one.
	window, windowBytes = 4096, 1 << 20
	// entryBytes bounds the messages of one entry likewise. Otherwise: every link sends
	// a new leader its whole window; that makes one entry; no follower takes it in time, or at all.
	entryBytes = 512 << 10
	// resendAfter is how long a link may make no progress before it starts again
	// from the last acknowledgement.
	resendAfter = 400 * time.Millisecond
)

// linkState is this term's progress on the two links with another shard.
type linkState struct {
	peer peer.Leader // that the cursors below are about

	// Outgoing. Invariant (durability): trimmed <= ackLogged <= acked <= sent <= last,
	// where trimmed and last are the outbox's. So "committed" is told, and a message is
	// forgotten, only on the other shard's word that it has applied what was really sent.
	sent, acked, ackLogged uint64
	movedAt                domain.LeaseTime
	sentBytes              int // of the messages after acked, through sent

	// Incoming. Invariant (atomicity): told <= applied <= logged, where applied is the shard's.
	// Otherwise: we acknowledge a message that is only logged, the sender forgets it,
	// and an election here loses the entry.
	logged uint64 // is in an entry, applied or not, or waits for the next few
	told   uint64 // has been acknowledged
	retell bool

	query      *query
	reportedBy peer.Leader // the last that has answered one
	broken     string
}

// A query checks a cursor that looked impossible.
type query struct {
	nonce   uint64
	to      peer.Leader
	trimmed uint64 // when it was sent
	sentAt  domain.LeaseTime
}

func (l *Leader) initLinks() {
	l.links = make([]linkState, l.shard.Topology.Shards())
	for i := range l.links {
		trimmed := l.shard.Ends.Trimmed(domain.ShardID(i))
		l.links[i] = linkState{sent: trimmed, acked: trimmed, ackLogged: trimmed, logged: l.shard.Ends.Applied(domain.ShardID(i))}
	}
}

func (l *Leader) acknowledged(shard domain.ShardID) uint64 { return l.links[shard].acked }

func (l *Leader) receiveLink(from domain.ShardID, m *peer.Link) {
	k := &l.links[from]
	if k.broken != "" {
		return
	}
	// Whatever this packet puts in the log comes after the sender's cut, so it
	// must come after ours too.
	l.next.entry.Cut = max(l.next.entry.Cut, m.Cut)

	if m.Applied < l.shard.Ends.Trimmed(from) || m.Applied > l.shard.Ends.Last(from) {
		l.doubt(from)
	} else if m.Applied > k.acked {
		l.acknowledge(from, m.Applied)
	}

	batch := link.Batch{From: from, First: m.First, Messages: m.Messages}
	if fresh := batch.After(k.logged); len(fresh) > 0 {
		l.next.entry.Batches = append(l.next.entry.Batches, link.Batch{From: from, First: k.logged + 1, Messages: fresh})
		l.next.batchArrivals = append(l.next.batchArrivals, l.tracer.message)
		k.logged += uint64(len(fresh))
		l.urgent = true
	} else if len(m.Messages) > 0 {
		k.retell = true // the sender does not know where we are
	}
}

func (l *Leader) acknowledge(from domain.ShardID, through uint64) {
	k := &l.links[from]
	before := k.acked
	for n := before + 1; n <= min(through, k.sent); n++ {
		k.sentBytes -= l.shard.Ends.Size(from, n)
	}
	k.acked = through
	k.sent = max(k.sent, through)
	k.movedAt = l.now()
	l.tracer.acker = from
	for p := range l.shard.Coordinator.Owed(from, before, through) {
		l.Tally.Messages++
		if p.Delivered(l.acknowledged) {
			l.delivered(p)
		}
	}
}

// rewind has the unacknowledged messages sent again.
func (k *linkState) rewind() {
	k.sent = k.acked
	k.sentBytes = 0
}

// deferBatches moves the messages that a round has no room for to the next, which has none yet. They keep their order.
func (l *Leader) deferBatches(r *round) {
	size := 0
	for i, b := range r.entry.Batches {
		for n, message := range b.Messages {
			if size < entryBytes {
				size += len(message)
				continue
			}
			rest := link.Batch{From: b.From, First: b.First + uint64(n), Messages: b.Messages[n:]}
			l.next.entry.Batches = append([]link.Batch{rest}, r.entry.Batches[i+1:]...)
			l.next.batchArrivals = slices.Clone(r.batchArrivals[i:])
			l.urgent = true
			r.entry.Batches[i].Messages = b.Messages[:n]
			kept := i + min(n, 1)
			r.entry.Batches = r.entry.Batches[:kept]
			r.batchArrivals = r.batchArrivals[:kept]
			return
		}
	}
}

func (l *Leader) acksToLog() bool {
	for i := range l.links {
		if l.links[i].acked > l.links[i].ackLogged {
			return true
		}
	}
	return false
}

func (l *Leader) takeAcks() (acks []link.Ack) {
	for i := range l.links {
		if k := &l.links[i]; k.acked > k.ackLogged {
			acks = append(acks, link.Ack{From: domain.ShardID(i), Through: k.acked})
			k.ackLogged = k.acked
		}
	}
	return acks
}

// tendLinks sends each other shard's leader its new messages, and acknowledges those from it. It sends
// the unacknowledged ones again when that leader changes, or after resendAfter without progress.
func (l *Leader) tendLinks(now domain.LeaseTime) {
	for i := range l.links {
		k, to := &l.links[i], domain.ShardID(i)
		leader := l.Network.Leader(to)
		if to == l.shard.Self || leader.Server == 0 {
			continue
		}
		if k.broken != "" { // the other shard may be the one that has lost data, and each of its leaders must find out
			k.peer = leader
			if k.reportedBy != leader {
				l.doubt(to)
			}
			continue
		}
		l.checkCursors(to)
		if leader != k.peer {
			k.peer = leader
			k.rewind()
			k.retell = true
		} else if k.sent > k.acked && now.Sub(k.movedAt) > resendAfter && l.Network.Alive(leader.Server) {
			k.rewind()
		}

		m := peer.Link{Cut: l.shard.Cut, Applied: l.shard.Ends.Applied(to), First: k.sent + 1}
		last := k.sent
		for end := min(l.shard.Ends.Last(to), k.acked+window); last < end && k.sentBytes < windowBytes; {
			last++
			k.sentBytes += l.shard.Ends.Size(to, last)
		}
		if last > k.sent {
			if k.sent == k.acked {
				k.movedAt = now
			}
			m.Messages = l.shard.Ends.Unacknowledged(to, m.First, last)
			k.sent = last
			l.Tally.Messages += int64(len(m.Messages))
		} else if m.Applied == k.told && !k.retell {
			continue
		}
		k.told = m.Applied
		k.retell = false
		l.Network.Send(leader.Server, new(m))
	}
}

// checkCursors stops the server before it sends anything from cursors that are out of order.
func (l *Leader) checkCursors(shard domain.ShardID) {
	k, ends := &l.links[shard], l.shard.Ends
	outgoing := [...]uint64{ends.Trimmed(shard), k.ackLogged, k.acked, k.sent, ends.Last(shard)}
	incoming := [...]uint64{k.told, ends.Applied(shard), k.logged}
	if !slices.IsSorted(outgoing[:]) || !slices.IsSorted(incoming[:]) {
		panic(fmt.Sprintf("leader: the cursors for shard %d are out of order: outgoing %d, incoming %d", shard, outgoing, incoming))
	}
}

// doubt looks into a cursor that seems too old or too new. That is normal around
// an election, when either leader may be a deposed one. Data was lost only if it
// is still wrong once both have proved that they lead.
func (l *Leader) doubt(shard domain.ShardID) {
	k, now := &l.links[shard], l.now()
	if k.peer.Server == 0 || k.query != nil && now.Sub(k.query.sentAt) < time.Second {
		return
	}
	k.query = &query{nonce: l.term<<40 ^ uint64(now), to: k.peer, trimmed: l.shard.Ends.Trimmed(shard), sentAt: now}
	l.Network.Send(k.peer.Server, &peer.LinkQuery{Nonce: k.query.nonce, Trimmed: k.query.trimmed})
}

// whenProved runs f once an entry stamped from now on has been applied.
func (l *Leader) whenProved(f func()) {
	l.next.after = append(l.next.after, f)
	l.urgent = true
}

func (l *Leader) answerQuery(from domain.ServerID, m *peer.LinkQuery) {
	l.whenProved(func() {
		asker := l.shard.Topology.ShardOfServer(from)
		applied := l.shard.Ends.Applied(asker)
		if applied < m.Trimmed {
			l.noteForgotten(asker)
		}
		l.Network.Send(from, &peer.LinkReport{Nonce: m.Nonce, Applied: applied})
	})
}

func (l *Leader) receiveReport(from domain.ShardID, m *peer.LinkReport) {
	k := &l.links[from]
	q := k.query
	if q == nil || q.nonce != m.Nonce {
		return
	}
	k.reportedBy = q.to
	l.whenProved(func() {
		last := l.shard.Ends.Last(from)
		if m.Applied > last {
			l.noteForgotten(from)
		}
		if k.broken == "" && (m.Applied < q.trimmed || m.Applied > last) {
			k.broken = fmt.Sprintf("the link to shard %d is stopped: it has applied %d messages, but %d to %d is all that is possible. "+
				"One of the two shards has lost confirmed data: restore the cluster from a backup", from, m.Applied, q.trimmed, last)
			l.Log.Error(k.broken)
		}
	})
}

// noteForgotten is called when another shard proves that this one lacks what it once confirmed, as it does if
// all its disks have gone back together. Its balances and outcomes are then stale, so it tells members nothing more.
func (l *Leader) noteForgotten(witness domain.ShardID) {
	if l.forgotten != "" || l.MayForget {
		return
	}
	l.forgotten = fmt.Sprintf("shard %d has lost confirmed data, as its link with shard %d shows, and answers no member: "+
		"bring its true disks back, or restore the cluster from a backup", l.shard.Self, witness)
	l.Log.Error(l.forgotten)
}

// HealthProblems says which links are stopped or stalled.
func (l *Leader) HealthProblems() (problems []string) {
	if l.forgotten != "" {
		problems = append(problems, l.forgotten)
	}
	for i := range l.links {
		if broken := l.links[i].broken; broken != "" {
			problems = append(problems, broken)
		} else if l.shard.Ends.Stalled(domain.ShardID(i), l.now()) > 0 {
			problems = append(problems, fmt.Sprintf("shard %d is not taking messages, so payments that need it are refused: check its servers", i))
		}
	}
	return problems
}

// linkPrice multiplies the cost of a payment that needs a link whose window is full. A link is first come, first
// served. So payments must wait for it in the queue, where members take turns, and not in its outbox.
func (l *Leader) linkPrice(t *domain.Terms) int {
	const unsentPerStep, highest = window / 8, 16
	price := uint64(1)
	needs := func(to domain.ShardID) {
		if to != l.shard.Self {
			unacknowledged := l.shard.Ends.Last(to) - l.links[to].acked
			price = max(price, 1+(max(unacknowledged, window)-window)/unsentPerStep)
		}
	}
	for _, leg := range t.Legs {
		needs(l.shard.Topology.ShardOfAccount(leg.Account))
	}
	for _, fence := range t.Fences {
		needs(l.shard.Topology.ShardOfResource(fence.Resource))
	}
	return int(min(price, highest))
}
