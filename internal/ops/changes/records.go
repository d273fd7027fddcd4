package changes

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// records are the payments of two cuts, sorted by id on the disk. A key is an id, the number of a cut, and one of the kinds below.
type records struct {
	db  *pebble.DB
	dir string
}

const (
	aRecord byte = iota
	// A record lacks its period. Its debit's posting has that or, if there is none yet, the decision's place on its link does.
	aPeriod
)

// maxBatch bounds what each shard has in memory.
const maxBatch = 4 << 20

// gatherRecords leaves out the segments that both cuts have.
func gatherRecords(ctx context.Context, in replay.Scratch, cuts [2]*cut) (*records, error) {
	dir, err := os.MkdirTemp(in.Dir, "records-")
	if err != nil {
		return nil, err
	}
	db, err := in.OpenSorter(dir)
	if err != nil {
		return nil, err
	}
	var parts []*part
	for side, c := range cuts {
		for _, m := range c.shards {
			p := &part{machine: m, snapshot: m.Snapshot(), side: byte(side), sharding: c.sharding(), db: db}
			defer p.snapshot.View.Close()
			parts = append(parts, p)
		}
	}
	r := &records{db, dir}
	if err := inParallel(len(parts), func(i int) error { return parts[i].gather(ctx, sharedSegments(parts, parts[i])) }); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *records) close() {
	_ = r.db.Close() // nothing is kept
	_ = os.RemoveAll(r.dir)
}

// A part is one shard of one cut.
type part struct {
	*machine
	snapshot *replay.Snapshot
	side     byte
	sharding domain.Sharding

	db    *pebble.DB
	batch *pebble.Batch
	key   []byte
}

// sharedSegments returns how many of its first segments a part has in common with all that may have its payments, in either cut.
func sharedSegments(parts []*part, of *part) uint64 {
	first, last := parts[0], parts[len(parts)-1]
	if first.side == last.side {
		return 0
	}
	coarser := first.sharding
	coarser.Count = min(coarser.Count, last.sharding.Count)
	shared := uint64(math.MaxUint64)
	for _, p := range parts {
		if coarser.Forebear(p.Source.Shard) == coarser.Forebear(of.Source.Shard) {
			n := uint64(0)
			for n < min(p.Catalogue.Sealed.Number, of.Catalogue.Sealed.Number) && p.segment(n+1).Hash == of.segment(n+1).Hash {
				n++
			}
			shared = min(shared, n)
		}
	}
	return shared
}

func (p *part) segment(number uint64) shard.Segment { return shard.SegmentOn(p.snapshot.View, number) }

func (p *part) gather(ctx context.Context, shared uint64) error {
	p.batch = p.db.NewBatch()
	for id, period := range p.CommitsOnTheirWay() {
		p.notePeriod(id, period)
	}
	var page ledger.Page
	if recent := p.Ledger.Recent(); recent.Count >= recent.First() { // the last page has no row until it is full
		p.notePostings(recent.Page(recent.Count, nil)...)
	}
	err := p.snapshot.Rows(func(key, value []byte) {
		switch rows.Table(key[0]) {
		case rows.Open, rows.Late, rows.Settled:
			p.noteRecord(value)
		case rows.Postings:
			rows.Decode(key, value, &page)
			p.notePostings(page...)
		}
	})
	for number := shared + 1; err == nil && number <= p.Catalogue.Sealed.Number; number++ {
		err = errors.Join(ctx.Err(), p.gatherSegment(p.segment(number)))
	}
	if err != nil {
		return fmt.Errorf("read the history of shard %d: %w", p.Source.Shard, err)
	}
	return p.batch.Commit(pebble.NoSync)
}

func (p *part) gatherSegment(g shard.Segment) error {
	content, err := p.snapshot.Segment(&g)
	if err != nil {
		return err
	}
	s, err := segment.Open(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	for payment, err := range s.AllPayments() {
		if err != nil {
			return err
		}
		if !shard.IsSealedAct(payment.Key) {
			p.noteRecord(payment.Row)
		}
	}
	for posting, err := range s.PostingsAfter(0) {
		if err != nil {
			return err
		}
		p.notePostings(posting)
	}
	return nil
}

// noteRecord passes over one that a split has left on the half that does not own it.
func (p *part) noteRecord(row []byte) {
	var id domain.PaymentID
	id.Fields(rows.Reader(row)) // a record begins with its id, and an open payment's row with its record
	if p.sharding.Owner(domain.BucketOfAccount(id.Anchor)) == p.Source.Shard {
		p.set(id, aRecord, row)
	}
}

func (p *part) notePostings(postings ...domain.Posting) {
	for _, posting := range postings {
		if posting.Amount < 0 && posting.Act == 0 {
			p.notePeriod(posting.Payment, posting.Period)
		}
	}
}

func (p *part) notePeriod(id domain.PaymentID, period domain.Period) {
	p.set(id, aPeriod, binary.BigEndian.AppendUint32(nil, uint32(period)))
}

// set panics with a rows.Failure, as a machine does.
func (p *part) set(id domain.PaymentID, kind byte, value []byte) {
	p.key = append(id.AppendKey(p.key[:0]), p.side, kind)
	_ = p.batch.Set(p.key, value, nil) // it only appends to memory
	if p.batch.Len() < maxBatch {
		return
	}
	if err := p.batch.Commit(pebble.NoSync); err != nil {
		panic(rows.Failure{Err: err})
	}
	p.batch = p.db.NewBatch()
}

// each visits, in the order of their ids, each payment's last change in the first cut and in the second.
func (r *records) each(visit func(was, is shard.Change) error) (err error) {
	it, err := r.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	it.First()
	for it.Valid() {
		var changes [2]shard.Change
		id := bytes.Clone(it.Key()[:len(it.Key())-2])
		for ; it.Valid() && bytes.HasPrefix(it.Key(), id); it.Next() {
			c := &changes[it.Key()[len(id)]]
			if it.Key()[len(id)+1] == aPeriod {
				c.Period = domain.Period(binary.BigEndian.Uint32(it.Value()))
				continue
			}
			record := new(commit.Record)
			record.Fields(rows.Reader(bytes.Clone(it.Value())))
			if record.State != domain.Pending {
				*c = shard.Change{Record: record, State: record.State}
			}
		}
		if err := visit(changes[0], changes[1]); err != nil {
			return err
		}
	}
	return nil
}
