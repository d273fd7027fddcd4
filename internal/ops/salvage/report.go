package salvage

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A Report says what the cut has, and what it may lack.
type Report struct {
	Cluster string  `json:"cluster"`
	Shards  []Shard `json:"shards"`
	// NothingLost is always false, since any disk may be an old copy. It stays for the programs that read it.
	NothingLost   bool     `json:"nothing_lost"`
	LaterPayments int      `json:"later_payments"`
	LaterActs     int      `json:"later_acts"`
	Notes         []string `json:"notes,omitempty"`

	// Manifest names files only if the cut was written to a folder.
	Manifest *backup.Manifest  `json:"-"`
	Contents []backup.Contents `json:"-"`
	// Replay leads from a place to the cut, if no disks were given.
	Replay *clusterfile.Replay `json:"-"`

	// applied has, of each shard, the stretch of unbroken logs that leads to the base of the backup's own cut.
	applied map[domain.ShardID]backup.Stretch
	// unstored is why the cut is not InPlace, though it should be.
	unstored error
}

// A Shard is one shard's share of a Report.
type Shard struct {
	Shard domain.ShardID `json:"shard"`
	// The cut has all that it confirmed before KeptThrough, and may have more.
	KeptThrough time.Time `json:"kept_through"`
	// KnownThrough is the date of the last of its entries that anything has.
	KnownThrough time.Time `json:"known_through"`
	MayBeLost    Interval  `json:"may_be_lost"`
}

// An Interval is all that follows KeptThrough. Nothing shows when the shard stopped, so it ends with the salvage.
type Interval struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	Why  string    `json:"why"`
}

func date(t domain.WallTime) time.Time { return time.Unix(0, int64(t)).UTC() }

func (s *salvage) report(chosen, ends cut, disagreement error) *Report {
	r := &Report{Cluster: s.Cluster, Manifest: &s.manifest, Contents: chosen.contents(), Replay: &clusterfile.Replay{Cluster: s.Cluster}}
	r.applied = map[domain.ShardID]backup.Stretch{}
	for _, left := range s.shards {
		if left.planned != nil {
			r.applied[left.id] = backup.Stretch{From: left.planned.unbrokenSince, To: left.planned.start.Clock}
		}
	}
	r.LaterPayments, r.LaterActs = s.later.count(aPayment), s.later.count(anAct)
	s.noteUnread()
	for id, end := range ends {
		if id >= len(ends.born()) && (disagreement == nil || !end.isBorn(domain.ShardID(id))) {
			continue
		}
		keeper := chosen[0].sharding().Forebear(domain.ShardID(id))
		kept, why := s.keptThrough(keeper, &chosen[keeper])
		known := cmp.Or(end.Point().Wall, chosen[keeper].Point().Wall)
		r.Shards = append(r.Shards, Shard{domain.ShardID(id), date(kept), date(known), Interval{date(kept), time.Now().UTC(), why}})
		if id < len(chosen) {
			r.Replay.Stops = append(r.Replay.Stops, replay.StopAt(chosen[id].life, chosen[id].logged))
		} else {
			s.note("The cut is from before shard %d was born, so its accounts are on shard %d again.", id, keeper)
		}
	}
	return r
}

// keptThrough returns a date before which a shard confirmed nothing that its part of the cut lacks, and why it is no later.
//
// Invariant (durability): it is the date of an entry that was applied, which is true of any disk, old or not.
// A log's last entry will not do: a leader that is cut off logs it after its successor has confirmed a payment.
func (s *salvage) keptThrough(id domain.ShardID, kept *state) (through domain.WallTime, why string) {
	r := s.shards[id]
	var applied shard.Point
	for _, c := range r.courses {
		applied = laterOf(applied, c.applied)
	}
	through, why = kept.logged.Wall, "the cut ends there"
	if comparePoints(applied, kept.logged) < 0 {
		through, why = applied.Wall, "nothing that was given shows that a later entry was confirmed"
	}
	if r.forkedAt != 0 {
		return min(through, r.forkedAt), "its history forked, and only one side is kept"
	}
	if kept.Catalogue().Forgotten {
		return 0, "it found that it had lost data, and nothing that was given shows from when"
	}
	return through, why
}

const dateFormat = "2006-01-02T15:04:05.000Z07:00"

func (r *Report) String() string {
	var b strings.Builder
	for _, note := range r.Notes {
		fmt.Fprintln(&b, note)
	}
	fmt.Fprintf(&b, "Cluster %s:\n", r.Cluster)
	for _, s := range r.Shards {
		fmt.Fprintf(&b, "  shard %d is kept through %s", s.Shard, s.KeptThrough.Format(dateFormat))
		if s.KnownThrough.After(s.KeptThrough) {
			fmt.Fprintf(&b, ", and read through %s", s.KnownThrough.Format(dateFormat))
		}
		fmt.Fprintln(&b)
		fmt.Fprintf(&b, "    may be lost: from %s until it stopped, since %s\n", s.MayBeLost.From.Format(dateFormat), s.MayBeLost.Why)
	}
	fmt.Fprintf(&b, "%s has, in order, what is known and not kept: %d payments and %d acts.\n", LaterFile, r.LaterPayments, r.LaterActs)
	return b.String()
}
