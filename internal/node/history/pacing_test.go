package history

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// busyCatalogue has just begun a segment of a million rows, which took 20 s to fill.
func busyCatalogue() *shard.Catalogue {
	last := shard.Segment{Number: 7, Below: 100_000, Postings: 5_000_000, Tally: shard.Tally{Payments: 300_000}}
	return &shard.Catalogue{Floor: 120_000, Sealed: last, Begun: shard.Segment{Number: 8, Below: 120_000, Postings: 5_700_000}}
}

func replicaAt(place int, clock *copyRig) *History {
	return &History{Config: Config{Clock: clock, Others: make([]domain.ReplicaID, 2), Place: func() int { return place }}, state: new(state)}
}

func TestReplicasSealOneAfterAnotherAndBeforeTheNextSegment(t *testing.T) {
	var lastEnd time.Duration
	for place := range 3 {
		clock, k := new(copyRig), busyCatalogue()
		h := replicaAt(place, clock)
		length, begun := h.turn(k, 7)
		for !begun {
			k.Sealed = k.Begun // as its leader has logged by now
			clock.now += time.Millisecond
			length, begun = h.turn(k, 7)
		}
		if clock.now < lastEnd || length < time.Second || clock.now+length > 20*time.Second || place == 0 && clock.now > 0 {
			t.Errorf("replica %d has a turn of %v from %v, and the last ended at %v", place, length, clock.now, lastEnd)
		}
		lastEnd = clock.now + length
	}
}

func TestAReplicaThatIsBehindNeitherWaitsNorRests(t *testing.T) {
	if length, begun := replicaAt(2, new(copyRig)).turn(busyCatalogue(), 6); length != 0 || !begun {
		t.Errorf("with an earlier segment to write, its turn is %v, and begun is %v", length, begun)
	}
	k := busyCatalogue()
	k.Floor += 20_000
	if length, begun := replicaAt(2, new(copyRig)).turn(k, 7); length != 0 || !begun {
		t.Errorf("with the next segment due, its turn is %v, and begun is %v", length, begun)
	}
}

func TestASegmentsRowsAreSpreadOverItsTurn(t *testing.T) {
	const turn, count = 2500 * time.Millisecond, 300_000
	clock, k := new(copyRig), busyCatalogue()
	postings, payments := pacer{now: clock.Now, sleep: clock.Sleep, over: turn}.spread(k.Sealed, k.Begun,
		packed.Pages(func(yield func(domain.Posting, error) bool) {
			for n := k.Sealed.Postings + 1; n <= k.Begun.Postings; n++ {
				yield(domain.Posting{Number: n}, nil)
			}
		}),
		func(yield func(segment.Payment, error) bool) {
			var key []byte
			for n := range domain.IDTime(count) {
				key = domain.PaymentID{Time: k.Sealed.Below + n*(k.Begun.Below-k.Sealed.Below)/count}.AppendKey(key[:0])
				yield(segment.Payment{Key: key}, nil)
			}
		})
	var rowsByTenth [11]int
	for range packed.Postings(postings) {
		rowsByTenth[min(10, 10*clock.now/turn)]++
	}
	for range payments {
		rowsByTenth[min(10, 10*clock.now/turn)]++
	}
	for tenth, rows := range rowsByTenth {
		if rows > 200_000 || tenth == 10 && rows > 0 {
			t.Fatalf("in each tenth of the turn, and after it, it took %v rows", rowsByTenth)
		}
	}
}
