package shipper

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A Place holds one shard's backups. Its methods run on goroutines of their own, and end when ctx does.
type Place interface {
	// EndOfLogs returns the furthest end of a life's logs, among the first thousand or so that end at a time or later, or the zero point.
	EndOfLogs(_ context.Context, life domain.Generation, since domain.IDTime) (shard.Point, error)
	// EndOfBases returns the point of a life's furthest base, if that is from a time or later, or else the zero point.
	EndOfBases(_ context.Context, life domain.Generation, since domain.IDTime) (shard.Point, error)
	// PutLog stores a piece under a name that has never been used.
	PutLog(context.Context, *Piece) error
	// Survey says what the place has of a shard that stands as given.
	Survey(context.Context, Standing) (Holdings, error)
	// Expire removes what is too old, unless the newest point that can be restored needs it.
	Expire(context.Context, Standing) error
}

// Config is what a Shipper needs.
type Config struct {
	// Place is nil if the cluster has none.
	Place Place
	// BeginBase fixes the shard's rows as they are now. It returns what copies them to the place, and then lets them go.
	BeginBase func() func(context.Context) error
	Store     *store.Store
	Clock     domain.Clock
	IDTime    func() domain.IDTime
	Log       *slog.Logger
	// Wake asks for Work to be called soon. It must not block.
	Wake func()
	// HandOver tries to pass the lead to another replica. It must not block.
	HandOver func()
}

// A Shipper belongs to the replica's goroutine, which none of its methods holds up, except Close.
type Shipper struct {
	Config
	term *term // nil unless the replica leads
	// awaitUntil is 0 until the replica has seen a leader.
	awaitUntil time.Duration

	// gaveWayAt is the last index after which it lacked the log, and handed over for that.
	gaveWayAt uint64

	// The jobs outlast a term, so that elections cannot pile them up while the place hangs.
	uploading, basing job
	unexpired         error         // why the last Expire failed
	expireAt          time.Duration // before which it is not tried again

	ctx     context.Context
	stop    context.CancelFunc
	stopped sync.WaitGroup
}

// A term is what one leader knows.
type term struct {
	agreement agreement
	applied   uint64 // the index, as of this Work
	shipped   shard.Shipment
	offered   shard.Shipment // the last that was given to the leader to log
	logs      logs
	bases     bases
}

// New returns a Shipper that has nothing to do until its replica leads.
func New(cfg Config) *Shipper {
	s := &Shipper{Config: cfg}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// ships reports whether a shard's history belongs in the place. A restored one's has no name until it is
// activated, which a rehearsal never is. One that has lost data must not displace the backups that have it.
func (s *Shipper) ships(state *shard.Shard) bool {
	return s.Place != nil && state.Version >= version.Second && !state.Catalogue.AwaitsActivation && !state.Catalogue.Forgotten
}

// Work is for a leader that has applied the log through an index. It returns what the leader is to log, if anything.
func (s *Shipper) Work(state *shard.Shard, applied uint64) *shard.Shipment {
	if !s.ships(state) {
		return nil
	}
	if s.term == nil {
		logged := ownShipment(state)
		s.term = &term{shipped: logged, offered: logged, logs: logs{read: logged.Index}}
	}
	t := s.term
	t.applied = applied
	s.uploading.collect()
	s.basing.collect()
	if t.agreement != agreed {
		s.compare(t, state)
		return nil
	}
	s.gather(t, state, applied)
	s.upload(t, state)
	s.tendBases(t, state)
	if t.offered == t.shipped {
		return nil
	}
	// That makes an entry, which the next piece carries. So an idle shard's id clock goes on reaching the place.
	t.offered = t.shipped
	return new(t.shipped)
}

// ownShipment returns the zero one for an unborn shard. It ships the entries that it copies, but can log nothing, so what its rows say is its parent's.
func ownShipment(state *shard.Shard) shard.Shipment {
	if state.Unborn() {
		return shard.Shipment{}
	}
	return state.Catalogue.Shipped
}

// Abreast reports whether the place can restore an unborn shard about as far as its parent.
// Otherwise: the parent splits; the child's first backup takes minutes; a disaster in that time loses all that any shard has done since.
func (s *Shipper) Abreast(state *shard.Shard) bool {
	parents := state.Catalogue.Shipped.Restorable
	return !s.ships(state) || parents == 0 || s.term != nil && s.term.shipped.Restorable.Add(3*shipEvery) >= parents
}

// Follow says that the replica no longer leads.
func (s *Shipper) Follow() { s.term = nil }

// Needs returns the index after which any replica should keep its log, in case it comes to lead.
func (s *Shipper) Needs(state *shard.Shard) (index uint64, needed bool) {
	index = ownShipment(state).Index
	if index == 0 && inherited(state).Entries != 0 { // a child has shipped before it can log that
		first, _ := s.Store.Log.FirstIndex() // which never fails
		return first - 1, s.ships(state)
	}
	return index, s.ships(state) && index != 0
}

// A job is work on another goroutine, one run at a time.
type job struct {
	running bool
	ended   atomic.Pointer[func()]
}

// start runs work. The function that this returns is run by collect, on the replica's goroutine.
func (s *Shipper) start(j *job, work func() (then func())) {
	j.running = true
	s.stopped.Add(1)
	s.Store.Scheduler.Go(func() {
		defer s.stopped.Done()
		then := func() {}
		defer s.Wake()
		defer j.ended.Store(&then)
		then = work()
	})
}

func (j *job) collect() {
	if then := j.ended.Load(); then != nil {
		j.ended.Store(nil)
		j.running = false
		(*then)()
	}
}

func (j *job) resting() bool { return !j.running || j.ended.Load() != nil }

// Close stops the jobs, and waits for them.
func (s *Shipper) Close() {
	s.stop()
	s.Store.Scheduler.Yield(func() bool { return s.uploading.resting() && s.basing.resting() })
	s.stopped.Wait()
}
