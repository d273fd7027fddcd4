package client

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Turnover is what one period's payments did to an account, or to all of a member's in one currency.
type Turnover struct {
	Member   uint32 `json:"member"`
	Account  uint64 `json:"account,omitempty"`
	Currency string `json:"currency"`
	// In and Out are the gross amounts, and neither is negative. Credits and Debits count their postings.
	In      *big.Int `json:"in"`
	Out     *big.Int `json:"out"`
	Credits uint64   `json:"credits"`
	Debits  uint64   `json:"debits"`
	// Closing is the balance after every payment of this period and earlier ones, and none of a later one.
	Closing *big.Int `json:"closing"`
}

func newTurnover(member uint32, account uint64, currency string) Turnover {
	return Turnover{Member: member, Account: account, Currency: currency, In: new(big.Int), Out: new(big.Int), Closing: new(big.Int)}
}

// Net returns In less Out.
func (t Turnover) Net() *big.Int { return new(big.Int).Sub(t.In, t.Out) }

// A Report is a settlement with its gross amounts and closing balances.
type Report struct {
	Settlement
	// Totals are in order of member and currency, and Accounts then in order of number.
	Totals   []Turnover `json:"totals"`
	Accounts []Turnover `json:"accounts,omitempty"`
}

// Report works out a closed period's figures for each account that the caller's member owns or, for an operator, for all.
// It reads the list of accounts, and the feed from the start of that period until now, so keep the reports of old periods.
// If the net amounts are not the period's positions, the error is ErrMismatch.
func (c *Client) Report(ctx context.Context, period uint32) (Report, error) {
	s, err := c.Settlement(ctx, period)
	if err != nil {
		return Report{}, err
	}
	// The balances are read first. So one that has changed since the period began has a posting in the feed.
	r := Report{Settlement: s}
	places := map[uint64]int{}
	for a, err := range c.Accounts(ctx, 0) {
		if err != nil {
			return Report{}, err
		}
		if own := c.Self().Member; own == 0 || a.Owner == own {
			places[a.ID] = len(r.Accounts)
			r.Accounts = append(r.Accounts, newTurnover(a.Owner, a.ID, a.Currency))
			r.Accounts[places[a.ID]].Closing = a.Balance
		}
	}
	seen := make([]bool, len(r.Accounts))
	c.readFeed(ctx, &pb.FeedRequest{Cursor: s.sinceCursor}, func(p Posting, failure error) bool {
		err = failure
		if i, listed := places[p.Account]; listed {
			r.Accounts[i].take(p, !seen[i], s)
			seen[i] = true
		}
		return true
	})
	if err != nil {
		return Report{}, err
	}
	r.addUp()
	return r, r.check()
}

// take counts an account's next posting. Those of two periods may be mixed, so no posting's own balance need be the closing one.
func (t *Turnover) take(p Posting, first bool, s Settlement) {
	amount := big.NewInt(p.Amount)
	if first {
		t.Closing.Sub(p.Balance, amount)
	}
	if s.precedes(p) {
		return
	}
	t.Closing.Add(t.Closing, amount)
	switch {
	case p.Period != s.Period:
	case p.Amount > 0:
		t.In.Add(t.In, amount)
		t.Credits++
	default:
		t.Out.Sub(t.Out, amount)
		t.Debits++
	}
}

func (r *Report) addUp() {
	slices.SortFunc(r.Accounts, func(a, b Turnover) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.Currency, b.Currency), cmp.Compare(a.Account, b.Account))
	})
	r.Totals = []Turnover{}
	for i, a := range r.Accounts {
		if i == 0 || a.Member != r.Accounts[i-1].Member || a.Currency != r.Accounts[i-1].Currency {
			r.Totals = append(r.Totals, newTurnover(a.Member, 0, a.Currency))
		}
		total := &r.Totals[len(r.Totals)-1]
		total.In.Add(total.In, a.In)
		total.Out.Add(total.Out, a.Out)
		total.Closing.Add(total.Closing, a.Closing)
		total.Credits += a.Credits
		total.Debits += a.Debits
	}
}

func (r *Report) check() error {
	moved := slices.DeleteFunc(slices.Clone(r.Totals), func(t Turnover) bool { return t.Net().Sign() == 0 })
	same := func(t Turnover, p Position) bool {
		return t.Member == p.Member && t.Currency == p.Currency && t.Net().Cmp(p.Net) == 0
	}
	if !slices.EqualFunc(moved, r.Positions, same) {
		return fmt.Errorf("%w: in period %d, the gross amounts do not net to the positions", ErrMismatch, r.Period)
	}
	return nil
}
