package store

import (
	"math/bits"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// The rows keep the positions of a few entries that the log may have compacted, so that two histories can still be compared.
//
// A shard that goes on without some entries mostly holds an election first. So the entries at each change of term are landmarks:
// the last of one, the first of the next, and the first of that which has data, since two histories may use one term.
// A resumed leader holds none. So a sample of the rest are landmarks too, which thins out as it ages.

var landmarksKey = rows.Local.Key('l')

const (
	// Each sampleEvery-th entry is sampled. Those of some age are then at most 2/density of that age apart.
	sampleEvery, density = 256, 32
	// maxLandmarks is room for the sample and a few hundred terms. The oldest go first.
	maxLandmarks = 1024
)

// Landmarks are positions of committed entries, in order. Any may be missing.
type Landmarks []domain.SummedPosition

func (l *Landmarks) Fields(c *codec.Coder) { codec.Slice(c, (*[]domain.SummedPosition)(l)) }

func (s *State) readLandmarks() {
	if value := s.Get(landmarksKey); value != nil {
		rows.Decode(landmarksKey, value, &s.landmarks)
	}
}

// Contradict reports whether no one log can have both these and some other entry.
func (l Landmarks) Contradict(p domain.SummedPosition) bool {
	return slices.ContainsFunc(l, func(q domain.SummedPosition) bool {
		return q.Index == p.Index && q != p || q.Index < p.Index && q.Term > p.Term || q.Index > p.Index && q.Term < p.Term
	})
}

// thinned drops the samples that have grown too old for their spacing.
func (l Landmarks) thinned(newest uint64) (kept Landmarks) {
	for i, p := range l {
		endsTerm := i+1 < len(l) && l[i+1].Term != p.Term
		beginsTerm := i < 2 || l[i-2].Term != p.Term
		if endsTerm || beginsTerm || (newest-p.Index)/density < 1<<bits.TrailingZeros64(p.Index) {
			kept = append(kept, p)
		}
	}
	return kept[max(0, len(kept)-maxLandmarks):]
}

// Landmarks returns those of the last Save. The caller must not change them.
func (s *State) Landmarks() Landmarks { return s.landmarks }

// SaveLandmarks, called from a Save's gather, notes those among the entries through that Save's index.
func (s *State) SaveLandmarks(through uint64, w rows.Writer) {
	log, all := s.store.Log, slices.Clip(s.landmarks)
	add := func(p domain.SummedPosition) {
		if len(all) == 0 || all[len(all)-1].Index < p.Index {
			all = append(all, p)
		}
	}
	for index := max(s.applied.Index, log.start.Index) + 1; index <= through; index++ {
		before, _ := log.At(index - 1)
		p, _ := log.At(index)
		if before.Term != p.Term {
			add(before)
		}
		termHasOne := len(all) == 1 || len(all) > 1 && all[len(all)-2].Term != p.Term
		if before.Term != p.Term || termHasOne && log.placeAt(index).length > 0 || index%sampleEvery == 0 {
			add(p)
		}
	}
	if len(all) > len(s.landmarks) {
		s.landmarks = all.thinned(through)
		w.Set(landmarksKey, rows.Encode(version.Fourth, &s.landmarks))
	}
}
