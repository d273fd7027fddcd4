package salvage

import (
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/birth"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A cut may fall within a split. The parent's log says whether that has happened. If it has, the
// child and the other shards are given the entry that they would have logged next. If not, the child is left out.

// born returns the states of the founders, and of each shard that those before it have borne.
func (c cut) born() cut {
	count := 1
	for id := 0; id < count; id++ {
		count = min(max(count, c[id].sharding().Count), len(c))
	}
	return c[:count]
}

func (s *state) sharding() domain.Sharding { return s.Sharding(s.founded) }

// isBorn reports whether the state is of a shard itself, and not of its parent's copy.
func (s *state) isBorn(id domain.ShardID) bool { return s.part != nil && s.sharding().Count > int(id) }

// checkBirths fails unless each parent and its child agree on their split, as far as they have come.
func (c cut) checkBirths() error {
	sharding, count := c[0].sharding(), len(c.born())
	for child := domain.ShardID(sharding.Founded); int(child) < len(c); child++ {
		parent := sharding.ParentOf(child)
		forks := c[parent].Lineage().Forks
		i := slices.IndexFunc(forks, func(f shard.Fork) bool { return f.Child == child })
		switch its := &c[child]; {
		case i < 0 && (int(child) < count || its.isBorn(child) && !c[parent].life.LaterLife(its.life)):
			return fmt.Errorf("shard %d lacks its split, in which shard %d was born", parent, child)
		case i >= 0 && !its.isBorn(child) && (its.part == nil || its.Point() != forks[i].At):
			return fmt.Errorf("shard %d lacks what it had when it was split from shard %d", child, parent)
		}
	}
	return nil
}

// settle returns the shards of a cut that have been born, each having taken in every split. They may turn out not to belong together.
func (s *salvage) settle(c cut) (_ cut, disagreement, _ error) {
	if disagreement := c.checkBirths(); disagreement != nil {
		return nil, disagreement, nil
	}
	c = slices.Clone(c.born())
	for id := range domain.ShardID(len(c)) {
		behind := c[id]
		if behind.sharding().Count >= len(c) {
			continue
		}
		m, err := s.scratch.Load(id, behind.founded, behind.part)
		if err != nil {
			return nil, nil, err
		}
		s.closeLater(m)
		m.Grow(len(c))
		c[id] = state{part: m.Snapshot(), life: behind.life, founded: behind.founded, logged: behind.logged, loggedPart: behind.loggedPart}
		m.Shard = nil
		if err := c[id].part.Rows(c[id].Note); err != nil {
			return nil, nil, err
		}
	}
	return c, c.check(), nil
}

// addUnbornLogs lengthens a parent's courses by what its unborn child has copied.
func (s *salvage) addUnbornLogs() {
	for _, d := range s.disks {
		label := d.store.Label
		bears := func(count backup.Count) bool { return count.Shards > int(label.Shard) }
		if int(label.Shard) < label.Shards || slices.ContainsFunc(s.courseFrom(s.shards[label.Shard], d, d).growth, bears) {
			continue
		}
		parent := s.shards[domain.Sharding{Founded: label.Shards, Count: int(label.Shard)}.Forebear(label.Shard)]
		for _, c := range parent.courses {
			if d.leadsOnFrom(c.end) && c.end.Entries > 0 {
				c.lengthen(d)
			}
		}
		parent.sortCourses()
	}
}

// takeSeed gives a child's rows any seed that is only in its log, and returns the index after which that has the shard's entries.
func (d *disk) takeSeed() (last uint64) {
	log, state := d.store.Log, d.store.State
	last = log.Start().Index
	if int(d.store.Label.Shard) < d.store.Label.Shards {
		return last
	}
	for index := last + 1; index <= log.End().Index; index++ {
		data := d.data(index)
		if !birth.IsSeed(data) {
			continue
		}
		last = index
		switch at, _ := log.At(index); {
		case index <= state.Applied().Index:
		case birth.Clears(data):
			state.View().Close() // so that nothing is left to be saved
			state.Clear()
		default:
			var seeding birth.Seeding
			seeding.Apply(data)
			state.Save(at.Position, seeding.Checkpoint)
		}
	}
	return last
}

// receiver returns the shard on whose link a state has all that it has sent to one which may not have been born then.
func (c cut) receiver(sender *state, to uint64) domain.ShardID {
	sharding := c[0].sharding()
	sharding.Count = max(sender.sharding().Count, sharding.Founded)
	return sharding.Forebear(domain.ShardID(to))
}
