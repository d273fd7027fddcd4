package salvage

import (
	"errors"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/fallback"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// A disk's own rows may be too new for the time to which every shard must go back. Its fallbacks have older ones.
// Each takes as much room as the disk does, so they are opened only once an attempt without them has fallen short.

type fallbackUse int

const (
	untried fallbackUse = iota
	// An idle shard logs nothing, so its log is taken to be whole for as long as it was seen abreast. The links then check that.
	tryingByNotes
	tryingByLogs
	useless
)

func (u fallbackUse) trying() bool { return u == tryingByNotes || u == tryingByLogs }

var errFallBack = errors.New("the disks' fallbacks may reach a later time that all shards share")

// lastAbreast returns the last time at which any disk saw a replica keep up with its shard, or 0.
func (s *salvage) lastAbreast(id domain.ReplicaID) (last domain.IDTime) {
	for _, d := range s.disks {
		for _, f := range d.fallbacks {
			last = max(last, f.Abreast[id])
		}
	}
	return last
}

// quietUntil returns a time below which a replica that was once abreast had all of its shard's entries.
func (s *salvage) quietUntil(abreast domain.IDTime) domain.IDTime {
	if abreast == 0 || s.fallbacks != tryingByNotes {
		return 0
	}
	return abreast.Add(-fallback.Slack)
}

// shortestReach returns the latest id clock that every shard's log may be known to, and that is not refuted.
func (s *salvage) shortestReach() domain.IDTime {
	shortest := s.refuted
	for _, r := range s.shards {
		if len(r.courses) > 0 {
			shortest = min(shortest, r.furthest().reach())
		}
	}
	return shortest
}

// mayFallBack reports whether fallbacks might give a later cut than the one below an id clock.
func (s *salvage) mayFallBack(below domain.IDTime) bool {
	some := false
	for _, d := range s.disks {
		some = some || len(d.fallbacks) > 0
	}
	return some && s.fallbacks == untried && s.Until.IsZero() && below < s.shortestReach()
}

// addFallbacks follows all other courses, which must be sorted. Nothing says on which side of a fork a fallback is, so such a shard gets none.
func (s *salvage) addFallbacks() {
	var sound []*remains
	for _, r := range s.shards {
		if len(r.disks) == 0 || len(r.rivals) > 0 || r.end() != r.disks[0].end {
			continue
		}
		sound = append(sound, r)
		for _, c := range r.courses {
			if c.end == r.end() {
				c.quiet = s.quietUntil(s.lastAbreast(r.disks[0].store.Label.Server))
			}
		}
	}
	const oldestFlush = time.Minute // of a fallback's rows, when it is made
	latest := s.shortestReach().Add(oldestFlush)
	for _, r := range sound {
		for _, d := range r.disks {
			for i, f := range d.fallbacks {
				afterDowntime := i > 0 && d.fallbacks[i-1].Made <= latest && f.Made > d.fallbacks[i-1].Made.Add(fallback.Every+fallback.Slack) // so its rows are older
				if f.Made <= latest || afterDowntime {
					s.addFallback(r, d, f)
				}
			}
		}
		r.sortCourses()
	}
}

func (s *salvage) addFallback(r *remains, of *disk, f store.Fallback) {
	var abreast domain.IDTime
	d, err := s.openDisk(of.dir, of.store.Label, func(to store.Options) (err error) {
		abreast, err = f.Copy(of.dir, to)
		return err
	})
	if err != nil {
		if !errors.Is(err, errEmpty) {
			s.note("A fallback of %s is left out: %v.", of.dir, err)
		}
		return
	}
	best, c := r.disks[0], s.courseFrom(r, d, d)
	switch {
	case best.leadsOnFrom(c.end):
		c.lengthen(best)
		c.quiet = r.furthest().quiet
	case c.end.Entries > best.before():
		return // it is of another history
	default:
		c.quiet = s.quietUntil(abreast)
	}
	r.courses = append(r.courses, c)
}
