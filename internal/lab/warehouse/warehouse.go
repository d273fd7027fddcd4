// Package warehouse loads the lines of tollgate changes as docs/changes.md tells a reader to, and fails at any that breaks a promise there.
// It imports none of the code that writes them.
package warehouse

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
)

// A Warehouse is a writer of lines. It keeps an unfinished one until the rest comes, or Interrupt is called.
type Warehouse struct {
	// Cursor is that of the last whole line.
	Cursor   string
	Owners   map[uint64]uint32
	Balances Sums[uint64]
	// Payments has each one's last line, unless that was undone.
	Payments map[string]*Line
	// Kinds counts the lines.
	Kinds map[string]int

	// gains are by account, since its line may follow that of a payment which has the same id clock.
	gains      Sums[gain]
	unfinished []byte
}

// A Position names what a member gained in a period.
type Position struct {
	Period, Member uint32
	Currency       string
}

type gain struct {
	period   uint32
	account  uint64
	currency string
}

// Sums lack those that are zero.
type Sums[K comparable] map[K]*big.Int

func (s Sums[K]) add(key K, amount *big.Int) {
	s[key] = new(big.Int).Add(s.Of(key), amount)
	if s[key].Sign() == 0 {
		delete(s, key)
	}
}

// Of never returns nil.
func (s Sums[K]) Of(key K) *big.Int {
	if s[key] == nil {
		return new(big.Int)
	}
	return s[key]
}

// A Line has what is checked.
type Line struct {
	Cursor, Kind, ID, State, Reason string
	DeclineCode                     string `json:"decline_code"`
	Restated                        bool
	Account                         uint64 `json:",string"`
	Owner, Period                   uint32
	Posted                          []Leg
	Terms                           struct {
		Legs            []Leg
		Memo, Reference string
		Details         []byte
		CaptureWithinMs int64 `json:"capture_within_ms"`
	}
}

// A Leg is one of the terms, or what was posted.
type Leg struct {
	Account  uint64 `json:",string"`
	Amount   int64  `json:",string"`
	Currency string
}

// New returns one that has read nothing.
func New() *Warehouse {
	return &Warehouse{Owners: map[uint64]uint32{}, Balances: Sums[uint64]{}, Payments: map[string]*Line{}, Kinds: map[string]int{}, gains: Sums[gain]{}}
}

// Positions returns every member's, in every period.
func (w *Warehouse) Positions() Sums[Position] {
	positions := Sums[Position]{}
	for g, amount := range w.gains {
		positions.add(Position{g.period, w.Owners[g.account], g.currency}, amount)
	}
	return positions
}

// Interrupt drops an unfinished line.
func (w *Warehouse) Interrupt() { w.unfinished = nil }

func (w *Warehouse) Write(text []byte) (int, error) {
	rest := append(w.unfinished, text...)
	for {
		whole, more, found := bytes.Cut(rest, []byte("\n"))
		if !found {
			w.unfinished = rest
			return len(text), nil
		}
		l := new(Line)
		err := json.Unmarshal(whole, l)
		if err == nil {
			err = w.load(l)
		}
		if err != nil {
			return 0, fmt.Errorf("%w: %s", err, whole)
		}
		rest = more
	}
}

func (w *Warehouse) load(l *Line) (err error) {
	if l.Cursor <= w.Cursor {
		return fmt.Errorf("the cursor is not above the last, %s", w.Cursor)
	}
	w.Cursor = l.Cursor
	w.Kinds[l.Kind]++
	switch {
	case l.ID != "":
		err = w.loadPayment(l)
	case l.Owner != 0:
		err = w.loadAccount(l)
	case len(l.Posted) > 0:
		err = fmt.Errorf("a line of kind %q posts something", l.Kind)
	}
	for _, leg := range l.Posted {
		w.Balances.add(leg.Account, big.NewInt(leg.Amount))
		if l.Period != 0 {
			w.gains.add(gain{l.Period, leg.Account, leg.Currency}, big.NewInt(leg.Amount))
		}
	}
	return err
}

func (w *Warehouse) loadAccount(l *Line) error {
	switch owner := w.Owners[l.Account]; {
	case l.Kind == "account" && owner == 0:
		w.Owners[l.Account] = l.Owner
	case l.Kind == "undone" && owner == l.Owner:
		delete(w.Owners, l.Account)
	default:
		return fmt.Errorf("the account's owner was %d", owner)
	}
	return nil
}

func (w *Warehouse) loadPayment(l *Line) error {
	last := w.Payments[l.ID]
	if l.Kind == "undone" {
		opposite := func(a, b Leg) bool { return a == Leg{b.Account, -b.Amount, b.Currency} }
		if last == nil || last.State != l.State || last.Period != l.Period || !slices.EqualFunc(last.Posted, l.Posted, opposite) {
			return fmt.Errorf("the payment's last line was %+v", last)
		}
		delete(w.Payments, l.ID)
		return nil
	}
	w.Payments[l.ID] = l
	committed := l.State == "committed"
	sums := Sums[string]{}
	for _, leg := range l.Posted {
		sums.add(leg.Currency, big.NewInt(leg.Amount))
	}
	switch {
	case last != nil && (last.State != "authorised" || l.State == "authorised"):
		return fmt.Errorf("the payment was %s already", last.State)
	case last == nil && committed && l.Terms.CaptureWithinMs != 0 && !l.Restated:
		return fmt.Errorf("%s was never authorised", l.ID)
	case committed != (len(l.Posted) > 0) || committed != (l.Period != 0):
		return fmt.Errorf("a payment that is %s has period %d and %d postings", l.State, l.Period, len(l.Posted))
	case len(sums) > 0:
		return fmt.Errorf("its postings sum to %v", sums)
	}
	return nil
}
