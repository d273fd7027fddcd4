package payroll

import (
	"cmp"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A round is one reservation, and the payments that draw on it.
type round struct {
	Hold  client.PaymentID `json:"hold"`
	Total int64            `json:"total"`
	// Fee and Voter are what was required of the member when the round began.
	Fee   client.Fee      `json:"fee,omitzero"`
	Voter client.Terminal `json:"voter,omitzero"`
	// Lines are places in the order, rising. The first round has every line, and lists none.
	// The second release listed none for any round, so each of its rounds may have any line.
	Lines []int `json:"lines,omitempty"`
	// Reserved is stored before any of its payments is sent.
	Reserved bool `json:"reserved"`
}

func (r *round) has(line int) bool {
	_, listed := slices.BinarySearch(r.Lines, line)
	return listed || r.Lines == nil
}

func (r *round) id(line int) client.PaymentID {
	id := r.Hold
	binary.BigEndian.PutUint64(id.Key[8:], binary.BigEndian.Uint64(id.Key[8:])+1+uint64(line))
	return id
}

// debitFor returns the least debit that leaves an amount after the fee.
func (r *round) debitFor(amount int64) *big.Int {
	kept := int64(domain.WholeInBasisPoints - r.Fee.BasisPoints)
	debit := big.NewInt(amount)
	debit.Add(debit, big.NewInt(r.Fee.Fixed))
	debit.Mul(debit, big.NewInt(domain.WholeInBasisPoints))
	debit.Add(debit, big.NewInt(kept-1))
	return debit.Div(debit, big.NewInt(kept))
}

func (r *round) proposal(o *Order, i int) client.Proposal {
	line, terms := o.Lines[i], o.Shared
	debit := r.debitFor(line.Amount).Int64()
	terms.Legs = client.Transfer(o.From, line.Account, line.Amount, o.Currency).Legs
	terms.Legs[0].Amount = -debit
	if line.Account == r.Fee.Account {
		terms.Legs[1].Amount = debit
	} else if debit > line.Amount {
		terms.Legs = append(terms.Legs, client.Leg{Account: r.Fee.Account, Amount: debit - line.Amount, Currency: o.Currency})
	}
	if r.Voter != (client.Terminal{}) && !slices.Contains(terms.Voters, r.Voter) {
		terms.Voters = append(slices.Clip(terms.Voters), r.Voter)
	}
	terms.Reference = cmp.Or(line.Reference, terms.Reference)
	terms.DrawsOn = r.Hold
	return client.Proposal{ID: r.id(i), Terms: terms}
}
