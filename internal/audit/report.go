package audit

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Report is what an audit read and what it found.
type Report struct {
	Cut       uint64            `json:"cut"`
	Shards    int               `json:"shards"`
	Replicas  int               `json:"replicas"` // that were read
	Accounts  uint64            `json:"accounts"`
	Payments  uint64            `json:"payments"`
	Committed uint64            `json:"committed"`
	Postings  uint64            `json:"postings"`
	Money     map[string]*Money `json:"money"` // by currency

	Differences []string `json:"differences"`
	Unchecked   []string `json:"unchecked"`
}

// Money is conserved if Opening = Balances + OnItsWay.
type Money struct {
	Opening  *big.Int `json:"opening"`
	Balances *big.Int `json:"balances"`
	// OnItsWay sums the committed legs that their shards had yet to hear of.
	OnItsWay *big.Int `json:"on_its_way"`
}

func (m *Money) add(part *pb.Money) {
	for total, text := range map[*big.Int]string{m.Opening: part.Opening, m.Balances: part.Balances, m.OnItsWay: part.OnItsWay} {
		if n, ok := new(big.Int).SetString(text, 10); ok {
			total.Add(total, n)
		}
	}
}

// Passed reports whether everything was checked and nothing differs.
func (r *Report) Passed() bool { return len(r.Differences)+len(r.Unchecked) == 0 }

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Cut %d: %d shards, %d replicas, %d accounts, %d payments (%d committed), %d postings.\n",
		r.Cut, r.Shards, r.Replicas, r.Accounts, r.Payments, r.Committed, r.Postings)
	for _, currency := range slices.Sorted(maps.Keys(r.Money)) {
		m := r.Money[currency]
		fmt.Fprintf(&b, "%s: opened with %s; %s in accounts and %s on its way.\n", currency, m.Opening, m.Balances, m.OnItsWay)
	}
	for _, difference := range r.Differences {
		fmt.Fprintln(&b, "DIFFERS:", difference)
	}
	for _, unchecked := range r.Unchecked {
		fmt.Fprintln(&b, "not checked:", unchecked)
	}
	if r.Passed() {
		b.WriteString("Money is conserved, balances match their postings, shards agree on every outcome, and replicas agree.\n")
	}
	return b.String()
}
