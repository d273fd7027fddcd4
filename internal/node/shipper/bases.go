package shipper

import (
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A survey lists all the logs since the last base, so the next waits restPerSurvey times as long as it took, within these bounds.
const (
	shortestRest, longestRest = 10 * time.Second, 5 * time.Minute
	restPerSurvey             = 500
)

// A Standing is how a shard stands now.
type Standing struct {
	Life    domain.Generation
	Version version.Number
	At      shard.Point
	Lease   domain.LeaseTime
	Shards  int
	// Restorable is as it was last logged.
	Restorable domain.IDTime
}

func standingOf(s *shard.Shard) Standing {
	return Standing{s.Catalogue.Lives.Current(), s.Version, s.Point(), s.Now.Lease, s.Topology.Shards(), ownShipment(s).Restorable}
}

// Holdings are what a place has of a shard's life.
type Holdings struct {
	// The newest base and the logs that follow it with no hole can restore any time after From, up to End. Without a base, both are zero.
	From domain.IDTime
	End  shard.Point
	// BaseDueIn is how long it is until the schedule calls for another base.
	BaseDueIn time.Duration
	// Lacking are the other shards that have no base there.
	Lacking []domain.ShardID
	// Alone says that the base follows a hole, and that some other shard cannot be restored that far. The cluster's newest cut is then before the hole.
	Alone bool
	// Behind are the other shards whose logs there end over LagsAfter before End, as if they went to another place.
	// While there are any, the cluster can be restored no further than Shared.
	Behind []domain.ShardID
	Shared domain.IDTime
}

// bases is what a leader knows of the place. It believes only a survey, since anyone may have emptied the place, or changed its address.
type bases struct {
	// from is that of the last survey, if this found all that had been shipped. Otherwise it is 0.
	from  domain.IDTime
	holes int // that this leader has left

	surveyAt time.Duration
	version  version.Number // of the shard, at the last survey
	pause    time.Duration  // after a failure
	failure  error
}

// tendBases has one rule: if the place cannot restore what has been shipped, or its base is due, take another.
func (s *Shipper) tendBases(t *term, state *shard.Shard) {
	b, began := &t.bases, s.Clock.Now()
	if b.from != 0 && t.shipped.To.Clock > b.from {
		t.shipped.Restorable = t.shipped.To.Clock
	}
	if s.basing.running || began < b.surveyAt && state.Version == b.version {
		return
	}
	// Invariant (durability): a life's bases sort after those of every earlier life. They sort by the id clock, and the entry
	// that activates a life still bears the clock from before it. Otherwise a restore could prefer a life that was given up.
	if state.Point().Clock.Generation() < state.Catalogue.Lives.Current().BeforeLosses() {
		return
	}
	if state.Unborn() { // its birth waits for this
		b.pause = min(b.pause, shipEvery)
	}
	b.version = state.Version
	standing, shipped, holes := standingOf(state), t.shipped.To, b.holes
	refused := t.logs.failure != nil
	s.start(&s.basing, func() func() {
		found, err := s.Place.Survey(s.ctx, standing)
		if err == nil && refused {
			s.makeRoom(standing)
		}
		return func() {
			switch {
			case s.term != t || b.holes != holes:
			case err != nil:
				s.retry(b, err)
			default:
				s.surveyed(t, state, found, shipped, s.Clock.Now()-began)
			}
		}
	})
}

// surveyed is given what had been shipped when the survey began.
func (s *Shipper) surveyed(t *term, state *shard.Shard, found Holdings, shipped shard.Point, took time.Duration) {
	b := &t.bases
	whole := found.End.Entries >= shipped.Entries && found.End.Clock >= shipped.Clock
	b.from = 0
	switch {
	case len(found.Lacking) > 0:
		t.shipped.Restorable = 0
	case whole && len(found.Behind) > 0:
		t.shipped.Restorable = min(t.shipped.Restorable, found.Shared)
	case whole && found.Alone:
	case whole:
		b.from = found.From
	default:
		t.shipped.Restorable = min(t.shipped.Restorable, found.End.Clock)
	}
	switch {
	case !whole || found.BaseDueIn <= 0:
		s.takeBase(b, standingOf(state))
	case len(found.Lacking) > 0:
		s.retry(b, fmt.Errorf("this server finds no backup of shard %d there: see that shard's leader, and that all servers share the place", found.Lacking[0]))
	case found.Alone:
		s.retry(b, errors.New("it has a newer one, which another shard's backup has yet to reach"))
	case len(found.Behind) > 0:
		s.retry(b, fmt.Errorf("this server finds no recent log of shard %d there: see that shard's leader, and that all servers share the place", found.Behind[0]))
	default:
		b.surveyAt = s.Clock.Now() + min(max(restPerSurvey*took, shortestRest), longestRest, found.BaseDueIn)
		b.pause = 0
		b.failure = nil
		if s.unexpired != nil && s.Clock.Now() >= s.expireAt {
			standing := standingOf(state)
			s.start(&s.basing, func() func() { return s.expire(standing) })
		}
	}
}

// takeBase leaves it to the next survey to find the base.
func (s *Shipper) takeBase(b *bases, standing Standing) {
	put := s.BeginBase()
	s.start(&s.basing, func() func() {
		if err := put(s.ctx); err != nil {
			s.makeRoom(standing)
			return func() {
				s.Log.Warn("could not take a backup", "error", err)
				s.retry(b, err)
			}
		}
		expired := s.expire(standing)
		return func() {
			s.Log.Info("took a backup")
			expired()
			s.retry(b, nil)
		}
	})
}

// expire is a job's work. If it fails it is tried again after a survey, but not at once if it was slow, since it may read a whole base.
func (s *Shipper) expire(standing Standing) (then func()) {
	began := s.Clock.Now()
	err := s.Place.Expire(s.ctx, standing)
	took := s.Clock.Now() - began
	return func() {
		s.unexpired = err
		s.expireAt = s.Clock.Now() + min(restPerSurvey*took, max(longestRest, took))
	}
}

// makeRoom follows a failure to write. If the place is full, no base would ever come to expire the old ones.
func (s *Shipper) makeRoom(standing Standing) {
	_ = s.Place.Expire(s.ctx, standing) // the first failure is the one to report
}

// retry waits ever longer for the next survey, until one finds all in order. An attempt that fails may leave useless objects.
func (s *Shipper) retry(b *bases, failure error) {
	b.failure = failure
	b.surveyAt = s.Clock.Now() + b.pause
	b.pause = min(max(2*b.pause, shipEvery/4), shortestRest)
}
