// Package export turns segments into Parquet files with plain columns, so that DuckDB, Spark
// or a warehouse can query history without touching the cluster.
package export

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	machine "github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// These types are the columns. Amounts are in a currency's smallest unit, and times are in UTC,
// to the microsecond, which is the finest unit that Spark has.
// An optional column is null where the value is zero. Its field is a pointer, since the library can lose the nulls of any other.

type posting struct {
	Shard    uint32  `parquet:"shard,dict"`
	Number   uint64  `parquet:"number,delta"`
	Previous *uint64 `parquet:"previous,optional"` // the number of the account's posting before this one
	Payment  *string `parquet:"payment,optional"`  // null for an opening balance
	Act      *uint64 `parquet:"act,optional"`      // null for any other posting
	Period   *uint32 `parquet:"period,optional"`   // of settlement; null for an opening balance
	Account  uint64  `parquet:"account"`
	Owner    uint32  `parquet:"owner,dict"`
	Amount   int64   `parquet:"amount"`
	Currency string  `parquet:"currency,dict"`

	Reference *string `parquet:"reference,optional"`
	Refunds   *string `parquet:"refunds,optional"`

	Balance  [16]byte `parquet:"balance,decimal(0:38)"` // after this posting
	PostedAt int64    `parquet:"posted_at,timestamp(microsecond)"`
}

type payment struct {
	Shard          uint32  `parquet:"shard,dict"`
	ID             string  `parquet:"id"`
	State          string  `parquet:"state,dict"`
	Reason         *string `parquet:"reason,optional,dict"`
	Culprit        *string `parquet:"culprit,optional"`
	CulpritAccount *uint64 `parquet:"culprit_account,optional"`

	Legs   []leg    `parquet:"legs,list"` // as captured, and none if the id was cancelled before it was proposed
	Fences []fence  `parquet:"fences,list"`
	Voters []string `parquet:"voters,list"`
	Memo   *string  `parquet:"memo,optional"`

	Proposer  string  `parquet:"proposer"`
	Reference *string `parquet:"reference,optional"`
	Refunds   *string `parquet:"refunds,optional"`

	ProposedAt *int64 `parquet:"proposed_at,optional,timestamp(microsecond)"`
	Deadline   *int64 `parquet:"deadline,optional,timestamp(microsecond)"`
	DecidedAt  *int64 `parquet:"decided_at,optional,timestamp(microsecond)"`
	SettledAt  *int64 `parquet:"settled_at,optional,timestamp(microsecond)"`

	Details     *string `parquet:"details,optional"` // in base64
	DeclineCode *string `parquet:"decline_code,optional"`
}

type leg struct {
	Account  uint64  `parquet:"account"`
	Amount   int64   `parquet:"amount"`
	Currency string  `parquet:"currency,dict"`
	Signer   *string `parquet:"signer,optional"`
}

type fence struct {
	Resource string `parquet:"resource"`
	Token    uint64 `parquet:"token"`
	Holder   string `parquet:"holder"`
}

// Postings writes the postings of one of a shard's segments as a Parquet file. After an error, what was written is not one.
func Postings(w io.Writer, shard domain.ShardID, s *segment.Segment) error {
	return exported(nil).writeRest(w, shard, s)
}

// writeRest is Postings for those that are not exported yet.
func (e exported) writeRest(w io.Writer, shard domain.ShardID, s *segment.Segment) error {
	lineage, err := lineageOf(s)
	if err != nil {
		return err
	}
	postings := func(yield func(segment.Posting, error) bool) {
		for p, err := range s.PostingsAfter(0) {
			if (err != nil || !e.has(lineage.Maker(shard, p.Number), p.Number)) && !yield(p, err) {
				return
			}
		}
	}
	return write(w, postings, func(p segment.Posting) (posting, error) {
		row := posting{Shard: uint32(lineage.Maker(shard, p.Number)), Number: p.Number,
			Previous: orNull(p.Previous), Payment: textOrNull(p.Payment), Act: orNull(p.Act), Period: orNull(uint32(p.Period)),
			Account: uint64(p.Account), Owner: uint32(p.Owner), Amount: p.Amount, Currency: p.Currency.String(), PostedAt: micros(p.At)}
		row.Reference, row.Refunds = purpose(p.Remittance)
		high, low := p.Balance.Halves()
		binary.BigEndian.PutUint64(row.Balance[:], uint64(high))
		binary.BigEndian.PutUint64(row.Balance[8:], low)
		return row, nil
	})
}

// Payments does the same for the segment's payments.
func Payments(w io.Writer, shard domain.ShardID, s *segment.Segment) error {
	lineage, err := lineageOf(s)
	if err != nil {
		return err
	}
	payments := func(yield func(*commit.Record, error) bool) {
		for p, err := range s.AllPayments() {
			if machine.IsSealedAct(p.Key) {
				return
			}
			r := new(commit.Record)
			if err == nil {
				err = rows.Reader(p.Row).All(r)
			}
			if err != nil {
				err = fmt.Errorf("payment %x: %w", p.Key, err)
			}
			if (err != nil || lineage.Counts(r.ID.Anchor)) && !yield(r, err) {
				return
			}
		}
	}
	return write(w, payments, func(r *commit.Record) (payment, error) {
		row := payment{Shard: uint32(shard), ID: r.ID.String(), State: r.Outcome.Word(), Reason: textOrNull(r.Reason),
			Culprit: textOrNull(r.Culprit), CulpritAccount: orNull(uint64(r.Account)), Memo: orNull(r.Terms.Memo),
			ProposedAt: orNull(micros(r.Proposed)), Deadline: orNull(micros(r.Deadline)),
			DecidedAt: orNull(micros(r.Decided)), SettledAt: orNull(micros(r.Settled))}
		row.DeclineCode = textOrNull(r.DeclineCode)
		row.Details = orNull(base64.StdEncoding.EncodeToString([]byte(r.Terms.Details)))
		row.Proposer = r.Terms.Proposer.String()
		row.Reference, row.Refunds = purpose(r.Terms.Remittance)
		for _, l := range r.Posted() {
			row.Legs = append(row.Legs, leg{uint64(l.Account), l.Amount, l.Currency.String(), textOrNull(l.Signer)})
		}
		for _, f := range r.Terms.Fences {
			row.Fences = append(row.Fences, fence{f.Resource.String(), uint64(f.Token), f.Holder.String()})
		}
		for _, voter := range r.Terms.Voters {
			row.Voters = append(row.Voters, voter.String())
		}
		return row, nil
	})
}

func micros(t domain.WallTime) int64 { return time.Duration(t).Microseconds() }

func purpose(r domain.Remittance) (reference, refunds *string) {
	p := r.Purpose()
	if p.Refunds != nil {
		refunds = new(p.Refunds.String())
	}
	return orNull(p.Reference), refunds
}

func orNull[T comparable](v T) *T {
	var zero T
	if v == zero {
		return nil
	}
	return new(v)
}

func textOrNull[T interface {
	comparable
	fmt.Stringer
}](v T) *string {
	var zero T
	if v == zero {
		return nil
	}
	return new(v.String())
}

// rowsPerGroup bounds the memory that an export takes. The library is much quicker with rowsPerWrite at a time than with one.
const rowsPerGroup, rowsPerWrite = 128 << 10, 256

func fileOptions() []parquet.WriterOption {
	return []parquet.WriterOption{parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowsPerGroup), parquet.KeyValueMetadata(nullsKey, "exact")}
}

func write[From, To any](w io.Writer, source iter.Seq2[From, error], convert func(From) (To, error)) error {
	file := parquet.NewGenericWriter[To](w, fileOptions()...)
	batch := make([]To, 0, rowsPerWrite)
	for from, err := range source {
		var row To
		if err == nil {
			row, err = convert(from)
		}
		batch = append(batch, row)
		if err == nil && len(batch) == rowsPerWrite {
			_, err = file.Write(batch)
			batch = batch[:0]
		}
		if err != nil {
			return fmt.Errorf("exporting to Parquet: %w", err)
		}
	}
	_, err := file.Write(batch)
	return errors.Join(err, file.Close())
}
