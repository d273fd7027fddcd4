package workload

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Validate reports everything that is wrong with a workload, one setting a line.
func (w *Workload) Validate() error {
	var v mistakes
	v.need(w.Duration > 0, "duration is %v: give a time such as 30s", w.Duration)
	v.need(w.Warmup >= 0, "warmup is %v: it cannot be negative", w.Warmup)
	v.need(w.GatewayPace >= 0, "gateway_pace is %v: it cannot be negative", w.GatewayPace)
	v.need(w.KeepAlive > 0, "keepalive is %v: it must be positive", w.KeepAlive)
	v.need(w.Patience >= 0, "patience is %v: it cannot be negative", w.Patience)
	v.share("impolite", w.Impolite)
	v.size(&w.Size, &w.Payments)
	v.payments(&w.Payments)
	v.voters(&w.Voters)

	v.share("leases.payments", w.Leases.Payments)
	v.need(w.Leases.Payments <= 1-w.Payments.ByPayee || w.Leases.Payments == 0,
		"leases.payments is %v, but only a payer can lease, and payers propose %.3g of the payments: lower it or payments.by_payee",
		w.Leases.Payments, 1-w.Payments.ByPayee)
	v.need(w.Leases.TTL >= time.Millisecond, "leases.ttl is %v: give a time such as 5s", w.Leases.TTL)
	v.need(w.Leases.WaitLimit >= time.Millisecond, "leases.wait_limit is %v: give a time such as 2s", w.Leases.WaitLimit)

	v.rate("pools.rate", w.Pools.Rate)
	v.need(w.Pools.Count >= 1, "pools.count is %d: it must be at least 1", w.Pools.Count)
	v.need(w.Pools.Slots >= 1 && w.Pools.Slots <= domain.MaxSlots, "pools.slots is %d: it must be from 1 to %d", w.Pools.Slots, domain.MaxSlots)
	v.lognormal("pools.hold", w.Pools.Hold)
	v.share("pools.write", w.Pools.Write)

	v.rate("reads.status", w.Reads.Status)
	v.rate("reads.balance", w.Reads.Balance)

	v.share("liars.terminals", w.Liars.Terminals)
	v.share("liars.gateways", w.Liars.Gateways)
	v.need(len(w.Liars.Lies) > 0 || w.Liars.Terminals+w.Liars.Gateways == 0, "liars.lies is empty: name at least one, or leave it out")
	return errors.Join(v...)
}

// mistakes are what is wrong with a workload, so far.
type mistakes []error

func (v *mistakes) need(ok bool, format string, args ...any) {
	if !ok {
		*v = append(*v, fmt.Errorf(format, args...))
	}
}

func (v *mistakes) size(s *Size, p *Payments) {
	v.need(s.Shards >= 1, "size.shards is %d: it must be at least 1", s.Shards)
	v.need(s.Replicas == 1 || s.Replicas == 3 || s.Replicas == 5, "size.replicas is %d: it must be 1, 3 or 5", s.Replicas)
	v.need(s.Members >= 1 && s.Members <= s.Accounts, "size.members is %d: it must be from 1 to size.accounts", s.Members)
	v.need(s.FirstAccount >= 1, "size.first_account is %d: accounts are numbered from 1", s.FirstAccount)
	v.need(s.Merchants >= 1, "size.merchants is %d: it must be at least 1", s.Merchants)
	v.need(s.Businesses >= 1, "size.businesses is %d: it must be at least 1", s.Businesses)
	v.need(s.personals() >= 2, "size.accounts is %d: it must be at least %d, for the fees, the merchants, the businesses and two personal accounts",
		s.Accounts, s.personal(2))
	v.need(s.Terminals >= s.Members || s.Terminals >= 0 && p.ByGateway == 1,
		"size.terminals is %d: each of the %d members needs one, unless payments.by_gateway is 1", s.Terminals, s.Members)
	v.need(s.Gateways >= s.Members || s.Gateways >= 0 && p.ByGateway == 0,
		"size.gateways is %d: each of the %d members needs one, unless payments.by_gateway is 0", s.Gateways, s.Members)
}

func (v *mistakes) payments(p *Payments) {
	v.rate("payments.rate", p.Rate)
	v.need(p.Arrivals == Poisson || p.Arrivals == Even, "payments.arrivals is %q: it must be %s or %s", p.Arrivals, Poisson, Even)
	v.share("payments.by_gateway", p.ByGateway)
	v.share("payments.by_payee", p.ByPayee)
	v.share("payments.from_business", p.FromBusiness)
	v.share("payments.two_payers", p.TwoPayers)
	v.share("payments.with_fee", p.WithFee)
	v.share("payments.unfunded", p.Unfunded)
	v.need(p.BusinessSkew >= 0, "payments.business_skew is %v: it must be 0 (uniform) or more", p.BusinessSkew)
	v.need(p.MerchantSkew >= 0, "payments.merchant_skew is %v: it must be 0 (uniform) or more", p.MerchantSkew)
}

func (v *mistakes) voters(voters *Voters) {
	sum := 0.0
	for i, share := range voters.Shares {
		v.share(fmt.Sprintf("voters.shares[%d]", i), share)
		sum += share
	}
	v.need(math.Abs(sum-1) < 1e-6, "voters.shares add up to %.6g: they must add up to 1", sum)
	v.need(len(voters.Shares) <= maxVoters+1, "voters.shares has %d entries: a payment has at most %d voters", len(voters.Shares), maxVoters)
	v.lognormal("voters.think", voters.Think)
	v.share("voters.decline", voters.Decline)
	v.need(voters.Timeout >= time.Millisecond, "voters.timeout is %v: give a time such as 10s", voters.Timeout)
}

func (v *mistakes) share(name string, share float64) {
	v.need(share >= 0 && share <= 1, "%s is %v: a share is from 0 to 1, so write 10%% as 0.1", name, share)
}

func (v *mistakes) lognormal(name string, l Lognormal) {
	v.need(l.Median >= 0 && l.Sigma >= 0, "%s: median and sigma cannot be negative", name)
	v.need(l.Max >= l.Median || l.Max == 0 && l.Sigma == 0, "%s.max is %v: it must be at least the median, %v", name, l.Max, l.Median)
}

func (v *mistakes) rate(name string, r Rate) {
	for i, p := range r {
		v.need(p.PerSecond >= 0 && p.PerSecond <= 1e8, "%s is %v: it must be from 0 to 100 million a second", name, p.PerSecond)
		v.need(i == 0 || p.At >= r[i-1].At, "%s has a point at %v after a later one: put them in order", name, p.At)
	}
}
