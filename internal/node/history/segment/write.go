package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const (
	// MaxPostings bounds the memory that writing takes, since the indexes are sorted there.
	// Payments take next to none.
	MaxPostings = 4 << 20
	// maxKey bounds a payment's key, and so the trailer.
	maxKey = 255
)

// Write writes a segment of postings with consecutive numbers, and of payments in order of key.
// It takes all the postings first, and keeps no slice that it is given. The same rows give the
// same bytes. After an error, what was written is not a segment. Syncing is left to the caller.
func Write(w io.Writer, at version.Number, postings iter.Seq2[Posting, error], payments iter.Seq2[Payment, error]) (summary Summary, err error) {
	table := newTableWriter(w)
	func() {
		// An unclosed table leaves a goroutine behind, and the store's iterators fail by panicking.
		defer func() { err = errors.Join(err, table.Close()) }()
		summary, err = build(table.Set, at, postings, payments)
	}()
	if err == nil {
		err = table.writeTrailer(&summary)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("writing a segment: %w", err)
	}
	return summary, nil
}

// A setFunc takes the next key of a table, and its value.
type setFunc func(key, value []byte) error

type builder struct {
	Summary
	set    setFunc
	hasher *Hasher
	index  indexer
}

// build turns rows into the keys and values of a table, for Write to store or for Verify to compare.
func build(set setFunc, at version.Number, postings iter.Seq2[Posting, error], payments iter.Seq2[Payment, error]) (Summary, error) {
	b := builder{Summary: Summary{Version: at}, set: set, hasher: NewHasher(at)}
	if err := b.addPostings(postings); err != nil {
		return Summary{}, err
	}
	if err := b.addPayments(payments); err != nil {
		return Summary{}, err
	}
	if err := writeIndex(set, byMember, b.index.memberEntries); err != nil {
		return Summary{}, err
	}
	if err := writeIndex(set, byAccount, b.index.accountEntries); err != nil {
		return Summary{}, err
	}
	if at >= version.Second {
		if err := writeIndex(set, byReference, b.index.referenceEntries()); err != nil {
			return Summary{}, err
		}
	}
	b.Hash = b.hasher.Sum()
	return b.Summary, nil
}

func (b *builder) addPostings(postings iter.Seq2[Posting, error]) error {
	var page []byte
	setPage := func() error { return b.set(pageKey((b.Postings-1)/postingsPerPage), page) }
	for p, err := range postings {
		switch {
		case err != nil:
			return err
		case b.Postings == 0:
			b.FirstPosting = p.Number
			b.Earliest = p.At
			b.Latest = p.At
		case p.Number != b.FirstPosting+b.Postings:
			return fmt.Errorf("posting %d follows posting %d", p.Number, b.FirstPosting+b.Postings-1)
		case b.Postings == MaxPostings:
			return fmt.Errorf("more than %d postings", MaxPostings)
		}
		b.Postings++
		b.Earliest = min(b.Earliest, p.At)
		b.Latest = max(b.Latest, p.At)
		b.index.add(&p)
		page = appendWithLength(page, b.hasher.addPosting(&p))
		if b.Postings%postingsPerPage == 0 {
			if err := setPage(); err != nil {
				return err
			}
			page = page[:0]
		}
	}
	if len(page) == 0 {
		return nil
	}
	return setPage()
}

func (b *builder) addPayments(payments iter.Seq2[Payment, error]) error {
	key := []byte{paymentRows}
	for p, err := range payments {
		switch {
		case err != nil:
			return err
		case len(p.Key) > maxKey:
			return fmt.Errorf("a payment's key has %d bytes", len(p.Key))
		case b.Payments == 0:
			b.FirstKey = bytes.Clone(p.Key)
		case bytes.Compare(p.Key, b.LastKey) <= 0:
			return fmt.Errorf("payment %x follows payment %x", p.Key, b.LastKey)
		}
		b.Payments++
		b.hasher.AddPayment(p)
		key = append(key[:1], p.Key...)
		b.LastKey = key[1:]
		if err := b.set(key, p.Row); err != nil {
			return err
		}
	}
	return nil
}
