package cut

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// An AuditReport is what an audit read and what it found.
type AuditReport struct {
	Cut       uint64            `json:"cut"`
	Full      bool              `json:"full,omitempty"` // whether the sealed rows were read
	Shards    int               `json:"shards"`
	Replicas  int               `json:"replicas"` // that were read
	Accounts  uint64            `json:"accounts"`
	Payments  uint64            `json:"payments"`
	Committed uint64            `json:"committed"`
	Postings  uint64            `json:"postings"`
	Money     map[string]*Money `json:"money"`            // by currency
	Chains    []Chain           `json:"chains,omitempty"` // of the shards that have sealed anything

	Differences []string `json:"differences"`
	Unchecked   []string `json:"unchecked"`
	// Archive lists its copies that are damaged or could not be read. That is no fault of the books.
	Archive []string `json:"archive,omitempty"`
}

// A Chain is how far a shard's sealed history went. Its hash stands for every row in it.
type Chain struct {
	Shard    domain.ShardID `json:"shard"`
	Segments uint64         `json:"segments"`
	Hash     string         `json:"hash"`
}

// Money is conserved if Opening = Balances + OnItsWay.
type Money struct {
	Opening  *big.Int `json:"opening"`
	Balances *big.Int `json:"balances"`
	// OnItsWay sums the committed legs that their shards had yet to hear of.
	OnItsWay *big.Int `json:"on_its_way"`
	// CreatedBy says, by operator, where Opening came from. Both are read from the record of acts.
	CreatedBy map[string]*Created `json:"created_by"`
}

// Created is the money that one operator made by opening accounts.
type Created struct {
	Accounts uint64   `json:"accounts"`
	Opening  *big.Int `json:"opening"`
	// Overdraft is how far below zero it let accounts go, by opening them or lowering their floors. That can be spent too.
	Overdraft *big.Int `json:"overdraft"`
}

func newMoney() *Money {
	return &Money{Opening: new(big.Int), Balances: new(big.Int), OnItsWay: new(big.Int), CreatedBy: map[string]*Created{}}
}

func (m *Money) add(part *pb.Money) {
	addDecimal(m.Balances, part.Balances)
	addDecimal(m.OnItsWay, part.OnItsWay)
	for _, c := range part.Created {
		operator := domain.Terminal(0, c.Operator).String()
		if m.CreatedBy[operator] == nil {
			m.CreatedBy[operator] = &Created{Opening: new(big.Int), Overdraft: new(big.Int)}
		}
		total := m.CreatedBy[operator]
		total.Accounts += c.Accounts
		addDecimal(total.Opening, c.Opening)
		addDecimal(total.Overdraft, c.Overdraft)
		addDecimal(m.Opening, c.Opening)
	}
}

func addDecimal(total *big.Int, text string) {
	if n, ok := new(big.Int).SetString(text, 10); ok {
		total.Add(total, n)
	}
}

// Passed reports whether everything was checked and nothing differs.
func (r *AuditReport) Passed() bool { return len(r.Differences)+len(r.Unchecked)+len(r.Archive) == 0 }

func (r *AuditReport) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Cut %d: %d shards, %d replicas, %d accounts, %d payments (%d committed), %d postings.\n",
		r.Cut, r.Shards, r.Replicas, r.Accounts, r.Payments, r.Committed, r.Postings)
	for _, currency := range slices.Sorted(maps.Keys(r.Money)) {
		m := r.Money[currency]
		money := func(number *big.Int) string { return amount.Format(number, currency) }
		fmt.Fprintf(&b, "%s: opened with %s; %s in accounts and %s on its way.\n", currency, money(m.Opening), money(m.Balances), money(m.OnItsWay))
		for _, operator := range slices.Sorted(maps.Keys(m.CreatedBy)) {
			c := m.CreatedBy[operator]
			fmt.Fprintf(&b, "  operator %s created %s in %d accounts, and allowed overdrafts of %s.\n", operator, money(c.Opening), c.Accounts, money(c.Overdraft))
		}
	}
	for _, c := range r.Chains {
		fmt.Fprintf(&b, "Shard %d has sealed %d segments, whose chain ends in %s.\n", c.Shard, c.Segments, c.Hash)
	}
	for _, difference := range r.Differences {
		fmt.Fprintln(&b, "DIFFERS:", difference)
	}
	for _, unchecked := range r.Unchecked {
		fmt.Fprintln(&b, "not checked:", unchecked)
	}
	for _, bad := range r.Archive {
		fmt.Fprintln(&b, "BAD COPY in the archive:", bad)
	}
	if r.Passed() {
		b.WriteString("Money is conserved, balances match their postings, shards agree on every outcome, and replicas agree.\n")
	}
	switch sealed := len(r.Chains) > 0; {
	case sealed && r.Full && r.Passed():
		b.WriteString("No sealed row has changed, on any replica.\n")
	case sealed && !r.Full && len(r.Differences) > 0:
		b.WriteString("The sealed rows were not read. To see which rows differ, run tollgate audit --full.\n")
	}
	return b.String()
}
