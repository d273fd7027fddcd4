// Package segment is the file in which a piece of one shard's history is sealed: a run of
// consecutive postings, and a set of settled payments. A segment never changes.
//
// The file is a sorted table (Pebble's sstable) and then a trailer. The table has:
//
//	'j' page                postings, in pages of consecutive numbers
//	'p' key                 a payment's row
//	'x' member, number      a page of the index by member
//	'y' account, time       a page of the index by account
//	'z' key, number     from version 2, a page of the index by owner and reference
//
// Invariant (durability): every byte that an answer depends on is under a checksum, which is
// checked at each read. So damage gives an error, and never a wrong row or "there is none".
//
// The package opens no file, and reads and writes only on its caller's goroutine.
// journal/segments.md says why it is not Parquet.
package segment

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// ErrDamaged means that the bytes were read, and are not those that were written: another copy
// is needed. A failure to read is returned as the io.ReaderAt gave it, and is not ErrDamaged.
var ErrDamaged = errors.New("damaged segment")

// A Posting is the ledger's.
type Posting = domain.Posting

// A Payment is a settled payment, or a member's act under a key that no payment has. A segment does not look inside its key or its row.
type Payment struct {
	Key []byte // as domain.PaymentID.AppendKey makes it
	Row []byte
}

// A Summary says what a segment holds. It depends only on the rows and the version,
// so it is the same on every replica, whatever the bytes of their files.
type Summary struct {
	Version version.Number // of the postings' encoding

	// The postings are numbered from FirstPosting, which is 0 if there are none.
	FirstPosting, Postings uint64
	// Earliest and Latest bound their times, which need not be in order.
	Earliest, Latest domain.WallTime

	Payments          uint64
	FirstKey, LastKey []byte

	Hash Hash
}

func (s *Summary) Fields(c *codec.Coder) {
	codec.Uint(c, &s.Version)
	codec.Uint(c, &s.FirstPosting)
	codec.Uint(c, &s.Postings)
	codec.Int(c, &s.Earliest)
	codec.Int(c, &s.Latest)
	codec.Uint(c, &s.Payments)
	c.Bytes(&s.FirstKey)
	c.Bytes(&s.LastKey)
	c.Fixed(s.Hash[:])
}

// HasPosting reports whether the segment has the posting with a number.
func (s *Summary) HasPosting(number uint64) bool {
	return number >= s.FirstPosting && number-s.FirstPosting < s.Postings
}

// MayHavePayment reports whether a key is between the segment's first and last.
func (s *Summary) MayHavePayment(key []byte) bool {
	return s.Payments > 0 && bytes.Compare(s.FirstKey, key) <= 0 && bytes.Compare(key, s.LastKey) <= 0
}

// Each key of the table begins with one of these. They are written in this order.
const (
	postingPages byte = 'j'
	paymentRows  byte = 'p'
	byMember     byte = 'x'
	byAccount    byte = 'y'
	byReference  byte = 'z'
)

// pageKey is that of packed.PageSize postings. From version 4 they are a packed.Page, and before that each follows its length.
func pageKey(page uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), postingPages), page)
}
