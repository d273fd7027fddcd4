package past_test

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

const year = domain.WallTime(365 * 24 * time.Hour)

// transfers logs so many from account 1 to another, in the next second.
func (l *longLife) transfers(count uint64, to domain.AccountID) {
	var calls []call.Call
	for key := range count {
		c := shardtest.Transfer(payer, uint64(to)<<32|key, 1, to, 1)
		pay := c.Request.(*call.Pay)
		pay.ID.Time = domain.IDTime(0).Add(l.now + time.Second)
		calls = append(calls, c)
	}
	l.wall += domain.WallTime(time.Second)
	l.second(calls...)
}

func (l *longLife) page(caller domain.TerminalID, request call.Request, through uint64) *domain.Postings {
	reader := past.Reader{Recent: l.shard.Ledger.Recent(), Rows: shard.Unsealed(l.disk), Sealed: l.sealed, Segments: l}
	answer, err := reader.Answer(call.Call{Caller: caller, Request: request}, &call.InHistory{Through: through})
	if err != nil {
		l.Fatalf("%+v: %v", request, err)
	}
	return answer.(*domain.Postings)
}

// statement returns the numbers of the postings in all its pages, and how many pages there were.
func (l *longLife) statement(account domain.AccountID, from, until domain.WallTime, limit int) (numbers []uint64, pages int) {
	request := &call.Statement{OnAccount: call.OnAccount{Account: account}, From: from, Until: until, Limit: limit}
	for more := true; more; pages++ {
		page := l.page(payer, request, l.shard.Ledger.LastPosting(account))
		for _, p := range page.Postings {
			numbers = append(numbers, p.Number)
		}
		request.Cursor = page.Cursor
		more = page.More
	}
	return numbers, pages
}

func (l *longLife) postings() (all []domain.Posting) {
	ledger.ScanPostings(l.disk.Memory, func(p domain.Posting) { all = append(all, p) })
	return all
}

func TestARangeOfDatesHasExactlyItsPostingsWhateverClocksDid(t *testing.T) {
	l, random := newLongLife(t), rand.New(rand.NewPCG(1, 1))
	l.shard.Limits.SegmentRows = 1000
	l.wall = 50 * year
	jumps := []domain.WallTime{-year, year, domain.WallTime(-5 * time.Second), domain.WallTime(5 * time.Second)}
	for range 150 {
		if random.IntN(8) == 0 {
			l.wall += jumps[random.IntN(len(jumps))]
		}
		l.transfers(random.Uint64N(100), 2)
		l.transfers(random.Uint64N(2), 3)
	}
	all := l.postings()
	for range 300 {
		account := domain.AccountID(1 + random.IntN(3))
		dates := []domain.WallTime{all[random.IntN(len(all))].At, all[random.IntN(len(all))].At + 1}
		slices.Sort(dates)
		if open := random.IntN(6); open < len(dates) {
			dates[open] = 0
		}
		var want []uint64
		for _, p := range slices.Backward(all) {
			if p.Account == account && p.At >= dates[0] && (dates[1] == 0 || p.At < dates[1]) {
				want = append(want, p.Number)
			}
		}
		if got, _ := l.statement(account, dates[0], dates[1], 1+random.IntN(200)); !slices.Equal(got, want) {
			t.Fatalf("account %d has %d postings in %v, and its statement has %d", account, len(want), dates, len(got))
		}
	}
}

func TestAStatementStopsSoonAfterItsRange(t *testing.T) {
	for what, ahead := range map[string]domain.WallTime{"with true clocks": 0, "after clocks were once a year ahead": year} {
		l := newLongLife(t)
		l.shard.Limits.SegmentRows = 600
		l.wall = 50*year + ahead
		l.transfers(100, 2)
		l.wall -= ahead
		for range 100 {
			l.transfers(100, 2)
		}
		if got, pages := l.statement(2, l.wall, l.wall+1, 200); len(got) != 100 || pages > 1 {
			t.Errorf("%s, the last second's statement has %d postings, in %d pages", what, len(got), pages)
		}
	}
}

// olderSegments is a replica's files, of which it has yet to write those after one.
type olderSegments struct {
	*longLife
	last uint64
}

func (o olderSegments) check(g *shard.Segment) {
	if g.Number > o.last {
		o.Fatalf("segment %d is read, and only %d have been written", g.Number, o.last)
	}
}

func (o olderSegments) Payment(g *shard.Segment, key []byte) ([]byte, error) {
	o.check(g)
	return o.longLife.Payment(g, key)
}

func (o olderSegments) Posting(g *shard.Segment, number uint64) (domain.Posting, error) {
	o.check(g)
	return o.longLife.Posting(g, number)
}

func (o olderSegments) LastBefore(g *shard.Segment, account domain.AccountID, t domain.WallTime) (uint64, error) {
	o.check(g)
	return o.longLife.LastBefore(g, account, t)
}

// A follower writes a segment's file well after its leader has sealed it.
func TestAReplicaAnswersFromItsRowsUntilItHasWrittenTheirFile(t *testing.T) {
	l := newLongLife(t)
	l.shard.Limits.SegmentRows = 500
	propose, late := l.authorisation(1)
	l.second(propose)
	for second := range 30 {
		l.transfers(100, 2)
		if second == 15 {
			l.second(capture(late))
		}
	}
	all := l.postings()
	requests := []call.Request{&call.Status{ID: late}}
	for i := 10; i < len(all)*3/4; i += 300 {
		requests = append(requests, &call.Status{ID: all[i].Payment},
			&call.Statement{OnAccount: call.OnAccount{Account: 2}, From: all[i].At, Until: all[i].At + 1, Limit: 20})
	}
	answers := func(files int) (found []call.Answer) {
		disk := maps.Clone(l.disk.Memory)
		for _, r := range shard.RowsBetween(shard.Segment{}, shard.SegmentOn(disk, uint64(files))).All() {
			maps.DeleteFunc(disk, func(key string, _ []byte) bool { return r.Has([]byte(key)) })
		}
		for _, request := range requests {
			reader := past.Reader{Topology: l.shard.Topology, Recent: l.shard.Ledger.Recent(), Rows: disk, Sealed: l.sealed,
				Segments: olderSegments{l, uint64(files)}, Undeleted: uint64(len(l.sealed) - files)}
			answer, err := reader.Answer(call.Call{Caller: payer, Request: request}, &call.InHistory{Through: l.shard.Ledger.LastPosting(2)})
			if err != nil {
				t.Fatalf("with %d files, %+v: %v", files, request, err)
			}
			found = append(found, answer)
		}
		return found
	}
	want := answers(len(l.sealed))
	if len(l.sealed) < 10 {
		t.Fatalf("only %d segments are sealed", len(l.sealed))
	}
	for files := range len(l.sealed) {
		if !reflect.DeepEqual(answers(files), want) {
			t.Errorf("with %d files of %d, the answers differ", files, len(l.sealed))
		}
	}
}
