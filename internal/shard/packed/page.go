package packed

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// PageSize is how many postings a full page has.
const PageSize = 32

// A Page is runs, one after another.
type Page []byte

func (p *Page) Fields(c *codec.Coder) { c.Bytes((*[]byte)(p)) }

// A Head is all of a posting but its item.
type Head struct {
	Number, Previous, Act uint64
	Account               domain.AccountID
	Owner                 domain.MemberID
	Currency              domain.Currency
	Period                domain.Period
	Before                domain.Sum // the account's balance
	At                    domain.WallTime
	SetBack               time.Duration
}

// pass makes it the head of the posting that would follow so many, with such a sum.
func (h *Head) pass(count uint64, sum domain.Sum) {
	h.Before = h.Before.Plus(sum)
	h.Number += count
	h.Previous = h.Number - 1
}

// code writes or reads it, as it differs from the head that would have gone on from the last run. Reading changes that one in place.
// Most runs of an entry differ only in what belongs to their accounts.
func (h *Head) code(c *codec.Coder, next *Head) {
	c.Version = format
	alike := h.Number == next.Number && h.At == next.At && h.SetBack == next.SetBack && h.Act == next.Act && h.Currency == next.Currency && h.Period == next.Period
	distance := h.Number - h.Previous
	c.Bool(&alike)
	if !alike {
		codec.Since(c, &h.Number, next.Number)
		codec.Since(c, &h.At, next.At)
		codec.Int(c, &h.SetBack)
		codec.Uint(c, &h.Act)
		c.Three((*[3]byte)(&h.Currency))
		codec.Uint(c, &h.Period)
	}
	codec.Uint(c, &distance)
	h.Previous = h.Number - distance
	codec.Uint(c, &h.Account)
	codec.Uint(c, &h.Owner)
	h.Before.Fields(c)
}

// A Packer makes pages. It only appends, so what it has made so far is a page too. Its zero value is ready.
//
// Invariant: the same postings make the same bytes, whether they are added singly or in stretches. Replicas compare them.
type Packer struct {
	page Page
	next Head // of a posting that would go on from the last run
}

// Begin starts a page, in the spare room of some memory.
func (w *Packer) Begin(memory []byte) { *w = Packer{page: memory[len(memory):]} }

// Page returns the page so far.
func (w *Packer) Page() Page { return w.page }

// Add appends a posting.
func (w *Packer) Add(p *domain.Posting) {
	h, amount := &w.next, domain.SumOf(p.Amount)
	before := p.Balance.Minus(amount)
	follows := p.Account == h.Account && p.Previous == h.Previous && p.Number == h.Number && p.At == h.At && before == h.Before &&
		p.Period == h.Period && p.Owner == h.Owner && p.Currency == h.Currency && p.SetBack == h.SetBack && p.Act == h.Act
	if !follows || len(w.page) == 0 {
		next := *h
		*h = Head{p.Number, p.Previous, p.Act, p.Account, p.Owner, p.Currency, p.Period, before, p.At, p.SetBack}
		c := codec.Writer(append(w.page, headTag))
		h.code(c, &next)
		w.page = c.Buffer()
	}
	payment := &p.Payment
	if p.Act != 0 {
		payment = nil
	}
	w.page = Page(List(w.page).With(payment, p.Remittance, p.Amount))
	h.pass(1, amount)
}

// Extend appends postings that go on from the last run.
func (w *Packer) Extend(s *Stretch) {
	w.page = append(w.page, s.List...)
	w.next.pass(s.Count, s.Sum)
}

// A Run is postings that follow each other on one account. Its head is the first one's.
type Run struct {
	Head
	Stretch
}

// Last returns the number of its last posting.
func (r *Run) Last() uint64 { return r.Number + r.Count - 1 }

// Runs yields each run, in the same memory. If the page is malformed, it ends with an error.
func (page Page) Runs() iter.Seq2[*Run, error] {
	return func(yield func(*Run, error) bool) {
		var r Run
		for rest := List(page); len(rest) > 0; r.pass(r.Count, r.Sum) {
			tag, c := rest[0], codec.Reader(rest[1:])
			r.code(c, &r.Head)
			r.Stretch, rest = List(c.Buffer()).Cut(math.MaxUint64)
			if tag != headTag || r.Count == 0 {
				yield(nil, codec.ErrMalformed)
				return
			}
			if !yield(&r, nil) {
				return
			}
		}
	}
}

// Unpack appends a page's postings to a list.
func (page Page) Unpack(list []domain.Posting) ([]domain.Posting, error) {
	for run, err := range page.Runs() {
		if err == nil {
			list, err = run.Unpack(list)
		}
		if err != nil {
			return list, err
		}
	}
	return list, nil
}

// Unpack appends a run's postings to a list.
func (r *Run) Unpack(list []domain.Posting) ([]domain.Posting, error) {
	h := r.Head
	for item, rest := cutItem(r.List); len(item) > 0; item, rest = cutItem(rest) {
		list = slices.Grow(list, 1)[:len(list)+1]
		p := &list[len(list)-1]
		if err := readItem(item, &p.Payment, &p.Remittance, &p.Amount); err != nil {
			return list, err
		}
		p.Number = h.Number
		p.Previous = h.Previous
		p.Act = h.Act
		p.Account = h.Account
		p.Owner = h.Owner
		p.Currency = h.Currency
		p.Period = h.Period
		p.At = h.At
		p.SetBack = h.SetBack
		h.pass(1, domain.SumOf(p.Amount))
		p.Balance = h.Before
	}
	return list, nil
}

// Pack returns a page of postings.
func Pack(postings []domain.Posting) Page {
	var w Packer
	for i := range postings {
		w.Add(&postings[i])
	}
	return w.Page()
}

// Pages yields postings in pages, all but the last of which are full. Each is good until the next.
func Pages(postings iter.Seq2[domain.Posting, error]) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		var w Packer
		count := 0
		for p, err := range postings {
			if err != nil {
				yield(nil, err)
				return
			}
			w.Add(&p)
			count++
			if count%PageSize != 0 {
				continue
			}
			if !yield(w.Page(), nil) {
				return
			}
			w.Begin(w.Page()[:0])
		}
		if len(w.Page()) > 0 {
			yield(w.Page(), nil)
		}
	}
}

// Postings undoes Pages.
func Postings(pages iter.Seq2[Page, error]) iter.Seq2[domain.Posting, error] {
	return func(yield func(domain.Posting, error) bool) {
		var postings []domain.Posting
		for page, err := range pages {
			if err == nil {
				postings, err = page.Unpack(postings[:0])
			}
			if err != nil {
				yield(domain.Posting{}, err)
				return
			}
			for _, p := range postings {
				if !yield(p, nil) {
					return
				}
			}
		}
	}
}
