package salvage

import (
	"cmp"
	"fmt"
	"slices"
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
	// NothingLost says that the cut is proven to have everything that the cluster confirmed.
	NothingLost   bool     `json:"nothing_lost"`
	LaterPayments int      `json:"later_payments"`
	LaterActs     int      `json:"later_acts"`
	Notes         []string `json:"notes,omitempty"`

	// Manifest names files only if the cut was written to a folder.
	Manifest *backup.Manifest  `json:"-"`
	Contents []backup.Contents `json:"-"`
	// Replay leads from a place to the cut, if no disks were given.
	Replay *clusterfile.Replay `json:"-"`

	// starts are the points of the bases from which the backup leads to its own cut.
	starts map[domain.ShardID]shard.Point
	// unstored is why the cut is not InPlace, though it should be.
	unstored error
	// unread says that the place has something after the cut that could not be exported.
	unread bool
}

// A Shard is one shard's share of a Report.
type Shard struct {
	Shard domain.ShardID `json:"shard"`
	// KeptThrough is the date of its last entry in the cut, and KnownThrough that of the last one that anything has.
	KeptThrough  time.Time `json:"kept_through"`
	KnownThrough time.Time `json:"known_through"`
	// MayBeLost is nil if it is proven to have confirmed nothing after that.
	MayBeLost *Interval `json:"may_be_lost"`
}

// An Interval is a time of which no record is left. Nothing shows when the shard stopped, so it ends with the salvage.
type Interval struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	Why  string    `json:"why"`
}

func (s Shard) inDoubt() bool { return s.MayBeLost != nil }

func date(t domain.WallTime) time.Time { return time.Unix(0, int64(t)).UTC() }

func (s *salvage) report(chosen, ends cut, disagreement error) *Report {
	r := &Report{Cluster: s.Cluster, Manifest: &s.manifest, Contents: chosen.contents(), Replay: &clusterfile.Replay{Cluster: s.Cluster}}
	r.starts = map[domain.ShardID]shard.Point{}
	for _, left := range s.shards {
		if left.planned != nil {
			r.starts[left.id] = left.planned.start
		}
	}
	// Then some disks went back, and nothing says whose, or when.
	refuted := s.forked || disagreement != nil && !slices.ContainsFunc(s.shards[:len(ends.born())], func(r *remains) bool { return r.doubt != "" })
	r.LaterPayments, r.LaterActs = s.later.count(aPayment), s.later.count(anAct)
	r.unread = s.noteUnread()
	for id, end := range ends {
		if id >= len(ends.born()) && (disagreement == nil || !end.isBorn(domain.ShardID(id))) {
			continue
		}
		keeper := chosen[0].sharding().Forebear(domain.ShardID(id))
		kept := chosen[keeper].Point().Wall
		one := Shard{Shard: domain.ShardID(id), KeptThrough: date(kept), KnownThrough: date(cmp.Or(end.Point().Wall, kept))}
		why, from := s.shards[id].doubt, one.KnownThrough
		if refuted {
			from = one.KeptThrough
			why = disagreement.Error()
		} else if end.Generation() < s.Last.Restored {
			why = fmt.Sprintf("it lacks the activation of generation %d", s.Last.Restored)
		}
		for _, rival := range s.shards[id].rivals {
			why = "its history forked, and only one side is kept"
			from = date(min(domain.WallTime(from.UnixNano()), rival.end.Wall))
		}
		if why != "" {
			one.MayBeLost = &Interval{from, time.Now().UTC(), why}
		}
		r.Shards = append(r.Shards, one)
		if id < len(chosen) {
			r.Replay.Stops = append(r.Replay.Stops, replay.StopAt(chosen[id].life, chosen[id].logged))
		} else {
			s.note("The cut is from before shard %d was born, so its accounts are on shard %d again.", id, keeper)
		}
	}
	return r
}

// NothingLost begins the line of a report that says so.
const NothingLost = "Nothing is lost"

const dateFormat = "2006-01-02T15:04:05.000Z07:00"

func (r *Report) String() string {
	var b strings.Builder
	for _, note := range r.Notes {
		fmt.Fprintln(&b, note)
	}
	fmt.Fprintf(&b, "Cluster %s:\n", r.Cluster)
	for _, s := range r.Shards {
		fmt.Fprintf(&b, "  shard %d is kept through %s", s.Shard, s.KeptThrough.Format(dateFormat))
		if s.KnownThrough != s.KeptThrough {
			fmt.Fprintf(&b, ", and exported through %s", s.KnownThrough.Format(dateFormat))
		}
		fmt.Fprintln(&b)
		if lost := s.MayBeLost; lost != nil {
			fmt.Fprintf(&b, "    may be lost: from %s until it stopped, since %s\n", lost.From.Format(dateFormat), lost.Why)
		}
	}
	if r.NothingLost {
		fmt.Fprintln(&b, NothingLost+": the disks prove that this is all that the cluster confirmed, if none of them is an older copy.")
	} else {
		fmt.Fprintf(&b, "%s has, in order, what is known and not kept: %d payments and %d acts.\n", LaterFile, r.LaterPayments, r.LaterActs)
	}
	return b.String()
}
