package commit

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// These read a shard's rows without loading it, for audits.

// ScanPayments visits every payment that a disk's shard coordinates. Delivered
// says how many of its messages a shard has applied, and awaited lists the shards
// that have therefore not applied the decision.
func ScanPayments(disk rows.Disk, delivered func(domain.ShardID) uint64, visit func(r *Record, awaited []domain.ShardID)) {
	rows.Load(disk, rows.Open, func(p *Payment) {
		var awaited []domain.ShardID
		for _, sent := range p.owed {
			if delivered(sent.to) < sent.number {
				awaited = append(awaited, sent.to)
			}
		}
		visit(&p.Record, awaited)
	})
	rows.Load(disk, rows.Late, func(r *Record) { visit(r, nil) })
	rows.Load(disk, rows.Settled, func(r *Record) { visit(r, nil) })
}

// MayHold reports whether a shard may still hold something for a payment that
// the disk's shard coordinates, given how many of its messages it has applied.
func MayHold(disk rows.Disk, id domain.PaymentID, shard domain.ShardID, delivered uint64) bool {
	p := &Payment{Record: Record{ID: id}}
	if !rows.NewDirtySet(disk).Get(p.AppendKey(nil), p) {
		return false
	}
	return !p.Final() || slices.ContainsFunc(p.owed, func(d decisionSent) bool { return d.to == shard && delivered < d.number })
}

// ScanHolds visits the payments whose legs a disk's shard has prepared or blocked, oldest first.
func ScanHolds(disk rows.Disk, visit func(domain.PaymentID)) {
	rows.Load(disk, rows.Parts, func(p *part) {
		if p.held|p.waiting != 0 {
			visit(p.ID)
		}
	})
}

// CountsOn returns the credits of an open payment whose accounts were known to exist, and so are not prepared.
// Unless it aborts, their shards must post them. One that lacks such an account, in that currency, has lost it.
func (p *Payment) CountsOn() []domain.Leg {
	if p.State == domain.Aborted {
		return nil
	}
	return slices.Clone(p.legs(p.certain, nil))
}
