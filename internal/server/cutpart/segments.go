package cutpart

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// pieceSize is how much of a segment's file one call returns.
const pieceSize = 1 << 20

// live returns the rows that every replica has.
func (p Part) live() rows.Disk { return shard.Unsealed(p.Disk) }

// checkChain computes each link again, from the segment's row and the link before.
func (s *sums) checkChain() {
	var last shard.Segment
	rows.Load(s.Disk, rows.Segments, func(g *shard.Segment) {
		if g.Number != last.Number+1 || g.Chain != g.Link(last.Chain) {
			s.find("segment %d does not follow from segment %d in the chain of hashes", g.Number, last.Number)
		}
		last = *g
	})
	if sealed := shard.CatalogueOf(s.Disk).Sealed; last != sealed {
		s.find("the chain of hashes ends with segment %d at %x, and should with %d at %x", last.Number, last.Chain, sealed.Number, sealed.Chain)
	}
	s.Segments = last.Number
	s.Chain = last.Chain[:]
}

func (p Part) sealed(number uint64) (*shard.Segment, error) {
	g := shard.SegmentOn(p.Disk, number)
	if g.Number == 0 {
		return nil, malformed("segment")
	}
	return &g, nil
}

// sealedRows are a segment's, from wherever this replica has them.
type sealedRows struct {
	postings history.Postings
	payments iter.Seq2[segment.Payment, error]
	file     *segment.Segment // nil if they are still in the store
}

// readSegment lends a segment's rows. Until a replica has deleted them from its store, it may have no file.
func (p Part) readSegment(g *shard.Segment, read func(sealedRows) error) error {
	if g.Number > store.Collected(p.Disk) {
		postings, payments := history.RowsOf(p.Disk, shard.RowsBetween(shard.SegmentOn(p.Disk, g.Number-1), *g))
		return read(sealedRows{postings: postings, payments: payments})
	}
	return p.readFile(p.Lender, g, read)
}

func (p Part) readFile(from history.Lender, g *shard.Segment, read func(sealedRows) error) error {
	return from.Read(g, func(lent *segment.Segment) error {
		content := lent.Bytes()
		file, err := segment.Open(pacedFile{content, p.Pause}, content.Size())
		if err != nil {
			return err
		}
		return read(sealedRows{file.AllPages(), file.AllPayments(), file})
	})
}

type pacedFile struct {
	io.ReaderAt
	pause func() error
}

func (f pacedFile) ReadAt(into []byte, offset int64) (int, error) {
	if err := f.pause(); err != nil {
		return 0, err
	}
	return f.ReaderAt.ReadAt(into, offset)
}

// places returns those of the archive that have a copy of a segment. One that a request names must be among them.
func (p Part) places(number uint64, named string) (places []string, err error) {
	if p.Sources != nil {
		places, err = p.Sources.Places(number)
	}
	if err == nil && named != "" && !slices.Contains(places, named) {
		err = domain.Refuse(domain.NotFound, "this replica knows of no copy of segment %d in place %q", number, named)
	}
	return places, err
}

// CheckSegment computes a segment's hash and tally from one copy, and compares them with the chain's.
func (p Part) CheckSegment(in *pb.CheckSegmentRequest) (*pb.SegmentCheck, error) {
	g, err := p.sealed(in.Segment)
	if err != nil {
		return nil, err
	}
	var lacking []string
	if p.Sources != nil {
		lacking = p.Sources.Lacking(g.Number)
	}
	if slices.Contains(lacking, in.Place) {
		return &pb.SegmentCheck{Finding: "it has yet to be given a copy"}, nil
	}
	places, err := p.places(g.Number, in.Place)
	if err != nil {
		return nil, err
	}
	var tally shard.Tally
	check := func(r sealedRows) error {
		postings, payments := history.Tallied(&tally, shard.LineageOf(p.Disk).OfSegment(g.Number), r.postings, r.payments)
		if r.file != nil {
			return r.file.VerifyWith(postings, payments)
		}
		summary, err := segment.Write(io.Discard, g.Version, postings, payments)
		if err == nil && summary.Hash != g.Hash {
			return fmt.Errorf("segment %d: %w: its rows have the hash %s, and the chain has %x", g.Number, segment.ErrDamaged, summary.Hash, g.Hash)
		}
		return err
	}
	if in.Place != "" {
		err = p.readFile(p.Sources.In(in.Place), g, check)
	} else {
		if p.Sources != nil {
			p.Lender = p.Sources.Here()
		}
		err = p.readSegment(g, check)
	}
	out := &pb.SegmentCheck{Places: places}
	switch {
	case errors.Is(err, segment.ErrDamaged):
		out.Finding = err.Error()
	case errors.Is(err, fs.ErrNotExist) && in.Place == "": // it may have been dropped, and only just
		out.Places, _ = p.places(g.Number, "")
		if len(out.Places) == 0 {
			return nil, err
		}
	case err != nil:
		return nil, err
	case tally != g.Tally:
		out.Finding = fmt.Sprintf("segment %d: its rows have the tally %+v, and the chain has %+v", g.Number, tally, g.Tally)
	}
	out.Places = append(out.Places, lacking...)
	return out, nil
}

// ReadSegment returns a piece of a segment's file.
func (p Part) ReadSegment(in *pb.ReadSegmentRequest) (piece *pb.SegmentPiece, _ error) {
	g, err := p.sealed(in.Segment)
	if err != nil {
		return nil, err
	}
	places, err := p.places(g.Number, in.Place)
	if err != nil {
		return nil, err
	}
	read := func(file *segment.Segment) error {
		content := file.Bytes()
		offset := min(in.Offset, uint64(content.Size()))
		left := uint64(content.Size()) - offset
		piece = &pb.SegmentPiece{Content: make([]byte, min(left, pieceSize)), Last: left <= pieceSize, Places: places}
		_, err := io.ReadFull(io.NewSectionReader(content, int64(offset), int64(left)), piece.Content)
		return err
	}
	if in.Place != "" {
		err = p.Sources.In(in.Place).Read(g, read)
		return piece, err
	}
	err = p.Lender.Read(g, read)
	for i := 0; err != nil && i < len(places); i++ {
		if p.Sources.In(places[i]).Read(g, read) == nil {
			err = nil
		}
	}
	return piece, err
}

// ReadRows returns the next of the live rows.
func (p Part) ReadRows(in *pb.ReadCutRequest, size int) *pb.CutChunk {
	out := codec.Writer(nil)
	for _, stretch := range shard.UnsealedRanges(p.Disk) {
		if bytes.Compare(stretch.From, in.After) <= 0 {
			stretch.From = append(bytes.Clone(in.After), 0)
		}
		for key, value := range p.Disk.Range(stretch) {
			if len(out.Buffer()) >= size {
				return &pb.CutChunk{Rows: out.Buffer()}
			}
			out.Bytes(&key)
			out.Bytes(&value)
		}
	}
	return &pb.CutChunk{Rows: out.Buffer(), Last: true}
}

// scanSealed reads every segment, in order. Like a disk, it fails by panicking.
func scanSealed[Row any](p Part, choose func(sealedRows) iter.Seq2[Row, error], visit func(Row, func(domain.AccountID) bool)) {
	lineage := shard.LineageOf(p.Disk)
	rows.Load(p.Disk, rows.Segments, func(g *shard.Segment) {
		counts := countedIn(lineage, g.Number)
		err := p.readSegment(g, func(r sealedRows) error {
			for row, err := range choose(r) {
				if err != nil {
					return err
				}
				visit(row, counts)
			}
			return nil
		})
		if err != nil {
			panic(rows.Failure{Err: err})
		}
	})
}

// scanPostings visits the live postings in order, after the sealed ones if those are wanted.
func (p Part) scanPostings(withSealed bool, visit func(_ domain.Posting, counts bool)) {
	if withSealed {
		scanSealed(p, func(r sealedRows) iter.Seq2[domain.Posting, error] { return packed.Postings(r.postings) }, func(posting domain.Posting, counts func(domain.AccountID) bool) {
			visit(posting, counts(posting.Account))
		})
	}
	shares, begun := p.liveShares(), shard.CatalogueOf(p.Disk).Begun
	ledger.ScanPostings(p.live(), func(posting domain.Posting) {
		if posting.Number > begun.Postings {
			shares = shares[len(shares)-1:]
		}
		visit(posting, shares[0].counts(posting.Account))
	})
}

// scanPayments is commit.ScanPayments, with the sealed ones if those are wanted.
func (p Part) scanPayments(withSealed bool, delivered []uint64, visit func(r *commit.Record, awaited []domain.ShardID)) {
	if withSealed {
		scanSealed(p, func(r sealedRows) iter.Seq2[segment.Payment, error] { return r.payments }, func(payment segment.Payment, counts func(domain.AccountID) bool) {
			if shard.IsSealedAct(payment.Key) {
				return
			}
			record := new(commit.Record)
			rows.Decode(payment.Key, payment.Row, record)
			if counts(record.ID.Anchor) {
				visit(record, nil)
			}
		})
	}
	for _, live := range p.liveShares() {
		commit.ScanPayments(live, func(to domain.ShardID) uint64 { return delivered[to] }, func(r *commit.Record, awaited []domain.ShardID) {
			if live.counts(r.ID.Anchor) {
				visit(r, awaited)
			}
		})
	}
}
