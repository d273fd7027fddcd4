package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/big"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Position is what the accounts that a member owns gained by one period's payments, in one currency.
type Position struct {
	Member   uint32 `json:"member"`
	Currency string `json:"currency"`
	// Net is negative if the member paid more than it was paid.
	Net *big.Int `json:"net"`
}

// A Settlement is the figures of a closed period. Only a restore changes them.
type Settlement struct {
	Period uint32    `json:"period"`
	Closed time.Time `json:"closed"`
	// Positions are in order of member and currency. Those that are zero are left out.
	Positions []Position `json:"positions"`
	// Restored means that the cluster was restored from a backup in this period, or a shard accepted a loss. It then takes the
	// place of any with this number or a higher one that the cluster had settled in the time that was lost.
	// More than one period can be marked: docs/api.md says how to take the difference.
	Restored bool `json:"restored,omitempty"`

	feedCursor, sinceCursor string
	lastPostings            []uint64 // by shard
}

// precedes reports whether the period ended before a posting. An opening balance is in no period, so its number must tell.
func (s Settlement) precedes(p Posting) bool {
	switch {
	case p.Act == 0:
		return p.Period > s.Period
	case len(s.lastPostings) == 0: // a door of the second release gives only the date
		return p.Posted.After(s.Closed)
	}
	return int(p.Shard) >= len(s.lastPostings) || p.Number > s.lastPostings[p.Shard]
}

// Periods says how far settlement has come.
type Periods struct {
	// Open is the period of the payments that commit now.
	Open uint32 `json:"open"`
	// LastSettled is the last whose figures can be read, or zero. It is the one before Open, except for a moment after a close.
	LastSettled uint32 `json:"last_settled"`
}

// ErrMismatch means that a settlement does not agree with the feed.
var ErrMismatch = errors.New("the settlement does not agree with the feed")

// Periods reads how far settlement has come.
func (c *Client) Periods(ctx context.Context) (Periods, error) {
	page, err := c.settlementPage(ctx, &pb.GetSettlementRequest{})
	return Periods{page.GetOpenPeriod(), page.GetLastSettled()}, err
}

// Settle closes a period unless it is closed, and returns every member's positions. So it may be repeated, by any operator.
func (c *Client) Settle(ctx context.Context, period uint32) (Settlement, error) {
	if _, err := operate(ctx, c, pb.OperatorClient.ClosePeriod, &pb.ClosePeriodRequest{Period: period}); err != nil {
		return Settlement{}, err
	}
	s, err := c.Settlement(ctx, period)
	if err != nil {
		asError(err).Unknown = true // it must not be taken for a refusal to close
	}
	return s, err
}

// Settlement reads a closed period's positions: those of the caller's member or, for an operator, of all.
func (c *Client) Settlement(ctx context.Context, period uint32) (Settlement, error) {
	if period == 0 {
		return Settlement{}, refusal(Malformed, "no period is named: they are numbered from 1")
	}
	positions := []Position{}
	for from := uint32(0); ; {
		page, err := c.settlementPage(ctx, &pb.GetSettlementRequest{Period: period, FromMember: from})
		if err != nil {
			return Settlement{}, err
		}
		for _, p := range page.Positions {
			positions = append(positions, Position{p.Member, p.Currency, decimal(p.Net)})
		}
		if page.NextMember == 0 {
			return Settlement{period, timeFrom(page.ClosedAtUs), positions, page.Restored, page.FeedCursor, page.SinceCursor, page.LastPostings}, nil
		}
		from = page.NextMember
	}
}

func (c *Client) settlementPage(ctx context.Context, request *pb.GetSettlementRequest) (*pb.Settlement, error) {
	response, err := c.doPage(ctx, &pb.Request{Body: &pb.Request_GetSettlement{GetSettlement: request}})
	return response.GetSettlement(), err
}

// SettledPostings yields the part of the caller's feed that is in a period, and reads no other. If a page cannot be read, it yields an error last.
func (c *Client) SettledPostings(ctx context.Context, period uint32) iter.Seq2[Posting, error] {
	return func(yield func(Posting, error) bool) {
		s, err := c.Settlement(ctx, period)
		if err != nil {
			yield(Posting{}, err)
			return
		}
		c.readFeed(ctx, &pb.FeedRequest{Cursor: s.feedCursor}, yield)
	}
}

// CheckSettlement adds up the postings of a settlement's period in the caller's feed, and returns how many there are.
// If they do not come to the positions of the caller's member, the error is ErrMismatch. For an operator, all must come to zero.
func (c *Client) CheckSettlement(ctx context.Context, s Settlement) (postings int, _ error) {
	excess := map[string]*big.Int{} // of the feed over the positions
	add := func(currency string, amount *big.Int) {
		if excess[currency] == nil {
			excess[currency] = new(big.Int)
		}
		excess[currency].Add(excess[currency], amount)
	}
	for p, err := range c.SettledPostings(ctx, s.Period) {
		if err != nil {
			return postings, err
		}
		add(p.Currency, big.NewInt(p.Amount))
		postings++
	}
	own := c.Self().Member
	for _, p := range s.Positions {
		if own == 0 || p.Member == own {
			add(p.Currency, new(big.Int).Neg(p.Net))
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(excess)) {
		if excess[currency].Sign() != 0 {
			return postings, fmt.Errorf("%w: in period %d, the postings in %s exceed the position by %v", ErrMismatch, s.Period, currency, excess[currency])
		}
	}
	return postings, nil
}
