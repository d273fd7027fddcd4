package ledger

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Some rows are kept only for a stated time. Each kind has a queue, whose items are rows too.
// Each new item pays for forgetting two whose time is over, so no entry scans, and a shard that has none does nothing.
const (
	refundQueue = iota
	orderQueue
)

type expiring struct {
	first, next [2]uint64 // by queue
	// Invariant (refunds): no sale of this time, or an earlier one, is refunded again, since its total may be forgotten.
	// The clock alone would not do: a restore can take its milliseconds back.
	forgotten domain.IDTime
}

var expiringKey = rows.Globals.Key('Q')

func (e *expiring) Fields(c *codec.Coder) {
	for queue := range e.first {
		codec.Uint(c, &e.first[queue])
		codec.Uint(c, &e.next[queue])
	}
	codec.Uint(c, &e.forgotten)
}

// enqueue adds an item to a queue, once it has offered the oldest to forget.
func enqueue[T any, P interface {
	*T
	codec.Value
}](l *Ledger, queue uint64, item P, forget func(P) bool) {
	e := &l.expiring
	for range 2 {
		oldest, key := P(new(T)), rows.Expiring.Key(0, queue, e.first[queue])
		if !l.dirty.Get(key, oldest) || !forget(oldest) {
			break
		}
		l.dirty.Delete(key)
		e.first[queue]++
	}
	l.dirty.Put(rows.Expiring.Key(0, queue, e.next[queue]), item)
	e.next[queue]++
	l.dirty.Put(expiringKey, e)
}
