package history

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// BenchmarkSealing times each step that a segment of the peak's rows goes through, for each of its payments.
func BenchmarkSealing(b *testing.B) {
	const payments, saves = 200_000, 8
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	o := store.Options{FS: vfs.Default, Dir: b.TempDir(), Label: store.LabelOf("test", domain.NewTopology([]domain.ShardID{0, 0, 0}), 1), Log: slog.New(slog.DiscardHandler)}
	must(store.Format(o, nil))
	s, err := store.Open(o, func(*store.Store) {})
	must(err)
	defer s.Close()
	peak := segmenttest.PeakAt(version.Fourth, payments)
	pages := slices.Collect(slices.Chunk(peak.Postings, packed.PageSize))
	for save := range saves { // each outcome's bucket gets two extents, as it does when payments wait for votes
		s.State.Save(domain.Position{Term: 1, Index: uint64(2 + save)}, func(w rows.Writer) {
			for i, p := range peak.Payments {
				if i*saves/2/payments*2+i%2 == save {
					w.Set(append(rows.Settled.Key(), p.Key...), p.Row)
				}
			}
			for i := save * len(pages) / saves; i < (save+1)*len(pages)/saves; i++ {
				w.Set(rows.Postings.Key(uint64(i)), rows.Encode(version.Fourth, new(packed.Pack(pages[i]))))
			}
		})
	}
	view := s.State.View()
	defer view.Close()
	postings, outcomes := RowsOf(view, shard.RowsBetween(shard.Segment{}, shard.Segment{Number: 1, Below: 1 << 62, Postings: 1 << 40}))
	var file bytes.Buffer
	summary, err := segment.Write(&file, version.Fourth, postings, outcomes)
	must(err)
	peak, pages = segmenttest.Rows{}, nil

	step := func(name string, do func() error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must(do())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*payments), "ns/payment")
			b.ReportMetric(float64(file.Len())/payments, "bytes/payment")
		})
	}
	step("reading", func() error {
		for range postings {
		}
		for range outcomes {
		}
		return nil
	})
	step("follower", func() error {
		_, err := segment.Write(io.Discard, version.Fourth, postings, outcomes)
		return err
	})
	step("leader", func() error {
		postings, outcomes := Tallied(new(shard.Tally), shard.Lineage{}, postings, outcomes)
		_, err := segment.Write(io.Discard, version.Fourth, postings, outcomes)
		return err
	})
	step("digests", func() error {
		_, _, err := digestAll(bytes.NewReader(file.Bytes()), int64(file.Len()))
		return err
	})
	step("verifying", func() error { return verify(bytes.NewReader(file.Bytes()), int64(file.Len()), summary.Hash) })
}
