package salvage

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/witness"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A shard's history forks if a leader is resumed from a snapshot of its memory, or if its disks go back. Either side may
// have confirmed payments. So one side is kept, and the others are its rivals and are exported.

// confirmed returns the last point that the disk or its leader is known to have applied.
func (d *disk) confirmed() shard.Point {
	if d.end == d.rowsAt {
		return d.end
	}
	return d.pointAfter(max(d.rowsAt.Entries, d.entry(d.end.Entries).Leader.Entries))
}

// forksFrom reports whether a log that Raft would prefer lacks more of this one than a tail that a later leader replaced.
func (d *disk) forksFrom(better *disk) bool {
	own, other := d.store.Log, better.store.Log
	for index := max(own.Start().Index, other.Start().Index) + 1; index <= min(own.End().Index, other.End().Index); index++ {
		p, _ := own.At(index)
		if q, _ := other.At(index); p.Term == q.Term && p.Sum != q.Sum {
			return true
		}
	}
	confirmed := d.confirmed()
	if p := better.pointAfter(confirmed.Entries); p != (shard.Point{}) {
		return p.Wall != confirmed.Wall
	}
	return confirmed.Entries > better.end.Entries || confirmed.Clock > better.first().Clock
}

// first returns the earliest point that the disk knows.
func (d *disk) first() shard.Point { return d.pointAfter(min(d.before()+1, d.rowsAt.Entries)) }

// forksFromShipped takes a disk that does not follow a shard's last course. It reports whether the disk is more than just behind.
func (d *disk) forksFromShipped(last *course, trail *replay.Trail) bool {
	confirmed := d.confirmed()
	if d.life != last.life {
		return false
	}
	return confirmed.Entries >= last.end.Entries || confirmed.Clock > last.end.Clock || trail != nil && trail.Denies(replay.Moment{Life: d.life, Point: confirmed})
}

// witnessesOf returns how far each witness knows that a shard's log has come. It needs the shard to have a disk.
func (s *salvage) witnessesOf(r *remains) (floors []domain.SummedPosition, _ error) {
	for _, dir := range s.servers {
		t, err := witness.Read(vfs.Default, dir, r.id)
		if err != nil {
			return nil, explainUnread(dir, err)
		}
		if !t.Life.Differs(r.disks[0].memory.Life) {
			floors = append(floors, t.Floor)
		}
	}
	return floors, nil
}

// overruledBy reports whether a leader came after the log's last, and so may have replaced its tail.
func (d *disk) overruledBy(floors []domain.SummedPosition) bool {
	return slices.ContainsFunc(floors, func(f domain.SummedPosition) bool { return f.Term > d.store.Log.End().Term })
}

// sidesOf returns the best disk of each side, among disks that are in Raft's order. The side that most disks and witnesses are on is first.
func sidesOf(disks []*disk, floors []domain.SummedPosition) (sides []*disk) {
	support := map[*disk]int{}
	for _, d := range disks {
		alone := true
		for _, side := range sides {
			if !d.forksFrom(side) {
				alone = false
				support[side]++
			}
		}
		if alone {
			sides = append(sides, d)
		}
	}
	for _, side := range sides {
		for _, f := range floors {
			if side.store.Log.Has(f) {
				support[side]++
			}
		}
	}
	slices.SortStableFunc(sides, func(a, b *disk) int { return cmp.Compare(support[b], support[a]) })
	return sides
}
