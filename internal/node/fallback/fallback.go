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
	Log     *slog.Logger
}

// A Keeper belongs to the replica's goroutine, which only Close holds up.
type Keeper struct {
	Config
	abreast map[domain.ReplicaID]domain.IDTime // as seen by this process
	lookAt  time.Duration
	// seemed has those that seemed abreast at the last look. One that has just started does, until its machine next measures it.
	seemed map[domain.ReplicaID]bool
	madeAt domain.IDTime
	after  uint64 // as in the last fallback
	short  bool   // of room, at the last turn

	running atomic.Bool
	turns   sync.WaitGroup
	failing bool // belongs to the turn that runs
}

// New goes on from the last fallback on the disk, so that many restarts do not crowd the others out.
func New(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, abreast: map[domain.ReplicaID]domain.IDTime{}, seemed: map[domain.ReplicaID]bool{}}
	if all, _ := store.Fallbacks(k.Store.Dir); len(all) > 0 {
		k.madeAt = all[len(all)-1].Made
		k.after = all[len(all)-1].After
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
	if k.running.Load() || short == k.short && now < k.madeAt.Add(Every) {
		return
	}
	k.short = short
	k.madeAt = now
	if short {
		k.start(func() error { return k.keepOnly(nil) })
		return
	}
	entries, rows := k.Store.Log.Stretch(k.after, applied), k.Store.State.Current()
	entries.Abreast = k.abreast[k.Self]
	k.after = k.Store.State.Durable()
	next := store.Fallback{Made: now, After: k.after, Abreast: maps.Clone(k.abreast)}
	k.start(func() error {
		defer rows.Close()
		return k.add(next, rows, entries)
	})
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

func (k *Keeper) add(next store.Fallback, rows *store.View, entries store.Stretch) (err error) {
	all, _ := store.Fallbacks(k.Store.Dir)
	var last store.Fallback
	if len(all) > 0 {
		last = all[len(all)-1]
		err = k.Store.EndFallback(last, entries)
	}
	inherit(&next, last, k.Topology.ReplicaCount())
	if err := errors.Join(err, k.keepOnly(needed(all, next))); err != nil {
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

// needed returns those of some fallbacks whose time, which runs until the next was made, is about when any replica was last abreast.
// That includes the whole of that replica's last fallback, which is all that it has of then if it has since been sent a snapshot.
func needed(all []store.Fallback, next store.Fallback) (kept []store.Fallback) {
	times := slices.AppendSeq(slices.Collect(maps.Values(next.Abreast)), maps.Values(next.Awaited))
	times = append(times, next.Made)
	until := next.Made
	for _, f := range slices.Backward(all) {
		within := func(t domain.IDTime) bool { return f.Made <= t.Add(Slack) && t <= until.Add(Every+2*Slack) }
		if slices.ContainsFunc(times, within) && len(kept) < most-1 {
			kept = append(kept, f)
		}
		until = f.Made
	}
	return kept
}

func (k *Keeper) keepOnly(kept []store.Fallback) (err error) {
	whole, broken := store.Fallbacks(k.Store.Dir)
	for _, f := range slices.Concat(whole, broken) {
		if !slices.ContainsFunc(kept, func(other store.Fallback) bool { return other.Made == f.Made }) {
			err = errors.Join(err, f.Remove(k.Store.Dir))
		}
	}
	return err
}

// Close waits for the turn that runs.
func (k *Keeper) Close() { k.turns.Wait() }
