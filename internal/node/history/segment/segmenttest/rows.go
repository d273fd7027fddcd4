// Package segmenttest makes up history, for tests and benchmarks of segments.
package segmenttest

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Rows are what one segment holds.
type Rows struct {
	Version  version.Number // zero stands for the first
	Postings []segment.Posting
	Payments []segment.Payment
}

// Bytes returns the rows as a segment's file.
func (r Rows) Bytes() []byte {
	var file bytes.Buffer
	if _, err := segment.Write(&file, max(r.Version, version.First), packed.Pages(Each(r.Postings)), Each(r.Payments)); err != nil {
		panic(err)
	}
	return file.Bytes()
}

// Each yields the rows of a slice.
func Each[T any](rows []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, row := range rows {
			if !yield(row, nil) {
				return
			}
		}
	}
}

// The shape of workloads/peak.yaml.
const (
	shards     = 16
	members    = 50
	accounts   = 20_000_000
	merchants  = 200_000
	businesses = 10_000
	terminals  = 250_000
	rate       = 40_000 / shards
)

// Peak returns so many payments of one shard at the peak, and the postings that the shard makes
// meanwhile: the debits of those payments, and as many credits for payments of other shards.
func Peak(payments int) Rows { return PeakAt(version.First, payments) }

// PeakAt is Peak at any version.
func PeakAt(at version.Number, payments int) Rows {
	g := generator{Rows: Rows{Version: at}, Rand: rand.New(rand.NewPCG(1, 2)), now: 1_800_000_000e9, last: map[domain.AccountID]domain.Posting{}}
	for range payments {
		g.now += domain.WallTime(g.ExpFloat64() * 1e9 / rate)
		own, other := g.payment(), g.payment()
		g.Payments = append(g.Payments, segment.Payment{Key: own.ID.AppendKey(nil), Row: rows.Encode(at, own)})
		for _, leg := range own.Terms.Legs {
			if leg.Debit() {
				g.post(own.ID, leg)
			}
		}
		for _, leg := range other.Terms.Legs {
			if !leg.Debit() {
				g.post(other.ID, leg)
			}
		}
	}
	slices.SortFunc(g.Payments, func(a, b segment.Payment) int { return bytes.Compare(a.Key, b.Key) })
	return g.Rows
}

type generator struct {
	Rows
	*rand.Rand
	now  domain.WallTime
	last map[domain.AccountID]domain.Posting
}

const firstPosting = 1_000_000_000

func owner(account domain.AccountID) domain.MemberID {
	return domain.MemberID(account/shards%members + 1)
}

// skewed picks one of a shard's share of n accounts, each about as often as one over its rank.
func (g *generator) skewed(first, n int) domain.AccountID {
	return domain.AccountID(first + shards*int(math.Pow(float64(n/shards), g.Float64())))
}

func (g *generator) terminal(account domain.AccountID) domain.TerminalID {
	return domain.Terminal(owner(account), g.Uint32N(terminals/members)+1)
}

// stamp returns the time of the log entry that was being made some time ago. There is one every 2 ms.
func (g *generator) stamp(ago time.Duration) domain.WallTime {
	entry := (g.now - domain.WallTime(ago)) / 2e6
	return entry*2e6 + entry*7919%200_000
}

func (g *generator) payment() *commit.Record {
	r := &commit.Record{Outcome: domain.Outcome{State: domain.Committed}, Terms: domain.Terms{VoteTimeout: 10 * time.Second}}
	leg := func(account domain.AccountID, amount int64, signer domain.TerminalID) {
		r.Terms.Legs = append(r.Terms.Legs, domain.Leg{Account: account, Amount: amount, Signer: signer, Currency: domain.CurrencyOf("EUR")})
	}
	debit := func() int64 {
		account, amount := domain.AccountID(shards*(1+g.IntN(accounts/shards))), 100+g.Int64N(10_000)
		if g.Float64() < 0.1 {
			account = g.skewed(merchants, businesses)
		}
		leg(account, -amount, g.terminal(account))
		return amount
	}
	total := debit()
	if g.Float64() < 0.1 {
		total += debit()
	}
	if fee := total / 100; g.Float64() < 0.5 {
		leg(domain.AccountID(accounts+shards*(1+g.IntN(3))), fee, 0)
		total -= fee
	}
	leg(g.skewed(0, merchants), total, 0)
	took := 5 * time.Millisecond
	for _, noMore := range []float64{0.3, 0.86, 0.5} {
		if g.Float64() < noMore {
			break
		}
		r.Terms.Voters = append(r.Terms.Voters, g.terminal(domain.AccountID(g.IntN(accounts))))
		took = max(took, min(time.Duration(50e6*math.Exp(g.NormFloat64())), 2*time.Second))
	}
	r.Yes = 1<<(1+len(r.Terms.Voters)) - 1
	proposed := g.stamp(took)
	r.PaymentTimes = domain.PaymentTimes{Proposed: proposed, Deadline: proposed + 10e9, Decided: g.stamp(4 * time.Millisecond), Settled: g.stamp(0)}
	r.ID.Time = domain.IDTimeAt(0, proposed)
	r.ID.Maker = r.Terms.Legs[0].Signer
	r.ID.Anchor = r.Terms.Legs[0].Account
	binary.BigEndian.PutUint64(r.ID.Key[:], uint64(proposed/1e6)<<16|0x7000|g.Uint64N(0x1000)) // a UUIDv7
	binary.BigEndian.PutUint64(r.ID.Key[8:], g.Uint64())
	return r
}

func (g *generator) post(id domain.PaymentID, leg domain.Leg) {
	last, seen := g.last[leg.Account]
	if !seen {
		last = domain.Posting{Number: 1 + g.Uint64N(firstPosting-1), Balance: domain.SumOf(g.Int64N(10_000_000))}
	}
	p := domain.Posting{Number: firstPosting + uint64(len(g.Postings)), Previous: last.Number, Payment: id, Account: leg.Account,
		Amount: leg.Amount, Currency: leg.Currency, Balance: last.Balance.Plus(domain.SumOf(leg.Amount)), At: g.stamp(0)}
	g.last[leg.Account] = p
	p.Owner = owner(leg.Account)
	g.Postings = append(g.Postings, p)
}
