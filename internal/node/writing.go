package node

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// This file says when a replica's log is written, and by whom. A machine's replicas work at about the same moments, and the
// last of them to finish writes all their records with one sync.

// slowSync is how long a record waits for the machine's last sync to end. A replica whose syncs take longer shares none.
const slowSync = 25 * time.Millisecond

// never is a wait that some other always cuts short.
const never = time.Hour

// writing is a replica's part in that. It is shared with the machine's other replicas.
type writing struct {
	log   atomic.Pointer[store.Log]
	dueAt atomic.Int64 // of its last record
	// busy is set from the waking of its writer until that is done, which is writing for the whole machine if forAll is.
	busy, forAll atomic.Bool
}

// WriteLog waits for the disk, so that Work need not. Any goroutine may call it. Work is due after it, and reports a failure.
func (n *Replica) WriteLog() {
	defer n.writing.busy.Store(false)
	if !n.writing.forAll.Swap(false) {
		n.writing.log.Load().Write()
		return
	}
	m := n.Machine
	free := m.syncing.CompareAndSwap(false, true)
	if !free {
		return
	}
	var logs []*store.Log
	var owners []*Replica
	for _, r := range m.Replicas() {
		if log := r.writing.log.Load(); log.Due() == store.DueInRing {
			logs = append(logs, log)
			owners = append(owners, r)
		}
	}
	if err := m.Ring.Write(logs); err != nil {
		m.Log.Warn("the file in which the logs share their syncs has failed, so each will sync for itself until the server is restarted", "error", err)
	}
	m.syncing.Store(false)
	n.Port.DueIn(0)
	for _, r := range owners { // before any is woken, or the first to finish would take itself for the last
		r.Port.DueIn(0)
	}
	for _, r := range owners {
		if r != n {
			r.Wake()
		}
	}
}

// startWrite wakes the replica's writer if that should write now. It returns how soon to look again.
//
// Invariant (termination): a replica leaves its record to another only for a bounded time, since that one may stop or hang.
func (n *Replica) startWrite() (wait time.Duration) {
	w, m := &n.writing, n.Machine
	own, now := w.log.Load().Due(), m.Clock.Now()
	patience := time.Duration(w.dueAt.Load()) + slowSync - now
	switch {
	case w.busy.Load():
		return never
	case own == store.DueAlone, own == store.DueInRing && patience <= 0:
		n.wakeWriter()
		return never
	case own == store.NotDue:
		patience = never
	}
	since, due := m.firstDueInRing()
	if !due || m.syncing.Load() {
		return patience
	}
	if linger := n.Port.Linger(since, now); linger > 0 {
		return linger
	}
	w.forAll.Store(true)
	n.wakeWriter()
	return never
}

func (n *Replica) wakeWriter() {
	n.writing.busy.Store(true)
	n.WakeWriter()
}

// firstDueInRing returns since when any replica's record has waited for a shared sync.
func (m *Machine) firstDueInRing() (since time.Duration, due bool) {
	for _, r := range m.Replicas() {
		if at := time.Duration(r.writing.dueAt.Load()); r.writing.log.Load().Due() == store.DueInRing && (!due || at < since) {
			since = at
			due = true
		}
	}
	return since, due
}

// writer is the replica as a store.Writer.
type writer struct {
	*peer.Port
	replica *Replica
}

// MayShare waits for version 4, since an earlier release would not look in the ring.
func (w writer) MayShare() bool {
	n := w.replica
	return n.Shard.Version >= version.Fourth && len(n.Machine.Replicas()) > 1 && w.SyncTakes() < slowSync
}

func (w writer) WriteDue() {
	n := w.replica
	n.writing.dueAt.Store(int64(n.Machine.Clock.Now()))
	switch {
	case n.WakeWriter == nil:
		n.WriteLog()
	case n.writing.log.Load().Due() == store.DueAlone && !n.writing.busy.Load():
		n.wakeWriter()
	}
}
