package segment

import (
	"bytes"
	"fmt"
	"io"
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// A Segment is one that is open for reading. Any number of goroutines may use it at once.
// It keeps no block in memory, and has nothing to close: the io.ReaderAt stays the caller's.
//
// A method that yields rows yields an error last, if at all. What came before it is right, but not all there is.
type Segment struct {
	Summary
	table table
	bytes *io.SectionReader
}

// Open opens a file of so many bytes, with one read of its end. It cannot know that
// this is the segment that was wanted: compare its Hash with the one that is expected.
func Open(r io.ReaderAt, size int64) (*Segment, error) {
	s := &Segment{bytes: io.NewSectionReader(r, 0, size)}
	if err := s.table.open(r, size, &s.Summary); err != nil {
		return nil, err
	}
	return s, nil
}

// Bytes returns the whole file, unchecked.
func (s *Segment) Bytes() *io.SectionReader { return io.NewSectionReader(s.bytes, 0, s.bytes.Size()) }

// Payment returns the row of the payment with a key, if the segment has it.
func (s *Segment) Payment(key []byte) (row []byte, found bool, err error) {
	if !s.MayHavePayment(key) {
		return nil, false, nil
	}
	c := s.table.cursor()
	defer c.close()
	row, found, err = c.get(append([]byte{paymentRows}, key...))
	return bytes.Clone(row), found, err
}

// AllPayments yields the payments in order of key. The slices of each are good until the next.
func (s *Segment) AllPayments() iter.Seq2[Payment, error] {
	return func(yield func(Payment, error) bool) {
		for r, err := range s.table.scan([]byte{paymentRows}, []byte{paymentRows + 1}) {
			if err != nil {
				yield(Payment{}, err)
				return
			}
			if !yield(Payment{r.key[1:], r.value}, nil) {
				return
			}
		}
	}
}

// Posting returns the posting with a number, which must be one for which HasPosting is true.
func (s *Segment) Posting(number uint64) (Posting, error) {
	if !s.HasPosting(number) {
		return Posting{}, fmt.Errorf("posting %d is not among the %d from %d", number, s.Postings, s.FirstPosting)
	}
	r := s.postingReader()
	defer r.close()
	return r.read(number)
}

// PostingsAfter yields every posting with a number above the given one, in order.
func (s *Segment) PostingsAfter(number uint64) iter.Seq2[Posting, error] {
	return func(yield func(Posting, error) bool) {
		r := s.postingReader()
		defer r.close()
		for place := s.placeAfter(number); place < s.Postings; place++ {
			p, err := r.read(s.FirstPosting + place)
			if !yield(p, err) || err != nil {
				return
			}
		}
	}
}

// AllPages yields the postings as Write takes them. Each page is good until the next.
func (s *Segment) AllPages() iter.Seq2[packed.Page, error] {
	if s.Version < version.Fourth {
		return packed.Pages(s.PostingsAfter(0))
	}
	return func(yield func(packed.Page, error) bool) {
		for r, err := range s.table.scan([]byte{postingPages}, []byte{postingPages + 1}) {
			if !yield(r.value, err) {
				return
			}
		}
	}
}

// MemberPostingsAfter yields one member's postings with a number above the given one, in order.
// The cost is in proportion to how many are taken, however many others lie between them.
func (s *Segment) MemberPostingsAfter(member domain.MemberID, number uint64) iter.Seq2[Posting, error] {
	return s.indexed(byMember, uint64(member), number)
}

// ReferencedAfter is MemberPostingsAfter for those that have a reference, and the few others that share its hash. It yields nothing in version 1.
func (s *Segment) ReferencedAfter(member domain.MemberID, reference string, number uint64) iter.Seq2[Posting, error] {
	return s.indexed(byReference, domain.ReferenceKey(member, reference), number)
}

func (s *Segment) indexed(index byte, group, number uint64) iter.Seq2[Posting, error] {
	return func(yield func(Posting, error) bool) {
		r := s.postingReader()
		defer r.close()
		for place, err := range s.places(index, group, s.placeAfter(number)) {
			var p Posting
			if err == nil {
				p, err = r.read(s.FirstPosting + uint64(place))
			}
			if !yield(p, err) || err != nil {
				return
			}
		}
	}
}

// NewestAtOrBefore returns the highest-numbered of an account's postings whose time is not after t, if the segment has one.
func (s *Segment) NewestAtOrBefore(account domain.AccountID, t domain.WallTime) (p Posting, found bool, err error) {
	for place, err := range s.places(byAccount, uint64(account), newestFirst(t)) {
		if err == nil {
			p, err = s.Posting(s.FirstPosting + uint64(place))
		}
		return p, err == nil, err
	}
	return Posting{}, false, nil
}

// Verify reads the whole segment. It checks that the rows have the Summary, Hash
// included, and that the indexes are those of the rows. It takes as much memory as Write.
func (s *Segment) Verify() error { return s.VerifyWith(s.AllPages(), s.AllPayments()) }

// VerifyWith is Verify for a caller that wants to see the rows pass. They must be the segment's own.
func (s *Segment) VerifyWith(postings iter.Seq2[packed.Page, error], payments iter.Seq2[Payment, error]) error {
	stored := s.table.cursor()
	defer stored.close()
	compare := func(key, value []byte) error {
		r, err := stored.next()
		if err == nil && !(bytes.Equal(r.key, key) && bytes.Equal(r.value, value)) {
			return damaged("what is stored at key %x does not follow from the rows", key)
		}
		return err
	}
	summary, err := build(compare, s.Version, postings, payments)
	if err != nil {
		return err
	}
	if err := compare(nil, nil); err != nil { // the table must end here
		return err
	}
	if !bytes.Equal(codec.Append(nil, &summary), codec.Append(nil, &s.Summary)) {
		return damaged("the rows have the summary %+v, and the trailer has %+v", summary, s.Summary)
	}
	return nil
}

// placeAfter returns the place of the first posting with a higher number, or how many there are.
func (s *Segment) placeAfter(number uint64) uint64 {
	if number < s.FirstPosting {
		return 0
	}
	return min(number-s.FirstPosting+1, s.Postings)
}

// A postingReader reads postings in rising order of number, and no block twice.
type postingReader struct {
	*cursor
	first   uint64
	version version.Number
	page    []Posting // the present one
}

func (s *Segment) postingReader() *postingReader {
	return &postingReader{cursor: s.table.cursor(), first: s.FirstPosting, version: s.Version, page: make([]Posting, 0, packed.PageSize)}
}

func (r *postingReader) read(number uint64) (Posting, error) {
	place := (number - r.first) % packed.PageSize
	if len(r.page) == 0 || r.page[0].Number != number-place {
		value, _, err := r.get(pageKey((number - r.first) / packed.PageSize))
		if err != nil {
			return Posting{}, err
		}
		if err := r.decode(value); err != nil {
			r.page = r.page[:0]
		}
	}
	if place >= uint64(len(r.page)) || r.page[place].Number != number {
		return Posting{}, damaged("posting %d is not in its page", number)
	}
	return r.page[place], nil
}

func (r *postingReader) decode(page []byte) (err error) {
	r.page = r.page[:0]
	if r.version >= version.Fourth {
		r.page, err = packed.Page(page).Unpack(r.page)
		return err
	}
	all, one := codec.Reader(page), codec.Reader(nil)
	one.Version = r.version
	for len(all.Buffer()) > 0 && err == nil {
		var encoded []byte
		all.Bytes(&encoded)
		one.Reset(encoded)
		r.page = append(r.page, Posting{})
		r.page[len(r.page)-1].Fields(one)
		err = one.Err()
	}
	return err
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}
