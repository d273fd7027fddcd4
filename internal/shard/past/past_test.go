package past_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

var payer = domain.Terminal(1, 1)

// A longLife is one shard that seals a segment each second. It keeps its sealed rows, and serves them as the segments.
type longLife struct {
	past.Segments
	*testing.T
	shard    *shard.Shard
	rules    version.Number // of the next entry
	disk     countingDisk
	now      time.Duration
	wall     domain.WallTime
	sealed   []shard.Segment
	lastPage ledger.Page
	segments int // that the last look-up read
}

type countingDisk struct {
	rows.Memory
	reads map[rows.Table]int
}

func (d countingDisk) Get(key []byte) []byte {
	d.reads[rows.Table(key[0])]++
	return d.Memory.Get(key)
}

func newLongLife(t *testing.T) *longLife { return newLongLifeAt(t, version.This.Newest) }

func newLongLifeAt(t *testing.T, rules version.Number) *longLife {
	l := &longLife{T: t, rules: rules, disk: countingDisk{rows.Memory{}, map[rows.Table]int{}}}
	l.shard = shard.Load(0, domain.NewTopology([]domain.ShardID{0}), l.disk)
	limits := domain.DefaultLimits().Shard
	limits.Window, limits.SegmentRows, limits.MaxVoteTimeout = time.Second, 1, time.Hour
	open := &call.OpenAccounts{Runs: []domain.AccountRun{
		{First: 1, Count: 2, AccountSettings: shardtest.Euros(1, 1e9)},
		{First: 3, Count: 1, AccountSettings: shardtest.Euros(2, 0)},
	}}
	l.shard.Apply(&shard.Entry{Version: l.rules, Limits: &limits, Calls: []call.Call{{Caller: shardtest.Operator, Request: open}}})
	return l
}

// authorisation returns one that is made in the next second.
func (l *longLife) authorisation(key uint64) (call.Call, domain.PaymentID) {
	c := shardtest.Transfer(payer, key, 1, 2, 1)
	pay := c.Request.(*call.Pay)
	pay.ID.Time = domain.IDTime(0).Add(l.now + time.Second)
	pay.Terms.VoteLater, pay.Terms.VoteTimeout = true, time.Hour
	if problem := pay.Check(payer); problem != nil {
		l.Fatal(problem)
	}
	return c, pay.ID
}

func capture(id domain.PaymentID) call.Call {
	return call.Call{Caller: payer, Request: &call.Vote{ID: id, Yes: true}}
}

// second seals the segment that has been begun, and logs some calls.
func (l *longLife) second(calls ...call.Call) {
	l.now += time.Second
	e := &shard.Entry{Version: l.rules, Stamp: domain.Stamp{Lease: domain.LeaseTime(l.now), Wall: l.wall}, IDClock: domain.IDTime(0).Add(l.now), Calls: calls}
	if k := &l.shard.Catalogue; k.Begun.Number > k.Sealed.Number {
		e.Seal = &shard.Sealing{Seal: k.Begun.Seal()}
		its := shard.RowsBetween(k.Sealed, k.Begun)
		for key, value := range l.disk.Memory {
			if its.Late.Has([]byte(key)) || its.Settled.Has([]byte(key)) {
				var record commit.Record
				rows.Decode([]byte(key), value, &record)
				e.Seal.Tally.AddPayment(&record)
			}
		}
	}
	l.shard.Apply(e)
	l.shard.Checkpoint(l.disk)
	if e.Seal != nil {
		l.sealed = append(l.sealed, l.shard.Catalogue.Sealed)
	}
}

func (l *longLife) Payment(g *shard.Segment, key []byte) ([]byte, error) {
	l.segments++
	if row := l.disk.Get(append(rows.Late.Key(g.Number), key...)); row != nil {
		return row, nil
	}
	key = append(rows.Settled.Key(), key...)
	if shard.RowsBetween(shard.SegmentOn(l.disk.Memory, g.Number-1), *g).Settled.Has(key) {
		return l.disk.Get(key), nil
	}
	return nil, nil
}

func (l *longLife) status(id domain.PaymentID) domain.Outcome {
	l.segments = 0
	reader := past.Reader{Topology: l.shard.Topology, Rows: shard.Unsealed(l.disk.Memory), Sealed: l.sealed, Segments: l}
	answer, err := reader.Answer(call.Call{Caller: payer, Request: &call.Status{ID: id}}, &call.InHistory{})
	if err != nil {
		l.Fatalf("at %v, payment %s: %v", l.now, id, err)
	}
	return answer.(*domain.Payment).Outcome
}

// Every segment has an authorisation that is far older than itself. An archive can open only a few in the time that a call has.
func TestALookUpReadsFewSegmentsHoweverLongPaymentsStayOpen(t *testing.T) {
	const count, most = 100, 6
	l := newLongLife(t)
	var open, captured []domain.PaymentID
	for n := range uint64(count) {
		propose, id := l.authorisation(n)
		l.second(propose)
		open = append(open, id)
	}
	for n := range uint64(2 * count) {
		propose, id := l.authorisation(n)
		calls := []call.Call{propose, capture(id)}
		if n < count { // the newest first, so that every age occurs
			captured = append(captured, open[count-1-n])
			calls = append(calls, capture(captured[n]))
		}
		l.second(calls...)
		for _, id := range captured {
			if !l.shard.Coordinator.InHistory(id) {
				continue
			}
			if got := l.status(id); got.State != domain.Committed || l.segments > most {
				t.Fatalf("at %v, payment %s is %+v, after reading %d segments", l.now, id, got, l.segments)
			}
			id.Key[0]++
			if got := l.status(id); got.Reason != domain.Expired || l.segments > most {
				t.Fatalf("at %v, an id that never arrived is %+v, after reading %d segments", l.now, got, l.segments)
			}
		}
	}
	for range 3 * count {
		propose, id := l.authorisation(0)
		l.second(propose, capture(id))
	}
	shard.Unsealed(l.disk.Memory).Scan(rows.Late.Key(), func(key, _ []byte) { t.Errorf("the row %x is still in the live state", key) })
}

func TestOldPaymentsThatSettleTogetherShareTheirReadsOfTheDisk(t *testing.T) {
	l := newLongLife(t)
	var proposals, captures []call.Call
	for n := range uint64(1000) {
		propose, id := l.authorisation(n)
		proposals, captures = append(proposals, propose), append(captures, capture(id))
	}
	l.second(proposals...)
	for range 100 {
		propose, id := l.authorisation(0)
		l.second(propose, capture(id))
	}
	l.second(captures...)
	if l.disk.reads[rows.Segments] > 10 {
		t.Errorf("the catalogue was read %d times", l.disk.reads[rows.Segments])
	}
}

func (l *longLife) Posting(_ *shard.Segment, number uint64) (domain.Posting, error) {
	if len(l.lastPage) == 0 || number < l.lastPage[0].Number || number > l.lastPage[len(l.lastPage)-1].Number {
		rows.Decode(nil, l.disk.Memory.Get(ledger.PageKey(number)), &l.lastPage)
	}
	return l.lastPage[number-l.lastPage[0].Number], nil
}

func (l *longLife) LastBefore(g *shard.Segment, account domain.AccountID, t domain.WallTime) (uint64, error) {
	before := shard.SegmentOn(l.disk.Memory, g.Number-1).Postings
	for number := g.Postings; number > before; number-- {
		if posting, _ := l.Posting(g, number); posting.Account == account && posting.At < t {
			return number, nil
		}
	}
	return 0, nil
}

// A replica that is catching up can seal a segment between a read's arrival and its turn.
func TestASegmentMayBeNewerThanTheRecentPostings(t *testing.T) {
	l := newLongLife(t)
	l.shard.Limits.SegmentRows = 3000
	var recent ledger.Recent
	for len(l.sealed) == 0 {
		var calls []call.Call
		for n := range uint64(100) {
			propose, id := l.authorisation(n)
			calls = append(calls, propose, capture(id))
		}
		l.second(calls...)
		if recent.First() == 1 {
			recent = l.shard.Ledger.Recent()
		}
	}
	if l.sealed[0].Postings <= recent.Count {
		t.Fatal("the segment is not newer")
	}
	reader := past.Reader{Topology: l.shard.Topology, Recent: recent, Rows: shard.Unsealed(l.disk.Memory), Sealed: l.sealed, Segments: l}
	request := &call.Statement{OnAccount: call.OnAccount{Account: 1}, Cursor: 1, Until: 1, Limit: 1}
	answer, err := reader.Answer(call.Call{Caller: payer, Request: request}, &call.InHistory{Through: recent.Count})
	if page, ok := answer.(*domain.Postings); !ok || len(page.Postings) != 1 || page.Postings[0].Account != 1 {
		t.Errorf("got %+v, %v", answer, err)
	}
}

func TestAStrangerWaitsForTheFloorWhetherOrNotAnIDExists(t *testing.T) {
	l := newLongLife(t)
	pay, id := l.authorisation(1)
	_, absent := l.authorisation(2)
	l.second(pay, capture(id))
	ask := func(id domain.PaymentID) error {
		reader := past.Reader{Topology: l.shard.Topology, Rows: shard.Unsealed(l.disk.Memory), Sealed: l.sealed, Segments: l}
		_, err := reader.Answer(call.Call{Caller: domain.Terminal(9, 1), Request: &call.Status{ID: id}}, &call.InHistory{})
		return err
	}
	for range 5 {
		if ask(id) != ask(absent) {
			t.Errorf("after %v it gets %v for the payment, and %v for an absent id", l.now, ask(id), ask(absent))
		}
		l.second()
	}
	if err := ask(id); err != nil {
		t.Errorf("it is never answered: %v", err)
	}
}
