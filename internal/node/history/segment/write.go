package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

const (
	// MaxPostings bounds the memory that writing takes, since the indexes are sorted there.
	// Payments take next to none.
	MaxPostings = 4 << 20
	// maxKey bounds a payment's key, and so the trailer.
	maxKey = 255
)

// Write writes a segment of postings with consecutive numbers, and of payments in order of key. All pages but the last must be full.
// It takes all the postings first, and keeps no slice that it is given. The same rows give the
// same bytes. After an error, what was written is not a segment. Syncing is left to the caller.
func Write(w io.Writer, at version.Number, postings iter.Seq2[packed.Page, error], payments iter.Seq2[Payment, error]) (summary Summary, err error) {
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
func build(set setFunc, at version.Number, postings iter.Seq2[packed.Page, error], payments iter.Seq2[Payment, error]) (Summary, error) {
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

func (b *builder) addPostings(pages iter.Seq2[packed.Page, error]) error {
	for page, err := range pages {
		if err == nil {
			err = b.addPage(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *builder) addPage(page packed.Page) error {
	before := b.Postings
	for run, err := range page.Runs() {
		switch {
		case err != nil:
			return damaged("the page after %d postings: %v", before, err)
		case b.Postings == 0:
			b.FirstPosting = run.Number
			b.Earliest = run.At
			b.Latest = run.At
		case run.Number != b.FirstPosting+b.Postings:
			return damaged("posting %d follows posting %d", run.Number, b.FirstPosting+b.Postings-1)
		case b.Postings+run.Count > MaxPostings:
			return fmt.Errorf("more than %d postings", MaxPostings)
		}
		b.Postings += run.Count
		b.Earliest = min(b.Earliest, run.At)
		b.Latest = max(b.Latest, run.At)
		b.index.add(run)
	}
	if count := b.Postings - before; before%packed.PageSize != 0 || count == 0 || count > packed.PageSize {
		return damaged("a page of %d postings follows the first %d", count, before)
	}
	stored, err := b.hasher.addPage(page)
	if err != nil {
		return err
	}
	return b.set(pageKey(before/packed.PageSize), stored)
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
