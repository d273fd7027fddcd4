package shard

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// A Tally is what an audit or a look-up needs to know of a segment without reading it. It is taken from the
// rows as they are written out, and not from the state machine whose work the audit checks.
//
// Legs and Books are sums of hashes, which wrap around. The hashes are part of the data format.
// They need not resist an attacker, since the segment's Hash does that.
type Tally struct {
	Payments, Committed, Acts uint64
	// Earliest is the lowest time among the payments' ids. Add leaves it alone.
	Earliest domain.IDTime
	// Legs adds each leg that was committed, and takes away each that was posted.
	// Invariant (atomicity): over all shards, with the live rows and less what is on its way, it comes to zero.
	Legs uint64
	// Books adds, for each posting, the Position in which it left its account, and takes away the one in
	// which it found it. If each posting goes on from the last, all but each account's last cancel out.
	// It also adds an OpeningHash for each opening balance.
	Books uint64
}

func (t *Tally) Fields(c *codec.Coder) {
	codec.Uint(c, &t.Payments)
	codec.Uint(c, &t.Committed)
	codec.Uint(c, &t.Acts)
	codec.Uint(c, &t.Earliest)
	codec.Uint(c, &t.Legs)
	codec.Uint(c, &t.Books)
}

// Add adds another segment's.
func (t *Tally) Add(other Tally) {
	t.Payments += other.Payments
	t.Committed += other.Committed
	t.Acts += other.Acts
	t.Legs += other.Legs
	t.Books += other.Books
}

// AddPayment counts a settled payment.
func (t *Tally) AddPayment(r *commit.Record) {
	if t.Payments == 0 || r.ID.Time < t.Earliest {
		t.Earliest = r.ID.Time
	}
	t.Payments++
	if r.State != domain.Committed {
		return
	}
	t.Committed++
	for _, leg := range r.Posted() {
		t.Legs += Movement{r.ID, leg.Account, leg.Amount, leg.Currency}.Hash()
	}
}

// AddPosting counts a posting.
func (t *Tally) AddPosting(p *domain.Posting) {
	t.AddToBooks(p)
	if p.Act == 0 {
		t.Legs -= MovementOf(p).Hash()
	}
}

// AddRun counts a run's postings as AddPosting would or, unless its legs count, as AddToBooks would. The positions within it cancel out.
func (t *Tally) AddRun(r *packed.Run, legsCount bool) {
	t.Books += Position{r.Account, r.Currency, r.Last(), r.Before.Plus(r.Sum)}.Hash() - Position{r.Account, r.Currency, r.Previous, r.Before}.Hash()
	if r.Act == 0 && !legsCount {
		return
	}
	for item := range r.List.Items() {
		if r.Act != 0 {
			t.Books += OpeningHash(r.Account, r.Act, item.Amount)
		} else {
			t.Legs -= Movement{item.Payment, r.Account, item.Amount, r.Currency}.Hash()
		}
	}
}

// AddToBooks is all that is counted of a posting whose account a split has given to another shard.
func (t *Tally) AddToBooks(p *domain.Posting) {
	t.Books += Position{p.Account, p.Currency, p.Number, p.Balance}.Hash() - PositionBefore(p).Hash()
	if p.Act != 0 {
		t.Books += OpeningHash(p.Account, p.Act, p.Amount)
	}
}

// A Movement is a leg as a committed payment's coordinator and the account's shard must both have it.
type Movement struct {
	Payment  domain.PaymentID
	Account  domain.AccountID
	Amount   int64
	Currency domain.Currency
}

// MovementOf returns the one that a posting made.
func MovementOf(p *domain.Posting) Movement {
	return Movement{p.Payment, p.Account, p.Amount, p.Currency}
}

// Hash is what a sum has of it.
func (m Movement) Hash() uint64 {
	b := appendNumbers(m.Payment.AppendKey(make([]byte, 0, 80)), uint64(m.Account), uint64(m.Amount))
	return xxhash.Sum64(append(b, m.Currency[:]...))
}

// A Position is how an account stood after one of its postings, or before the first.
type Position struct {
	Account  domain.AccountID
	Currency domain.Currency
	Posting  uint64
	Balance  domain.Sum
}

// PositionBefore returns the one in which a posting says that it found its account.
func PositionBefore(p *domain.Posting) Position {
	return Position{p.Account, p.Currency, p.Previous, p.Balance.Minus(domain.SumOf(p.Amount))}
}

// Hash is zero for the position in which every account starts.
func (p Position) Hash() uint64 {
	if p.Posting == 0 && p.Balance == (domain.Sum{}) {
		return 0
	}
	high, low := p.Balance.Halves()
	b := appendNumbers(make([]byte, 0, 48), uint64(p.Account), p.Posting, uint64(high), low)
	return xxhash.Sum64(append(b, p.Currency[:]...))
}

// OpeningHash stands for the posting of an account's opening balance.
func OpeningHash(account domain.AccountID, act uint64, amount int64) uint64 {
	return xxhash.Sum64(appendNumbers(make([]byte, 0, 24), uint64(account), act, uint64(amount)))
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}
