package segment_test

import (
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// peak is 200 seconds of one shard.
var peak = sync.OnceValue(func() segmenttest.Rows { return segmenttest.Peak(500_000) })

func BenchmarkWrite(b *testing.B) {
	rows := peak()
	for b.Loop() {
		if _, err := segment.Write(io.Discard, version.First, packed.Pages(segmenttest.Each(rows.Postings)), segmenttest.Each(rows.Payments)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*(len(rows.Postings)+len(rows.Payments))), "ns/row")
	b.ReportMetric(float64(len(rows.Bytes()))/float64(len(rows.Payments)), "bytes/payment")
}

func BenchmarkRead(b *testing.B) {
	rows := peak()
	s := open(b, rows.Bytes())
	run := func(name string, read func(p *segment.Posting) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := read(&rows.Postings[rand.N(len(rows.Postings))]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	run("payment", func(*segment.Posting) error {
		_, _, err := s.Payment(rows.Payments[rand.N(len(rows.Payments))].Key)
		return err
	})
	run("posting", func(p *segment.Posting) error {
		_, err := s.Posting(p.Number)
		return err
	})
	run("account at a time", func(p *segment.Posting) error {
		_, _, err := s.NewestAtOrBefore(p.Account, p.At)
		return err
	})
	run("feed of 200", func(p *segment.Posting) error {
		taken := 0
		for _, err := range s.MemberPostingsAfter(p.Owner, p.Number) {
			taken++
			if err != nil || taken == 200 {
				return err
			}
		}
		return nil
	})
}
