package check

import (
	"encoding/binary"
	"flag"
	"runtime"
	"sync"
	"testing"

	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var benchPayments = flag.Int("payments", 200_000, "how many payments BenchmarkRun checks")

func BenchmarkRun(b *testing.B) {
	s, total := manyPayments(b, *benchPayments, false)
	for b.Loop() {
		if r := s.verdict(); r.Violations != 0 || r.Committed != total {
			b.Fatal(r)
		}
	}
}

// So many of the events, and of the fee account's legs, fall in one part that most of them go to the checker's files.
func TestOneCentIsMissedAmongManyPayments(t *testing.T) {
	for planted, want := range map[bool]int{false: 0, true: 1} {
		s, total := manyPayments(t, 8*chunkItems*runtime.GOMAXPROCS(0), planted)
		if r := s.verdict(); r.Violations != want || r.Broken[Balance] != want || r.Committed != total {
			t.Errorf("planted is %v, with %d payments: %v", planted, total, r)
		}
	}
}

// manyPayments each have a voter and a fee, so five records and three legs. The final balance of the fee account follows.
func manyPayments(t testing.TB, payments int, planted bool) (_ *story, total int) {
	const files, accounts, fees = 8, 20_000_000, 4
	s := newStory(t, planted)
	s.Opened(&pb.AccountRun{First: fees, Count: accounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	var writing sync.WaitGroup
	for file := range uint64(files) {
		w, err := recording.Create(s.dir, "load")
		if err != nil {
			t.Fatal(err)
		}
		writing.Go(func() {
			defer w.Close()
			s := &story{Writer: w}
			for n := range uint64(payments / files) {
				payer := fees + 1 + rand.Uint64N(accounts-2)
				s.id = &pb.PaymentId{Proposer: alice, Anchor: payer, Time: 1 + n*files/300, Key: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n), file)}
				terms := transfer(payer, payer+1, 10, bob)
				terms.Legs[1].Amount--
				terms.Legs = append(terms.Legs, &pb.Leg{Account: fees, Amount: 1, Currency: "EUR"})
				outcome := told(pb.State_STATE_COMMITTED, 0)
				outcome.GetPayment().Id = s.id

				attempt := w.Sent(alice, s.pay(terms))
				s.invite(bob, terms)
				w.Answered(w.Sent(bob, s.vote(true, digest)), outcome)
				w.Answered(attempt, outcome)
			}
		})
	}
	writing.Wait()
	w, err := recording.Create(s.dir, "final")
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	total = payments / files * files
	w.Answered(w.SentFinal(accountRequest(fees)), balance(1e9+either(s, total, total-1), 0))

	s.options.ClockError = 1
	return s, total
}
