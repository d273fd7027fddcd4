package shard_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec/codectest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func FuzzEntry(f *testing.F) {
	codectest.Fuzz(f, &shard.Entry{}, &shard.Entry{
		Limits:  &domain.ShardLimits{},
		Acks:    []link.Ack{{From: 1, Through: 2}},
		Batches: []link.Batch{{From: 1, First: 3, Messages: [][]byte{{1, 2}}}},
		Silent:  []lease.Key{{Ticket: 4}},
		Calls:   []call.Call{shardtest.Transfer(payer, 1, 1, 2, 100)},
	})
}

// FuzzApply gives two shards any calls that pass Check, whether or not a door would make them today,
// while time passes and links deliver or not.
// Every replica applies the same calls again after a restart, so a single panic would stop a shard for good.
// The cluster also fails the test if a restart changes an answer or a row.
func FuzzApply(f *testing.F) {
	const inputSize = 8192
	for seed := range byte(8) {
		input := make([]byte, inputSize)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(input) // never fails
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		c := shardtest.New(t, 2)
		for id := range domain.AccountID(fuzzedAccounts) {
			c.Open(id+1, shardtest.Euros(domain.MemberID(id%2+1), 20), 1, 2)
		}
		g := &generator{input: input[:min(len(input), inputSize)], digests: map[domain.PaymentID]domain.Digest{}}
		for len(g.input) > 0 {
			g.step(c)
		}

		// Whatever was asked, every payment ends.
		c.Flow()
		c.Advance(time.Hour)
		c.Flow()
		for id := range domain.ShardID(2) {
			if open := c.Shard(id).Coordinator.Open(); open != 0 {
				t.Errorf("shard %d still has %d open payments", id, open)
			}
		}
	})
}

const fuzzedAccounts = 4

// A generator turns bytes into calls. It fills every field by reflection, so a new request or field is
// fuzzed with no change here. Most values come from a small set, so that calls meet, and the rest are extremes.
type generator struct {
	input    []byte
	granted  []domain.Fence
	proposed []domain.PaymentID
	pays     []*call.Pay
	digests  map[domain.PaymentID]domain.Digest
}

var (
	callers  = []domain.TerminalID{domain.Terminal(1, 1), domain.Terminal(2, 1), domain.Terminal(1, 2), shardtest.Operator}
	extremes = []uint64{0, 17, math.MaxUint16, math.MaxInt32, math.MaxUint32, 1 << 32, 1 << 62, math.MaxInt64 - 1, math.MaxInt64, 1 << 63, 1<<63 + 1, math.MaxUint64}
)

// below returns a number from 0 to n-1. Once the input is used up, it is 0.
func (g *generator) below(n int) int {
	if len(g.input) == 0 {
		return 0
	}
	b := g.input[0]
	g.input = g.input[1:]
	return int(b) % n
}

func (g *generator) rarely() bool { return g.below(16) == 15 }

func pick[T any](g *generator, choices ...T) T { return choices[g.below(len(choices))] }

func latest[T any](list []T) []T { return list[max(0, len(list)-3):] }

func (g *generator) step(c *shardtest.Cluster) {
	var request call.Request
	switch g.below(8) {
	case 0:
		c.Advance(pick(g, time.Millisecond, time.Second, 3*time.Second, 2*time.Minute))
		return
	case 1:
		c.Deliver(pick(g, shardtest.Link{From: 0, To: 1}, shardtest.Link{From: 1, To: 0}))
		return
	case 2, 3, 4:
		request = pick[call.Request](g, &call.Pay{}, &call.Vote{}, &call.Acquire{})
	default:
		request = pick(g, call.Requests.Members()...)
	}
	k := call.Call{Caller: pick(g, callers...), Gateway: g.rarely(), Request: request}
	g.fill(reflect.ValueOf(request).Elem())
	switch r := request.(type) {
	case *call.Pay:
		g.makeLikely(r, k.Caller)
		if len(g.pays) > 0 && g.below(3) == 0 {
			g.relate(r, pick(g, latest(g.pays)...))
		}
		c.KnowsAccounts = g.below(2) == 1
	case *call.Vote:
		if !g.rarely() {
			r.Digest = g.digests[r.ID]
			r.Amount = int64(max(g.below(8)-5, 0))
			r.ForMember = g.rarely()
			k.Gateway = k.Gateway || r.ForMember
		}
	}
	if int(request.Shard(c.Topology)) >= c.Topology.Shards() {
		return // a door refuses it
	}
	if standing, ok := c.Call(k).(*domain.Standing); ok && standing.Lease != nil {
		g.granted = append(g.granted, domain.Fence{Resource: standing.Lease.Resource, Token: standing.Lease.Token, Holder: k.Caller})
	}
	if r, ok := request.(*call.Pay); ok {
		g.proposed = append(g.proposed, r.ID)
		g.pays = append(g.pays, r)
		g.digests[r.ID] = r.Terms.Digest(r.ID)
	}
}

// makeLikely mends what would otherwise keep nearly every proposal from passing Check.
func (g *generator) makeLikely(r *call.Pay, caller domain.TerminalID) {
	r.Certain = 0 // only the leader sets it
	r.ID.Maker = caller
	if g.rarely() {
		return
	}
	r.Terms.Remittance = ""
	r.Terms.CaptureWithin = pick(g, 0, 0, 0, time.Second, time.Minute)
	first := g.below(fuzzedAccounts)
	r.Terms.Legs = make([]domain.Leg, 2+g.below(2))
	var sum int64
	for i := range r.Terms.Legs {
		leg := &r.Terms.Legs[i]
		g.fill(reflect.ValueOf(leg).Elem())
		leg.Account = domain.AccountID((first+i)%fuzzedAccounts + 1)
		if i == len(r.Terms.Legs)-1 {
			leg.Amount = -sum
		}
		if !leg.Debit() {
			leg.Signer = 0
		}
		sum += leg.Amount
	}
}

// relate makes a proposal a refund of an earlier one, a draw on it, or a reservation.
func (g *generator) relate(r, earlier *call.Pay) {
	t := &r.Terms
	if len(earlier.Terms.Legs) == 0 || len(t.Legs) == 0 {
		return
	}
	t.Fences = nil
	t.Voters = earlier.Terms.Voters
	t.VoteLater = g.rarely()
	if len(earlier.Terms.Legs) > 1 {
		t.Legs = slices.Clone(earlier.Terms.Legs)
	}
	switch g.below(4) {
	case 0:
		t.Legs = []domain.Leg{{Account: t.Legs[0].Account, Amount: -int64(g.number()), Currency: t.Legs[0].Currency}}
		t.CaptureWithin = time.Minute
	case 1:
		t.Remittance = domain.Purpose{Refunds: &earlier.ID}.Remittance()
		for i, leg := range t.Legs {
			t.Legs[i] = domain.Leg{Account: leg.Account, Amount: -leg.Amount, Currency: leg.Currency}
		}
	default:
		t.Remittance = domain.Purpose{DrawsOn: &earlier.ID}.Remittance()
		r.ID.Anchor = earlier.ID.Anchor
	}
}

func (g *generator) number() uint64 {
	if g.rarely() {
		return pick(g, extremes...)
	}
	return uint64(1 + g.below(fuzzedAccounts))
}

func (g *generator) fill(v reflect.Value) {
	if !g.rarely() && g.fillLikely(v.Addr().Interface()) {
		return
	}
	switch {
	case v.CanUint():
		v.SetUint(g.number())
	case v.CanInt():
		v.SetInt(int64(g.number()))
	case v.Kind() == reflect.Bool:
		v.SetBool(g.below(2) == 1)
	case v.Kind() == reflect.String:
		v.SetString(pick(g, "", "a", "\x00\xff"))
	case v.Kind() == reflect.Array:
		g.fill(v.Index(pick(g, 0, v.Len()-1)))
	case v.Kind() == reflect.Slice:
		n := pick(g, 0, 0, 0, 1, 1, 2)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			g.fill(v.Index(i))
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			g.fill(v.Field(i))
		}
	case v.Type() == reflect.TypeFor[*domain.Sale](): // the cluster looks it up, as a door does
	case v.Kind() == reflect.Pointer:
		v.SetZero()
		if g.below(2) == 1 {
			v.Set(reflect.New(v.Type().Elem()))
			g.fill(v.Elem())
		}
	default:
		panic("no way to make a " + v.Type().String())
	}
}

// fillLikely gives a value that is likely to be accepted, if its type needs that.
func (g *generator) fillLikely(field any) bool {
	switch f := field.(type) {
	case *domain.TerminalID:
		*f = pick(g, callers[:3]...)
		if g.rarely() {
			*f = f.Member().Party()
		}
	case *domain.ShardID:
		*f = domain.ShardID(g.below(2))
	case *domain.MemberID:
		*f = domain.MemberID(1 + g.below(2))
	case *domain.Revision:
		*f = domain.Revision(g.below(2))
	case *domain.Currency:
		*f = domain.CurrencyOf("EUR")
	case *time.Duration:
		*f = pick(g, 0, 1, time.Second, time.Minute, math.MaxInt64)
	case *domain.Resource:
		*f = pick(g, domain.Resource{Account: domain.AccountID(1 + g.below(fuzzedAccounts))}, domain.Resource{Owner: 1, Name: "a"})
	case *domain.AccountSettings:
		*f = shardtest.Euros(1, int64(g.number()))
		f.Floor = pick[int64](g, 0, math.MinInt64)
	case *call.Release:
		g.fill(reflect.ValueOf(&f.Resource).Elem())
		f.Serial = domain.Serial(g.number())
		if g.below(2) == 0 {
			f.Ticket = domain.Ticket(g.number())
		} else {
			g.fill(reflect.ValueOf(&f.Token).Elem())
		}
	case *domain.Fence:
		if len(g.granted) == 0 {
			return false
		}
		*f = pick(g, latest(g.granted)...)
	case *domain.Token:
		if len(g.granted) == 0 {
			return false
		}
		*f = pick(g, latest(g.granted)...).Token
	case *domain.PaymentID:
		if len(g.proposed) == 0 || g.below(2) == 0 {
			return false
		}
		*f = pick(g, latest(g.proposed)...)
	default:
		return false
	}
	return true
}
