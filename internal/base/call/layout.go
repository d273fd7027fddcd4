package call

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// MaxLayout bounds a layout's file. That of 198 servers and 256 shards has 65 KB.
const MaxLayout = 512 << 10

// A Layout is one edition of the cluster file, as shard 0 keeps it. The shard never reads the file. The zero value is edition 0.
type Layout struct {
	// Cluster tells it from one that a restore has brought back.
	Cluster string
	Edition uint64
	File    string
}

// Hash tells two layouts of one edition apart. It is nil for edition 0.
func (l *Layout) Hash() []byte {
	if l.Edition == 0 {
		return nil
	}
	sum := sha256.Sum256([]byte(l.File))
	return sum[:]
}

func (l *Layout) Fields(c *codec.Coder) {
	c.String(&l.Cluster)
	codec.Uint(c, &l.Edition)
	c.String(&l.File)
}

// SetLayout goes to shard 0 from version 4, and is answered with a *domain.Done. The server that sends it has checked the file.
type SetLayout struct {
	OnShard
	Layout
	// Replaces is the hash of the edition before, if the sender has that from the log.
	Replaces []byte
	// Changes is for the record of acts, which leaves the file out.
	Changes string
}

// Weigh reports whether the call is to replace the logged layout. A repeat is neither made nor refused.
//
// Invariant (durability): unless shard 0 loses entries, each edition has one file, which was made from the edition before.
// A log that has gone back takes any later edition, since the servers that follow it cannot go back.
func (r *SetLayout) Weigh(logged Layout) (news bool, _ *domain.Problem) {
	switch {
	case logged == r.Layout:
		return false, nil
	case logged.Cluster != r.Cluster, logged.Edition < r.Edition-1:
		return true, nil
	case logged.Edition == r.Edition-1 && (len(r.Replaces) == 0 || bytes.Equal(r.Replaces, logged.Hash())):
		return true, nil
	}
	return false, domain.Refuse(domain.VersionConflict, "shard 0 has edition %d of the layout, which this change was not made from: run the command again", logged.Edition)
}

func (r *SetLayout) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(operatorsOnly(caller),
		refuseIf(r.To != 0 || r.Edition == 0, domain.Malformed, "only shard 0 keeps the layout, and its editions count from 1"),
		refuseIf(len(r.File) > MaxLayout, domain.TooLarge, "the cluster file has over 512 KiB"))
}

func (r *SetLayout) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	r.Layout.Fields(c)
	c.Bytes(&r.Replaces)
	c.String(&r.Changes)
}

// Repairer is the operator in whose name the cluster repairs itself.
var Repairer = domain.Terminal(0, math.MaxUint32)

// ConsentToRepair is a shard's own word, from version 4, that a dead seat may be rebuilt elsewhere. It is answered with a *domain.Done.
//
// Invariant (termination): no seat moves by itself unless its shard's leader has missed it, and has settled this entry with the seats that are left.
type ConsentToRepair struct {
	OnShard
	// Term is that of the leader which has missed the seat. A later leader may not miss it, and refuses the call.
	Term uint64
	// Seats are the shard's before the move.
	Seats       domain.Seats
	Dead, Spare domain.MachineID
}

func (r *ConsentToRepair) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(operatorsOnly(caller),
		refuseIf(r.Seats.Shard != r.To || !r.Seats.Has(r.Dead) || r.Seats.Has(r.Spare), domain.Malformed, "that is no move of one of the shard's seats"))
}

func (r *ConsentToRepair) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Term)
	r.Seats.Fields(c)
	codec.Uint(c, &r.Dead)
	codec.Uint(c, &r.Spare)
}
