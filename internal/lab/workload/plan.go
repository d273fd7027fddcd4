package workload

import (
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Plan draws the traffic of a valid workload. It is safe for concurrent use.
//
// Times in a plan count from the end of the warm-up, so the warm-up's are negative.
type Plan struct {
	*Workload
	merchants, businesses zipf
}

// Each kind of draw has its own rng.
const (
	paymentTimes = iota
	paymentTerms
	votes
	poolTimes
	poolTerms
	statusTimes
	balanceTimes
	balanceTerms
	liars
	manners
)

// NewPlan returns the plan of a workload, which must not change afterwards.
func NewPlan(w *Workload) *Plan {
	return &Plan{
		Workload:   w,
		merchants:  newZipf(w.Size.Merchants, w.Payments.MerchantSkew),
		businesses: newZipf(w.Size.Businesses, w.Payments.BusinessSkew),
	}
}

func (p *Plan) rng(kind, n uint64) rng { return rng(p.Seed).with(kind).with(n) }

// A Schedule yields numbers from 0, each with its time.
type Schedule = iter.Seq2[uint64, time.Duration]

func (p *Plan) schedule(r Rate, kind uint64) Schedule {
	return r.arrivals(p.Payments.Arrivals, p.rng(kind, 0), -p.Warmup, p.Duration)
}

// PaymentTimes says when each payment is to be sent.
func (p *Plan) PaymentTimes() Schedule { return p.schedule(p.Payments.Rate, paymentTimes) }

// PoolTimes says when each lease on a pool is to be asked for.
func (p *Plan) PoolTimes() Schedule { return p.schedule(p.Pools.Rate, poolTimes) }

// StatusTimes says when each read of a status is to be sent.
func (p *Plan) StatusTimes() Schedule { return p.schedule(p.Reads.Status, statusTimes) }

// BalanceTimes says when each read of a balance is to be sent.
func (p *Plan) BalanceTimes() Schedule { return p.schedule(p.Reads.Balance, balanceTimes) }

// Key returns the key of payment n. It starts with the scheduled time, so keys
// are time-ordered and no two runs share one.
func Key(n uint64, scheduled time.Time) (key [16]byte) {
	binary.BigEndian.PutUint64(key[:8], uint64(scheduled.UnixMilli())<<16|uint64(scheduled.UnixMicro()%1000)) // the millisecond first, as in a UUIDv7
	binary.BigEndian.PutUint64(key[8:], n)
	return key
}

// Number returns the number that Key put in a key.
func Number(key [16]byte) uint64 { return binary.BigEndian.Uint64(key[8:]) }

// Vote returns how long an honest voter thinks about payment n, and its vote.
func (p *Plan) Vote(n uint64, voter Party) (think time.Duration, yes bool) {
	d := p.rng(votes, n).with(uint64(voter))
	return p.Voters.Think.draw(&d), !d.chance(p.Voters.Decline)
}

// Pool returns the name of pool i.
func (p *Plan) Pool(i int) domain.Resource {
	return domain.Resource{Owner: domain.MemberID(i%p.Size.Members + 1), Name: fmt.Sprintf("pool-%d-%d", p.Size.FirstAccount, i)}
}

// A PoolLease is one use of a pool.
type PoolLease struct {
	Holder Party
	Pool   int
	Hold   time.Duration
	Write  bool
}

// PoolLease returns use n of the pools.
func (p *Plan) PoolLease(n uint64) PoolLease {
	d := p.rng(poolTerms, n)
	pool := d.below(p.Pools.Count)
	return PoolLease{p.party(pool%p.Size.Members, &d), pool, p.Pools.Hold.draw(&d), d.chance(p.Pools.Write)}
}

// BalanceRead returns who makes read n, and of which account.
func (p *Plan) BalanceRead(n uint64) (Party, domain.AccountID) {
	d := p.rng(balanceTerms, n)
	payer := p.payer(&d)
	return p.party(p.Size.owner(payer), &d), p.Size.account(payer)
}

// BalanceReader returns only who makes read n.
func (p *Plan) BalanceReader(n uint64) Party {
	reader, _ := p.BalanceRead(n)
	return reader
}

// StatusReader returns who makes read n of a status. That is the proposer of a payment
// drawn like any other, so that those who pay most also ask most.
func (p *Plan) StatusReader(n uint64) Party { return p.Proposer(^n) }

// party draws who acts for a member.
func (p *Plan) party(member int, d *rng) Party {
	return p.Size.partyOf(member, d.chance(p.Payments.ByGateway), d)
}

func (p *Plan) payer(d *rng) place {
	if d.chance(p.Payments.FromBusiness) {
		return p.Size.business(p.businesses.draw(d))
	}
	return p.Size.personal(d.below(p.Size.personals()))
}
