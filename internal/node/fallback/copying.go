package fallback

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// A replica that is sent a snapshot, or has been short of room, has nothing of the time before. If another shard's replica fell behind
// in that time, it copies the fallbacks that its own shard keeps for that one.
// Otherwise: those two disks are all that is left; one ends before the other begins; no cut joins them.

const (
	// piecesQueued is more than a burst has. Any beyond it are dropped, and asked for again.
	piecesQueued = 32
	askEvery     = 100 * time.Millisecond
)

// A gap is a time of which a replica has no fallback.
type gap struct {
	until domain.IDTime // is 0 until the turn that follows it
	// settled are the replicas for whose sake it has copied, or has tried every donor.
	settled []domain.ReplicaID
}

// A copying runs on a goroutine of its own, and has the receiver.
type copying struct {
	gap    *gap
	sake   []domain.ReplicaID
	pieces chan peer.Letter
	cancel context.CancelFunc
	ended  chan struct{}
	// cancelled may be read once it has ended.
	cancelled bool
	receiver  copier.Receiver
}

// NoteGap says that the replica's rows have been replaced.
func (k *Keeper) NoteGap() {
	k.gap = new(gap)
	k.hurry()
}

// unsure returns the replicas that may have fallen behind during the gap. Those on the same machine are left out, since they come back with it.
func (k *Keeper) unsure() (ids []domain.ReplicaID) {
	if k.gap == nil || k.short || !k.Copies() {
		return nil
	}
	t := k.Topology
	for i := range domain.ReplicaID(t.ReplicaCount()) {
		id := i + 1
		keptUp := k.gap.until != 0 && k.abreast[id] > k.gap.until.Add(Slack)
		if t.ShardOf(id) != t.ShardOf(k.Self) && t.MachineOf(id) != t.MachineOf(k.Self) && !keptUp && !slices.Contains(k.gap.settled, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// behind returns those of them that do not keep up now.
func (k *Keeper) behind() []domain.ReplicaID { return slices.DeleteFunc(k.unsure(), k.Abreast) }

// Lacks reports whether the replica has yet to copy fallbacks that its shard may need.
func (k *Keeper) Lacks() bool { return len(k.behind()) > 0 }

// TendCopy begins a copy, or ends one. It gives one up if those for whose sake it is have all caught up. The leader is asked first.
func (k *Keeper) TendCopy(leader domain.ReplicaID) {
	if c := k.copying; c != nil {
		select {
		case <-c.ended:
			k.copying = nil
			if !c.cancelled {
				c.gap.settled = append(c.gap.settled, c.sake...)
			}
		default:
			if !slices.ContainsFunc(k.behind(), func(id domain.ReplicaID) bool { return slices.Contains(c.sake, id) }) {
				c.cancel()
			}
			return
		}
	}
	switch {
	case k.gap == nil || k.gap.until == 0:
	case k.Lacks():
		k.startCopy(leader)
	case len(k.unsure()) == 0:
		k.gap = nil
	}
}

func (k *Keeper) startCopy(leader domain.ReplicaID) {
	donors := slices.DeleteFunc(slices.Clone(k.Topology.Replicas(k.Topology.ShardOf(k.Self))), func(id domain.ReplicaID) bool { return id == k.Self })
	if i := slices.Index(donors, leader); i > 0 {
		donors[0], donors[i] = donors[i], donors[0]
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &copying{gap: k.gap, sake: k.behind(), pieces: make(chan peer.Letter, piecesQueued), cancel: cancel, ended: make(chan struct{})}
	c.receiver.Sharers = k.Network.CopyFrom
	k.copying = c
	wanted := place{Before: k.gap.until, For: c.sake}
	k.turns.Go(func() {
		defer close(c.ended)
		defer cancel()
		var failures error
		for _, donor := range donors {
			err := errors.Join(k.copyFrom(ctx, c, donor, wanted), k.Store.DropArriving())
			c.cancelled = ctx.Err() != nil
			if err == nil || c.cancelled {
				return
			}
			failures = errors.Join(failures, err)
		}
		k.Log.Warn("cannot copy the fallbacks that it lacks, so a salvage may need a backup", "error", failures)
	})
}

func (k *Keeper) copyFrom(ctx context.Context, c *copying, donor domain.ReplicaID, wanted place) error {
	var o offer
	if err := k.fetch(ctx, c, donor, wanted, func(encoded []byte) error { return json.Unmarshal(encoded, &o) }); err != nil {
		return err
	}
	if err := k.Store.DropArriving(); err != nil { // that a crash has left
		return err
	}
	for _, file := range o.Files {
		var at int64
		write := func(content []byte) error {
			defer func() { at += int64(len(content)) }()
			return k.Store.WriteArriving(file, content, at)
		}
		var err error
		if file.Same != "" {
			err = write(nil)
		} else {
			err = k.fetch(ctx, c, donor, place{File: file}, write)
		}
		if err != nil {
			return err
		}
	}
	for _, f := range o.Fallbacks {
		f.Held = store.Hold{Before: wanted.Before, For: wanted.For}
		if err := k.Store.AdoptArriving(f); err != nil {
			return err
		}
	}
	k.Log.Info("copied the fallbacks that it lacked", "from", donor, "count", len(o.Fallbacks))
	return nil
}

// fetch passes on each burst of what a donor has from a place.
func (k *Keeper) fetch(ctx context.Context, c *copying, donor domain.ReplicaID, from place, use func([]byte) error) error {
	c.receiver.Begin(k.Clock.Now(), donor, peer.Fallbacks, from.encode())
	for !c.receiver.Failed(k.Clock.Now()) {
		if wanted := c.receiver.Ask(k.Clock.Now()); wanted != nil {
			k.Network.SendToReplica(donor, wanted)
			k.Network.HurryToReplica(donor)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(askEvery):
		case l := <-c.pieces:
			c.receiver.Receive(k.Clock.Now(), l.From, l.Message.(*peer.Piece))
		}
		if burst, arrived := c.receiver.Take(); arrived {
			if err := use(burst.Bytes); err != nil || burst.Last {
				return err
			}
		}
	}
	return errors.New("a replica is silent, or does not have them")
}

// receive takes a piece for the copy that runs, if one does.
func (c *copying) receive(from domain.ReplicaID, piece *peer.Piece) {
	if c == nil {
		return
	}
	select {
	case c.pieces <- peer.Letter{From: from, Message: piece}:
	default:
	}
}
