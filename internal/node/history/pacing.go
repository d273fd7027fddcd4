package history

import (
	"encoding/binary"
	"io"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// Writing a segment takes a core for about a second, and every replica of every shard begins one at nearly the same time.
// So the time until the next segment is due is cut into a turn for each replica, the leader's first, and one to spare.
// Each spreads its work evenly over its turn. Compacting follows a replica's own turn, and so does the leader's upload.
const (
	// timePerRow bounds a turn, so that a small segment waits for nothing. It is about ten times the work.
	timePerRow = 10 * time.Microsecond
	// rowsPerStep are written between two rests. They take a millisecond or two.
	rowsPerStep = 2048
	// longestRest bounds the wait of a Close.
	longestRest = 50 * time.Millisecond
)

// turnOf returns how long each replica may take over the segment that follows another. It is
// zero once the floor has passed as many ids again, so that pacing never lets a backlog grow.
func turnOf(g, last shard.Segment, floor domain.IDTime, replicas int) time.Duration {
	spanned, passed := g.Below-last.Below, floor-g.Below
	if passed >= spanned {
		return 0
	}
	spare := time.Duration(min(spanned-passed, domain.IDTime(time.Hour.Milliseconds()))) * time.Millisecond
	return min(longestTurn(g, last), spare/time.Duration(replicas+1))
}

func longestTurn(g, last shard.Segment) time.Duration {
	rows := g.Postings - last.Postings + last.Tally.Payments // its own payments may not be counted yet
	return time.Duration(rows) * timePerRow
}

// A pacer spreads one job over some time. The zero pacer never rests.
type pacer struct {
	now         func() time.Duration
	sleep       func(time.Duration)
	start, over time.Duration
}

func (h *History) newPacer(over time.Duration) pacer {
	return pacer{now: h.Clock.Now, sleep: h.Store.Scheduler.Sleep, start: h.Clock.Now(), over: over}
}

// reached rests if the job is early for having done a share of its work, from 0 to 1.
func (p pacer) reached(share float64) {
	if p.over == 0 {
		return
	}
	if early := p.start + time.Duration(share*float64(p.over)) - p.now(); early >= time.Millisecond {
		p.sleep(min(early, longestRest))
	}
}

// spread returns the rows of the segment that follows another. Postings, payments and then the indexes take about such shares of the work.
func (p pacer) spread(last, g shard.Segment, postings Postings, payments Payments) (Postings, Payments) {
	const postingsShare, paymentsShare = 0.5, 0.4
	posted, paid := last.Postings, 0
	postings = watched(postings, func(packed.Page) {
		posted += packed.PageSize
		if posted%rowsPerStep < packed.PageSize {
			p.reached(postingsShare * shareOf(posted, last.Postings, g.Postings))
		}
	})
	payments = watched(payments, func(payment segment.Payment) {
		paid++
		if paid%rowsPerStep == 0 && !shard.IsSealedAct(payment.Key) {
			time := domain.IDTime(binary.BigEndian.Uint64(payment.Key))
			p.reached(postingsShare + paymentsShare*shareOf(time, last.Below, g.Below))
		}
	})
	return postings, payments
}

// shareOf returns how far a value has come from one bound to another.
func shareOf[T ~uint64 | ~int64](value, from, to T) float64 {
	if value <= from || to <= from {
		return 0
	}
	return min(1, float64(value-from)/float64(to-from))
}

// A pacedFile is read at an even rate, until so many bytes have been.
type pacedFile struct {
	io.ReaderAt
	pacer
	read, expected int64
}

func (f *pacedFile) ReadAt(p []byte, at int64) (int, error) {
	f.reached(shareOf(f.read, 0, f.expected))
	f.read += int64(len(p))
	return f.ReaderAt.ReadAt(p, at)
}
