package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

type valueCountingDisk struct {
	rows.Memory
	valuesRead int
}

func (d *valueCountingDisk) Get(key []byte) []byte {
	if rows.Table(key[0]) == rows.Values {
		d.valuesRead++
	}
	return d.Memory.Get(key)
}

func TestADeletionReadsOnlySlotsThatWereFilledAndIsChargedForThem(t *testing.T) {
	const slots = 1000
	for _, every := range []uint32{1, 7, slots} {
		r, disk := newRig(), &valueCountingDisk{Memory: rows.Memory{}}
		s := shard.Load(0, r.shard.Topology, disk)
		r.Leader = New(r.Config, s, 1)
		r.pass(0)
		pool, filled := domain.Resource{Owner: 1, Name: "pool"}, 0
		s.Leases.Declare(pool, 0, lease.Settings{Slots: slots})
		for n := range uint32(slots) {
			granted, _ := s.Leases.Acquire(lease.Key{Resource: pool, Terminal: hostile, Ticket: domain.Ticket(1 + n)}, domain.Serial(1+n), time.Second, 0, true)
			if (n+1)%every == 0 {
				s.Leases.Put(pool, domain.CellOf(n), hostile, domain.Value{Version: 1, Token: granted.Lease.Token})
				filled++
			}
		}
		r.pass(2 * time.Second)
		s.Checkpoint(disk)
		s.Checkpoint(disk)

		disk.valuesRead = 0
		deletion := call.Call{Caller: hostile, Request: &call.DeletePool{OnResource: call.OnResource{Resource: pool}, Replaces: 1}}
		cost := r.cost(deletion)
		tag := r.ask(deletion, time.Second)
		r.pass(time.Millisecond)
		if !r.served(tag) || disk.valuesRead > filled+2 || cost < disk.valuesRead {
			t.Errorf("deleting %d values read %d, cost %d, and was answered %v", filled, disk.valuesRead, cost, r.answers[tag])
		}
		s.Checkpoint(disk)
		disk.Scan(rows.Values.Key(), func(key, _ []byte) { t.Errorf("the value %q is left", key) })
	}
}
