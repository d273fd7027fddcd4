package history

import (
	"bytes"
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Postings and Payments are a segment's rows, in order.
type (
	Postings = iter.Seq2[packed.Page, error]
	Payments = iter.Seq2[segment.Payment, error]
)

// RowsOf returns a segment's rows from a disk that has yet to delete them.
func RowsOf(disk rows.RangeDisk, its shard.SegmentRows) (Postings, Payments) {
	var s sealer
	return s.postings(disk, its), s.payments(disk, its)
}

// Tallied returns the same rows, and adds each to a tally as it passes. The lineage is the segment's.
func Tallied(tally *shard.Tally, lineage shard.Lineage, postings Postings, payments Payments) (Postings, Payments) {
	var record commit.Record
	reader := rows.NewDecoder(codec.SlabOf[domain.Leg](domain.MaxLegs), codec.SlabOf[domain.TerminalID](domain.MaxVoters))
	addPage := func(page packed.Page) {
		for run, err := range page.Runs() {
			if err == nil { // whoever takes the page finds that too
				tally.AddRun(run, lineage.Counts(run.Account))
			}
		}
	}
	addPayment := func(p segment.Payment) {
		if bytes.Equal(p.Key, shard.LineageKey) {
			return
		}
		if shard.IsSealedAct(p.Key) {
			tally.Acts++
			return
		}
		record = commit.Record{}
		reader.Decode(p.Key, p.Row, &record)
		if lineage.Counts(record.ID.Anchor) {
			tally.AddPayment(&record)
		}
	}
	return watched(postings, addPage), watched(payments, addPayment)
}

func watched[Row any](all iter.Seq2[Row, error], see func(Row)) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for row, err := range all {
			if err == nil {
				see(row)
			}
			if !yield(row, err) {
				return
			}
		}
	}
}
