package workload

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	maxLegs   = 4 // two payers, a payee and the fee
	maxVoters = domain.MaxVoters
	maxAmount = 10_000
)

// A Payment is one planned payment. It holds no pointers, so drawing one allocates nothing.
type Payment struct {
	Number   uint64
	Proposer Party
	// Leased is set if the proposer first takes a lease on the first payer.
	Leased   bool
	Unfunded bool

	legs           [maxLegs]Leg
	voters         [maxVoters]Party
	nLegs, nVoters int
}

// A Leg is a debit, which is negative and has a signer, or a credit.
type Leg struct {
	Account domain.AccountID
	Amount  int64
	Signer  Party
}

// Legs returns the debits and then the credits.
func (p *Payment) Legs() []Leg { return p.legs[:p.nLegs] }

// Payer returns the first payer.
func (p *Payment) Payer() domain.AccountID { return p.legs[0].Account }

// Anchor chooses as the clients' NewID does.
func (p *Payment) Anchor() domain.AccountID {
	i := slices.IndexFunc(p.Legs(), func(l Leg) bool { return l.Amount < 0 && l.Signer != p.Proposer })
	return p.legs[max(i, 0)].Account
}

// Voters returns every party but the proposer, signers included.
func (p *Payment) Voters() []Party { return p.voters[:p.nVoters] }

// Signs reports whether a party signs a debit.
func (p *Payment) Signs(party Party) bool {
	return slices.ContainsFunc(p.Legs(), func(l Leg) bool { return l.Amount < 0 && l.Signer == party })
}

func (p *Payment) addLeg(l Leg) {
	p.legs[p.nLegs] = l
	p.nLegs++
}

// invite adds a voter, unless it is a party already.
func (p *Payment) invite(voter Party) {
	if voter != p.Proposer && !slices.Contains(p.Voters(), voter) {
		p.voters[p.nVoters] = voter
		p.nVoters++
	}
}

// Proposer returns who proposes payment n. It is cheaper than Payment, for a
// process that only needs to know whether the payment is its own.
func (p *Plan) Proposer(n uint64) Party {
	d := p.rng(paymentTerms, n)
	proposer, _, _, _ := p.principals(&d)
	return proposer
}

// principals leaves the payee to be looked up, since that misses the cache, and every process does this for every payment.
func (p *Plan) principals(d *rng) (proposer Party, payer place, payee lot, byPayee bool) {
	payer = p.payer(d)
	payee = p.merchants.cast(d)
	if d.chance(p.Payments.ByPayee) {
		return p.party(p.Size.owner(p.payee(payee)), d), payer, payee, true
	}
	return p.party(p.Size.owner(payer), d), payer, payee, false
}

func (p *Plan) payee(l lot) place { return p.Size.merchant(p.merchants.rank(l)) }

// Payment returns payment n.
func (p *Plan) Payment(n uint64) Payment {
	d, size := p.rng(paymentTerms, n), &p.Size
	proposer, payer, merchant, byPayee := p.principals(&d)
	payee := p.payee(merchant)
	pay := Payment{Number: n, Proposer: proposer, Unfunded: d.chance(p.Payments.Unfunded)}

	var total int64
	debit := func(from place, signer Party) {
		amount := int64(2 + d.below(maxAmount))
		if pay.Unfunded {
			amount += 2 * OpeningBalance
		}
		total += amount
		pay.addLeg(Leg{size.account(from), -amount, signer})
		pay.invite(signer)
	}
	signers := 0
	if byPayee {
		signers++
		debit(payer, p.party(size.owner(payer), &d))
	} else {
		// Only a payer's member can lease it, so these payments carry the whole share.
		pay.Leased = d.chance(p.Leases.Payments / (1 - p.Payments.ByPayee))
		debit(payer, proposer)
	}
	if d.chance(p.Payments.TwoPayers) {
		second := p.payer(&d)
		for second == payer {
			second = size.personal(d.below(size.personals()))
		}
		signers++
		debit(second, p.party(size.owner(second), &d))
	}
	if d.chance(p.Payments.WithFee) {
		fee := 1 + total/100
		pay.addLeg(Leg{Account: size.account(payee), Amount: total - fee})
		pay.addLeg(Leg{Account: size.account(feePlace), Amount: fee})
	} else {
		pay.addLeg(Leg{Account: size.account(payee), Amount: total})
	}

	// Further voters are the payee's member and then any. The tries are
	// bounded because a tiny workload may not have enough parties.
	member := size.owner(payee)
	for want, try := p.voterCount(signers, &d), 0; pay.nVoters < want && try < 4*maxVoters; try++ {
		if byPayee || try > 0 {
			member = d.below(size.Members)
		}
		pay.invite(p.party(member, &d))
	}
	return pay
}

// voterCount draws the number of voters. Payments with more signers take the
// upper end of the distribution, so that the shares hold although signers must vote.
func (p *Plan) voterCount(signers int, d *rng) int {
	a, b := p.Payments.ByPayee, p.Payments.TwoPayers
	below := [...]float64{0, (1 - a) * (1 - b), 1 - a*b, 1} // the share with fewer signers than the index
	spot := below[signers] + d.fraction()*(below[signers+1]-below[signers])
	for count, share := range p.Voters.Shares {
		spot -= share
		if spot < 0 {
			return count
		}
	}
	return len(p.Voters.Shares) - 1
}

// Think returns the longest think time among a payment's voters, and whether all
// of them will say yes in time if they are honest.
func (p *Plan) Think(pay *Payment) (longest time.Duration, allYes bool) {
	allYes = true
	for _, voter := range pay.Voters() {
		think, yes := p.Vote(pay.Number, voter)
		longest = max(longest, think)
		allYes = allYes && yes
	}
	return longest, allYes && longest < p.Voters.Timeout
}

// Plain2PCMessages returns what plain two-phase commit would send for a payment:
// four messages for each voter and for each shard other than the coordinator.
func Plain2PCMessages(pay *Payment, topology *domain.Topology) int {
	shards := make([]domain.ShardID, 0, maxLegs)
	for _, leg := range pay.Legs() {
		if shard := topology.ShardOfAccount(leg.Account); !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	return 4 * (len(shards) - 1 + pay.nVoters)
}
