package payroll

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"slices"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// A record is what is stored of a payroll.
type record struct {
	// Order is a hash, so that the ids are never sent with other terms.
	Order  string  `json:"order"`
	Rounds []round `json:"rounds"`
}

type round struct {
	Hold  client.PaymentID `json:"hold"`
	Total int64            `json:"total"`
	// Fee and Voter are what was required of the member when the round began.
	Fee   client.Fee      `json:"fee,omitzero"`
	Voter client.Terminal `json:"voter,omitzero"`
	// Reserved is stored before any of its payments is sent.
	Reserved bool `json:"reserved"`
}

// hash leaves out the lines' numbers, so a file may be saved again in another way.
func (o *Order) hash(member uint32) string {
	h := sha256.New()
	fmt.Fprintf(h, "%d %d %s %v %d %q %q\n", member, o.From, o.Currency, o.Shared.Voters, o.Shared.VoteTimeout, o.Shared.Memo, o.Shared.Reference)
	for _, line := range o.Lines {
		fmt.Fprintf(h, "%d %d %q\n", line.Account, line.Amount, line.Reference)
	}
	return hex.EncodeToString(h.Sum(nil))
}

func loadRecord(path string, member uint32, order *Order) (r record, _ error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record{Order: order.hash(member)}, nil
	}
	if err != nil {
		return r, err
	}
	if err := json.Unmarshal(data, &r); err != nil {
		return r, fmt.Errorf("%s: %w", path, err)
	}
	if r.Order != order.hash(member) {
		return r, fmt.Errorf("%s is the record of a run with other lines or flags, or by another member: repeat that run exactly to see who was paid, "+
			"and put new payments in a file with another name", path)
	}
	return r, nil
}

func (r *record) save(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o600)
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
	line, id, terms := o.Lines[i], r.Hold, o.Shared
	binary.BigEndian.PutUint64(id.Key[8:], binary.BigEndian.Uint64(id.Key[8:])+1+uint64(i))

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
	return client.Proposal{ID: id, Terms: terms}
}
