package client_test

import (
	"context"
	"errors"
	"math/big"
	"reflect"
	"sync"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Member 1 pays 900 others, so that each shard has several pages of positions, while two operators close each period.
func TestEachPaymentIsInOnePeriodWhileOperatorsRace(t *testing.T) {
	t.Parallel()
	const payees, payers, periods = 900, 30, 3
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Shards: 3, Replicas: 1})
	runs := []client.AccountRun{{First: 10_000, Count: payers, Owner: 1, Currency: "EUR", OpeningBalance: opening}}
	for member := uint32(2); member < 2+payees; member++ {
		runs = append(runs, client.AccountRun{First: uint64(member), Count: 1, Owner: member, Currency: "EUR"})
	}
	localtest.Open(t, c, runs...)
	member, operator, rival := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Operator(t, c), localtest.Operator(t, c)

	var paying sync.WaitGroup
	var paid sync.Map
	progress := make(chan struct{})
	more, stop := context.WithCancel(ctx)
	defer stop()
	for payer := range uint64(payers) {
		paying.Go(func() {
			for n := payer; more.Err() == nil; n += payers {
				terms := client.Transfer(10_000+payer, 2+n%payees, int64(1+n), "EUR")
				if p, err := member.Pay(ctx, member.NewID(terms), terms); err == nil && p.Committed() {
					paid.Store(p.ID, true)
				}
				select {
				case progress <- struct{}{}:
				default:
				}
			}
		})
	}
	var settled []client.Settlement
	for period := uint32(1); period <= periods; period++ {
		for range payees {
			<-progress
		}
		if period == periods {
			stop()
			paying.Wait()
		}
		theirs := make(chan client.Settlement)
		go func() { theirs <- must(rival.Settle(ctx, period)) }()
		settled = append(settled, must(operator.Settle(ctx, period)))
		if !reflect.DeepEqual(<-theirs, settled[period-1]) {
			t.Errorf("two operators got different figures for period %d", period)
		}
	}

	for _, s := range settled {
		if !reflect.DeepEqual(must(operator.Settle(ctx, s.Period)), s) {
			t.Errorf("period %d has changed", s.Period)
		}
		want := map[uint32]int64{}
		for p, err := range operator.SettledPostings(ctx, s.Period) {
			owner := uint32(must(p, err).Account)
			if p.Amount < 0 {
				owner = 1
				_, once := paid.LoadAndDelete(p.Payment)
				if !once {
					t.Errorf("%v is in period %d, and in another or never committed", p.Payment, s.Period)
				}
			}
			want[owner] += p.Amount
		}
		got, sum := map[uint32]int64{}, int64(0)
		for _, p := range s.Positions {
			got[p.Member] = p.Net.Int64()
			sum += p.Net.Int64()
		}
		if !reflect.DeepEqual(got, want) || len(s.Positions) != len(want) || sum != 0 {
			t.Errorf("period %d has %d positions that come to %d, and its postings give %d", s.Period, len(s.Positions), sum, len(want))
		}
		own := must(member.Settlement(ctx, s.Period))
		if !reflect.DeepEqual(own.Positions, s.Positions[:1]) {
			t.Errorf("member 1 reads %v, and the operator %v", own.Positions, s.Positions[0])
		}
		must(member.CheckSettlement(ctx, s))
		own.Positions[0].Net.Add(own.Positions[0].Net, big.NewInt(1))
		if _, err := member.CheckSettlement(ctx, own); !errors.Is(err, client.ErrMismatch) {
			t.Errorf("a position that is a cent out gave %v", err)
		}
	}
	for id := range paid.Range {
		t.Errorf("%v is in no period", id)
	}
	if got := must(member.Periods(ctx)); got != (client.Periods{Open: periods + 1, LastSettled: periods}) {
		t.Errorf("the periods are %+v", got)
	}
}

func TestAPeriodIsReadTheSameWhenItsPostingsAreSealed(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	operator := localtest.Operator(t, f.cluster)
	must(f.payer.Wait(ctx, f.propose(f.payer, client.Transfer(1, 2, 10, "EUR"))))
	first := must(operator.Settle(ctx, 1))
	f.awaitDeletion()
	must(operator.Settle(ctx, 2))
	if again := must(operator.Settlement(ctx, 1)); !reflect.DeepEqual(again, first) || len(first.Positions) != 2 {
		t.Errorf("period 1 was %+v, and is %+v", first, again)
	}
	if postings := must(f.voter.CheckSettlement(ctx, first)); postings != 1 {
		t.Errorf("the payee has %d postings in period 1", postings)
	}
}
