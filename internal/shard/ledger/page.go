package ledger

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A Page is a row of postings.
type Page []domain.Posting

// Fields reads into the page's own memory, if that has room.
func (p *Page) Fields(c *codec.Coder) {
	codec.Resize(c, (*[]domain.Posting)(p))
	before := &noPosting
	for i := range *p {
		posting := &(*p)[i]
		if c.Version < version.Second {
			posting.Fields(c)
		} else {
			fieldsAfter(c, posting, before)
		}
		before = posting
	}
}

var noPosting domain.Posting

// These bits say in what a posting does not follow from the one before it.
const (
	newPayment uint8 = 1 << iota
	newSetting       // any of the fields that a whole entry's postings usually share
)

// fieldsAfter leaves out what a posting repeats of the one before, which is half of its bytes.
func fieldsAfter(c *codec.Coder, p, before *domain.Posting) {
	var news uint8
	if c.Reading() {
		*p = *before
		p.Number++
	}
	if p.Payment != before.Payment || p.Remittance != before.Remittance {
		news |= newPayment
	}
	if p.Number != before.Number+1 || p.Act != before.Act || p.Period != before.Period || p.Currency != before.Currency || p.At != before.At || p.SetBack != before.SetBack {
		news |= newSetting
	}
	codec.Uint(c, &news)
	if news&newPayment != 0 {
		p.Payment.Fields(c)
		p.Remittance.Fields(c)
	}
	if news&newSetting != 0 {
		codec.Uint(c, &p.Number)
		codec.Uint(c, &p.Act)
		codec.Uint(c, &p.Period)
		c.Three((*[3]byte)(&p.Currency))
		codec.Int(c, &p.At)
		codec.Int(c, &p.SetBack)
	}
	codec.Uint(c, &p.Previous)
	codec.Uint(c, &p.Account)
	codec.Uint(c, &p.Owner)
	codec.Int(c, &p.Amount)
	p.Balance.Fields(c)
}
