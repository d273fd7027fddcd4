// Package packed is the form in which credits travel and postings are stored, from version 4.
//
// Postings that follow each other on one account are a run. They differ only in their items: the payment, its
// remittance and the amount. So a page has one head for each run, and then its items. A link carries only the items.
// Their bytes are then copied from the link to the log, the rows and the segment, and only readers decode them.
//
//	item   the length of the rest, the amount, the remittance, the payment's id
//	head   0, and the rest of the run's first posting, with the balance before it, but not what it shares with the last run
//
// An opening balance's item has only its amount. journal/credits-in-blocks.md has the reasons.
package packed

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// format is the version at which fields are coded. It is not the row's or the message's, so that bytes can be copied across an upgrade.
const format = version.Fourth

const headTag = 0

// An Item is what a posting has that the one before it in its run does not imply.
type Item struct {
	Payment    domain.PaymentID
	Remittance domain.Remittance
	Amount     int64
}

// A List is items, one after another.
type List []byte

// With appends an item. An opening balance has no payment.
func (l List) With(payment *domain.PaymentID, remittance domain.Remittance, amount int64) List {
	start := len(l)
	c := codec.Writer(append(l, 0))
	c.Version = format
	codec.Int(c, &amount)
	if payment != nil {
		remittance.Fields(c)
		payment.Fields(c)
	}
	l = c.Buffer()
	length := len(l) - start - 1
	if length < 0x80 {
		l[start] = byte(length)
		return l
	}
	return slices.Replace(l, start, start+1, binary.AppendUvarint(nil, uint64(length))...)
}

// cutItem returns the first item without its length, and what follows it. The item is empty if there is none.
func cutItem(b []byte) (item, rest []byte) {
	length, n := binary.Uvarint(b)
	if n <= 0 || length == headTag || length > uint64(len(b)-n) {
		return nil, b
	}
	return b[n : n+int(length)], b[n+int(length):]
}

func readItem(item []byte, payment *domain.PaymentID, remittance *domain.Remittance, amount *int64) error {
	c := codec.Reader(item)
	c.Version = format
	codec.Int(c, amount)
	*remittance = ""
	if len(c.Buffer()) == 0 {
		*payment = domain.PaymentID{}
		return c.Err()
	}
	remittance.Fields(c)
	payment.Fields(c)
	return c.Err()
}

// Next reads the first item, and returns the others.
func (l List) Next(into *Item) (List, error) {
	item, rest := cutItem(l)
	return rest, readItem(item, &into.Payment, &into.Remittance, &into.Amount)
}

// Items yields each item, in the same memory. It stops at one that is malformed, which is for a checksum to find.
func (l List) Items() iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		var item Item
		for rest, err := l.Next(&item); err == nil && yield(&item); {
			rest, err = rest.Next(&item)
		}
	}
}

// A Stretch is some items, and what can be known of them without decoding their ids.
type Stretch struct {
	List  List
	Count uint64
	Sum   domain.Sum
	// Remits says that some have a remittance.
	Remits bool
}

// Cut returns up to so many items, and what follows them. It stops at anything that is not an item.
func (l List) Cut(most uint64) (s Stretch, rest List) {
	rest = l
	for s.Count < most {
		item, after := cutItem(rest)
		amount, n := binary.Varint(item)
		if n <= 0 {
			break
		}
		s.Count++
		s.Sum = s.Sum.Plus(domain.SumOf(amount))
		s.Remits = s.Remits || n < len(item) && item[n] != 0
		rest = after
	}
	s.List = l[:len(l)-len(rest)]
	return s, rest
}
