// Package fallback keeps what lets a salvage take a shard back in time with no backup.
//
// Any replica may turn out to be all that is left of its shard, and then every shard must go back to where that one stopped.
// A log applies only to rows from before it, and those are soon overwritten. So each replica keeps its last minute as
// hard links, and does not let go of the minute in which any replica of the cluster fell behind until that has caught up.
package fallback

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

const (
	// Every is the time between two fallbacks, on the id clock.
	Every = 30 * time.Second
	// Slack is how far behind a replica may be while it is still seen to keep up.
	Slack = 5 * time.Second

	lookEvery = time.Second
	// most bounds a replica's fallbacks. The present takes three, and each outage up to three more. Beyond it the oldest go.
	most = 12
)

// Config is what a Keeper needs.
type Config struct {
	Self     domain.ReplicaID
	Store    *store.Store
	Topology *domain.Topology
	// Abreast reports whether a replica runs, and keeps up with its shard.
	Abreast func(domain.ReplicaID) bool
	// Copies reports whether a replica that lacks fallbacks is to copy them.
	Copies  func() bool
	Network copier.Network
	Clock   domain.Clock
	Log     *slog.Logger
}

// A Keeper belongs to the replica's goroutine, which only Close holds up.
type Keeper struct {
	Config
	abreast map[domain.ReplicaID]domain.IDTime // as seen by this process
	lookAt  time.Duration
	// seemed has those that seemed abreast at the last look. One that has just started does, until its machine next measures it.
	seemed  map[domain.ReplicaID]bool
	madeAt  domain.IDTime
	linked  store.Stretch // what the last fallback has been given early
	after   uint64        // the entries that it lacks follow this
	before  uint64        // and those that a turn that runs is linking follow this
	short   bool          // of room, at the last turn
	turned  bool          // in this process
	hurried bool          // the next turn is not to wait for its time

	gap     *gap     // may be nil
	copying *copying // may be nil
	donor   copier.Donor

	running atomic.Bool
	turns   sync.WaitGroup
	failing bool // belongs to the turn that runs
}

// New goes on from the last fallback on the disk, so that many restarts do not crowd the others out.
func New(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, abreast: map[domain.ReplicaID]domain.IDTime{}, seemed: map[domain.ReplicaID]bool{}}
	k.donor = copier.Donor{Network: k.Network, Go: k.turns.Go, MaxPiece: k.Store.ChunkSize()}
	if all, _ := store.Fallbacks(k.Store.Dir); len(all) > 0 {
		last := all[len(all)-1]
		k.madeAt = last.Made
		k.after = last.After
		if last.Gap != 0 {
			k.gap = &gap{until: last.Gap}
		}
	}
	return k
}

// Due reports, once a second, that it is time for Work.
func (k *Keeper) Due(now time.Duration) bool {
	if now < k.lookAt {
		return false
	}
	k.lookAt = now + lookEvery
	return true
}

func (k *Keeper) hurry() {
	k.hurried = true
	k.lookAt = 0
}

// Work is given the id clock, and the index through which the log is applied. A disk that is short of room keeps no fallback.
func (k *Keeper) Work(now domain.IDTime, applied uint64, short bool) {
	if k.Topology.ListedShards() == 1 { // which never has to go back
		return
	}
	for i := range domain.ReplicaID(k.Topology.ReplicaCount()) {
		id := i + 1
		seems := k.Abreast(id)
		if seems && k.seemed[id] {
			k.abreast[id] = now
		}
		k.seemed[id] = seems
	}
	if k.running.Load() || now <= k.madeAt || short == k.short && !k.hurried && now < k.madeAt.Add(Every) {
		return
	}
	if k.short {
		k.gap = new(gap)
	}
	k.short = short
	k.hurried = false
	k.madeAt = now
	if short {
		k.linked = store.Stretch{}
		k.start(func() error { return k.remove(slices.Concat(store.Fallbacks(k.Store.Dir))) })
		return
	}
	entries, rows := k.linked.Join(k.unlinked(applied)), k.Store.State.Current()
	k.linked = store.Stretch{}
	k.before = k.after
	k.after = k.Store.State.Durable()
	next := store.Fallback{Made: now, After: k.after, Abreast: maps.Clone(k.abreast)}
	if k.gap != nil {
		k.gap.until = cmp.Or(k.gap.until, now)
		next.Gap = k.gap.until
	}
	first := !k.turned
	k.turned = true
	k.start(func() error {
		defer rows.Close()
		return k.add(next, first, rows, entries)
	})
}

func (k *Keeper) unlinked(applied uint64) store.Stretch {
	entries := k.Store.Log.Stretch(k.after, applied)
	entries.Abreast = k.abreast[k.Self]
	return entries
}

// LinkEarly is for a log that grows too fast to be held until the next turn.
func (k *Keeper) LinkEarly(applied uint64) {
	if k.running.Load() || k.short || k.madeAt == 0 {
		return
	}
	entries, last := k.unlinked(applied), store.Fallback{Made: k.madeAt}
	k.linked = k.linked.Join(entries)
	k.before = k.after
	k.after = entries.End()
	k.start(func() error { return k.Store.LinkStretch(last, entries) })
}

// Needs returns the index after which the log should be kept, since the entries that follow a fallback's rows are linked only at the next turn.
func (k *Keeper) Needs() (after uint64, needed bool) {
	after = k.after
	if k.running.Load() && k.before != 0 {
		after = k.before
	}
	return after, after != 0 && !k.short
}

// start runs a turn on another goroutine. A failure stops nothing, since no promise of a running cluster rests on a fallback.
func (k *Keeper) start(turn func() error) {
	k.running.Store(true)
	k.turns.Go(func() {
		defer k.running.Store(false)
		err := turn()
		if err != nil && !k.failing && !errors.Is(err, store.ErrViewClosed) {
			k.Log.Warn("cannot keep a fallback, so a salvage may need a backup", "error", err)
		}
		k.failing = err != nil
	})
}

func (k *Keeper) add(next store.Fallback, first bool, rows *store.View, entries store.Stretch) (err error) {
	all, broken := store.Fallbacks(k.Store.Dir)
	var last store.Fallback
	if len(all) > 0 {
		last = all[len(all)-1]
		err = k.Store.EndFallback(last, entries)
	}
	inherit(&next, last, k.Topology.ReplicaCount())
	if first {
		holdAfterStart(&next, last, k.Topology.ReplicaCount())
	}
	kept := needed(all, next)
	spent := slices.DeleteFunc(all, func(f store.Fallback) bool {
		return slices.ContainsFunc(kept, func(other store.Fallback) bool { return other.Made == f.Made })
	})
	if err := errors.Join(err, k.remove(slices.Concat(spent, broken))); err != nil {
		return err
	}
	return rows.MakeFallback(next)
}

// inherit fills in the replicas that this process has yet to see abreast.
func inherit(next *store.Fallback, last store.Fallback, replicas int) {
	next.Awaited = map[domain.ReplicaID]domain.IDTime{}
	for i := range domain.ReplicaID(replicas) {
		id := i + 1
		if seen := cmp.Or(next.Abreast[id], last.Abreast[id]); seen != 0 {
			next.Abreast[id] = seen
		} else {
			next.Awaited[id] = cmp.Or(last.Awaited[id], next.Made)
		}
	}
}

// holdAfterStart is for a process's first fallback, which gets the entries by which it catches up.
// That is held for any replica that may have fallen behind while this one was down.
func holdAfterStart(next *store.Fallback, last store.Fallback, replicas int) {
	next.Held.Before = next.Made
	for i := range domain.ReplicaID(replicas) {
		id := i + 1
		if last.Abreast[id].Add(Slack) >= last.Made || slices.Contains(last.Held.For, id) {
			next.Held.For = append(next.Held.For, id)
		}
	}
}

// needed returns those of some fallbacks that are about the present, or about when any replica was last abreast.
func needed(all []store.Fallback, next store.Fallback) []store.Fallback {
	times := slices.AppendSeq(slices.Collect(maps.Values(next.Abreast)), maps.Values(next.Awaited))
	return keptFor(append(times, next.Made), all, next)
}

// keptFor returns the fallbacks whose time, which runs until the next was made, is about one of some times, and those that are still held.
// That includes the whole of a replica's last fallback, which is all that it has of then if it has since been sent a snapshot.
func keptFor(times []domain.IDTime, all []store.Fallback, next store.Fallback) (kept []store.Fallback) {
	until := next.Made
	for _, f := range slices.Backward(all) {
		within := func(t domain.IDTime) bool { return f.Made <= t.Add(Slack) && t <= until.Add(Every+2*Slack) }
		stillBehind := func(id domain.ReplicaID) bool { return next.Abreast[id] <= f.Held.Before.Add(Slack) }
		if (slices.ContainsFunc(times, within) || slices.ContainsFunc(f.Held.For, stillBehind)) && len(kept) < most-1 {
			kept = append(kept, f)
		}
		until = f.Made
	}
	return kept
}

func (k *Keeper) remove(fallbacks []store.Fallback) (err error) {
	for _, f := range fallbacks {
		err = errors.Join(err, f.Remove(k.Store.Dir))
	}
	return err
}

// Close ends any copy, and waits for the turn that runs.
func (k *Keeper) Close() {
	if k.copying != nil {
		k.copying.cancel()
	}
	k.turns.Wait()
}
