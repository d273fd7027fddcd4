// Package rival is a segment made of Parquet files, built far enough to time it against the sorted table.
//
//	go test ./internal/node/history/segment/rival -run Compare -v -rounds 5
package rival

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
)

var rounds = flag.Int("rounds", 0, "how often to time each kind")

type postingRow struct {
	Number   int64 `parquet:",delta"`
	Previous int64 `parquet:",delta"`
	Proposer int64 `parquet:",delta"`
	Anchor   int64 `parquet:",delta"`
	Key      [16]byte
	Act      int64 `parquet:",delta"`
	Account  int64 `parquet:",delta"`
	Owner    int64 `parquet:",delta"`
	Amount   int64 `parquet:",delta"`
	Currency [3]byte
	Balance  int64 `parquet:",delta"` // in Parquet's favour: a real one has 128 bits
	At       int64 `parquet:",delta"`
}

// In Parquet's favour again: a look-up reads two columns, and not one for each field of the record.
type paymentRow struct {
	Key []byte `parquet:",delta"`
	Row []byte
}

// Parquet has one sort order, so each index is another file. The key is a group and an order.
type indexRow struct {
	Key   []byte `parquet:",delta"`
	Place int64  `parquet:",delta"`
}

func indexKey(group, order uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), group), order)
}

func must[T any](v T, err error) T {
	if err != nil && err != io.EOF {
		panic(err)
	}
	return v
}

func writeFile[T any](path string, n int, row func(int) T, options []parquet.WriterOption) {
	file := must(os.Create(path))
	defer file.Close()
	w, batch := parquet.NewGenericWriter[T](file, options...), make([]T, 0, 128)
	for i := range n {
		batch = append(batch, row(i))
		if len(batch) == cap(batch) || i == n-1 {
			must(w.Write(batch))
			batch = batch[:0]
		}
	}
	must(0, w.Close())
}

func writeParquet(dir string, rows segmenttest.Rows, options ...parquet.WriterOption) {
	options = append(options, parquet.MaxRowsPerRowGroup(128<<10), parquet.ColumnIndexSizeLimit(func([]string) int { return 64 }))
	hasher := segment.NewHasher(version.First)
	type entry struct{ group, order, place uint64 }
	var members, accounts []entry
	byMember := map[domain.MemberID][]entry{}
	var buffer []byte
	writeFile(dir+"/0", len(rows.Postings), func(i int) postingRow {
		p := &rows.Postings[i]
		hasher.AddPosting(*p)
		byMember[p.Owner] = append(byMember[p.Owner], entry{uint64(p.Owner), uint64(i), uint64(i)})
		accounts = append(accounts, entry{uint64(p.Account), ^uint64(p.At), uint64(i)})
		buffer = codec.Append(buffer[:0], &p.Balance)
		balance, _ := binary.Varint(buffer)
		return postingRow{int64(p.Number), int64(p.Previous), int64(p.Payment.Proposer), int64(p.Payment.Anchor), p.Payment.Key, int64(p.Act),
			int64(p.Account), int64(p.Owner), p.Amount, p.Currency, balance, int64(p.At)}
	}, options)
	writeFile(dir+"/1", len(rows.Payments), func(i int) paymentRow {
		hasher.AddPayment(rows.Payments[i])
		return paymentRow(rows.Payments[i])
	}, append(options, parquet.SkipPageBounds("Row")))
	for member := range domain.MemberID(100) {
		members = append(members, byMember[member]...)
	}
	slices.SortFunc(accounts, func(a, b entry) int {
		if a.group != b.group {
			return cmp.Compare(a.group, b.group)
		}
		return cmp.Compare(b.place, a.place)
	})
	for name, index := range map[string][]entry{"/2": members, "/3": accounts} {
		writeFile(dir+name, len(index), func(i int) indexRow { return indexRow{indexKey(index[i].group, index[i].order), int64(index[i].place)} }, options)
	}
}

type parquetSegment struct{ postings, payments, members, accounts *parquet.File }

// A column reads values at rising rows, and no page twice.
type column struct {
	chunk  parquet.ColumnChunk
	first  int64
	values []parquet.Value
	page   parquet.Page
}

func (c *column) load(row int64) {
	offsets := must(c.chunk.OffsetIndex())
	c.first = offsets.FirstRowIndex(sort.Search(offsets.NumPages(), func(i int) bool { return offsets.FirstRowIndex(i) > row }) - 1)
	pages := c.chunk.Pages()
	defer pages.Close()
	must(0, pages.SeekToRow(c.first))
	c.release()
	c.page = must(pages.ReadPage())
}

func (c *column) release() {
	if c.page != nil {
		parquet.Release(c.page)
	}
}

func (c *column) at(row int64) parquet.Value {
	if c.page == nil || row < c.first || row >= c.first+c.page.NumRows() {
		c.load(row)
	}
	var v [1]parquet.Value
	one := c.page.Slice(row-c.first, row-c.first+1)
	must(one.Values().ReadValues(v[:]))
	defer parquet.Release(one)
	return v[0].Clone()
}

type rowReader struct {
	file    *parquet.File
	group   int64
	columns []column
}

func (r *rowReader) close() {
	for i := range r.columns {
		r.columns[i].release()
	}
	r.columns = nil
}

func (r *rowReader) value(row int64, col int) parquet.Value {
	if group := row >> 17; r.columns == nil || group != r.group {
		r.close()
		r.group = group
		for _, chunk := range r.file.RowGroups()[group].ColumnChunks() {
			r.columns = append(r.columns, column{chunk: chunk})
		}
	}
	return r.columns[col].at(row & (1<<17 - 1))
}

// search returns the first row whose first column is at least key.
func (r *rowReader) search(key []byte) int64 {
	for g, group := range r.file.RowGroups() {
		chunk := group.ColumnChunks()[0]
		index, offsets := must(chunk.ColumnIndex()), must(chunk.OffsetIndex())
		page := sort.Search(index.NumPages(), func(i int) bool { return bytes.Compare(index.MaxValue(i).ByteArray(), key) >= 0 })
		if page < index.NumPages() {
			first := int64(g)<<17 + offsets.FirstRowIndex(page)
			r.value(first, 0)
			return first + int64(sort.Search(int(r.columns[0].page.NumRows()), func(i int) bool {
				return bytes.Compare(r.value(first+int64(i), 0).ByteArray(), key) >= 0
			}))
		}
	}
	return r.file.NumRows()
}

func (r *rowReader) posting(row int64) segment.Posting {
	n := func(col int) int64 { return r.value(row, col).Int64() }
	p := segment.Posting{Owner: domain.MemberID(n(7)), Number: uint64(n(0)), Previous: uint64(n(1)), Act: uint64(n(5)),
		Account: domain.AccountID(n(6)), Amount: n(8), Currency: domain.Currency(r.value(row, 9).ByteArray()), Balance: domain.SumOf(n(10)), At: domain.WallTime(n(11))}
	p.Payment = domain.PaymentID{Proposer: domain.TerminalID(n(2)), Anchor: domain.AccountID(n(3)), Key: [16]byte(r.value(row, 4).ByteArray())}
	return p
}

const firstPosting = 1_000_000_000

func (s parquetSegment) Payment(key []byte) ([]byte, bool, error) {
	r := rowReader{file: s.payments}
	defer r.close()
	return r.value(r.search(key), 1).ByteArray(), true, nil
}

func (s parquetSegment) Posting(number uint64) (segment.Posting, error) {
	r := rowReader{file: s.postings}
	defer r.close()
	return r.posting(int64(number - firstPosting)), nil
}

func (s parquetSegment) NewestAtOrBefore(account domain.AccountID, t domain.WallTime) (segment.Posting, bool, error) {
	r := rowReader{file: s.accounts}
	defer r.close()
	p, err := s.Posting(firstPosting + uint64(r.value(r.search(indexKey(uint64(account), ^uint64(t))), 1).Int64()))
	return p, true, err
}

func (s parquetSegment) MemberPostingsAfter(member domain.MemberID, number uint64) iter.Seq2[segment.Posting, error] {
	return func(yield func(segment.Posting, error) bool) {
		index, r := rowReader{file: s.members}, rowReader{file: s.postings}
		defer index.close()
		defer r.close()
		for row := index.search(indexKey(uint64(member), number-firstPosting+1)); row < s.members.NumRows(); row++ {
			if p := r.posting(index.value(row, 1).Int64()); p.Owner != member || !yield(p, nil) {
				return
			}
		}
	}
}

type reader interface {
	Payment([]byte) ([]byte, bool, error)
	Posting(uint64) (segment.Posting, error)
	NewestAtOrBefore(domain.AccountID, domain.WallTime) (segment.Posting, bool, error)
	MemberPostingsAfter(domain.MemberID, uint64) iter.Seq2[segment.Posting, error]
}

var reads int

type counted struct{ *os.File }

func (c counted) ReadAt(p []byte, at int64) (int, error) {
	reads++
	return c.File.ReadAt(p, at)
}

func cpu() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func heap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestCompare(t *testing.T) {
	if *rounds == 0 {
		t.Skip("needs -rounds")
	}
	rows := segmenttest.Peak(500_000)
	type kind struct {
		name  string
		write func(dir string)
		open  func(files []counted, sizes []int64) reader
	}
	openParquet := func(files []counted, sizes []int64) reader {
		open := func(i int) *parquet.File {
			return must(parquet.OpenFile(files[i], sizes[i], parquet.ReadBufferSize(16<<10)))
		}
		return parquetSegment{open(0), open(1), open(2), open(3)}
	}
	kinds := []kind{
		{"table", func(dir string) {
			file := must(os.Create(dir + "/0"))
			defer file.Close()
			must(segment.Write(file, version.First, segmenttest.Each(rows.Postings), segmenttest.Each(rows.Payments)))
		}, func(files []counted, sizes []int64) reader { return must(segment.Open(files[0], sizes[0])) }},
		{"parquet-8k-snappy", func(dir string) {
			writeParquet(dir, rows, parquet.PageBufferSize(8<<10), parquet.Compression(&parquet.Snappy))
		}, openParquet},
		{"parquet-256k-zstd", func(dir string) { writeParquet(dir, rows, parquet.Compression(&parquet.Zstd)) }, openParquet},
	}
	results := map[string][]float64{}
	var names []string
	for range *rounds {
		for _, k := range kinds {
			note := func(what string, v float64) {
				name := fmt.Sprintf("%-28s %s", what, k.name)
				if results[name] == nil {
					names = append(names, name)
				}
				results[name] = append(results[name], v)
			}
			timed := func(what string, n int, do func()) {
				runtime.GC()
				reads = 0
				began := cpu()
				for range n {
					do()
				}
				note(what+", CPU µs", float64(cpu()-began)/1e3/float64(n))
				note(what+", reads", float64(reads)/float64(n))
			}
			dir := t.TempDir()
			began := cpu()
			k.write(dir)
			note("write, CPU ns a row", float64(cpu()-began)/float64(len(rows.Postings)+len(rows.Payments)))
			var files []counted
			var sizes []int64
			total := 0.0
			for _, path := range must(filepath.Glob(dir + "/*")) {
				files = append(files, counted{must(os.Open(path))})
				sizes = append(sizes, must(os.Stat(path)).Size())
				total += float64(sizes[len(sizes)-1])
			}
			note("bytes a payment", total/float64(len(rows.Payments)))
			before, kept := heap(), []reader(nil)
			timed("open", 50, func() { kept = append(kept, k.open(files, sizes)) })
			note("open, KB kept", float64(heap()-before)/50/1e3)
			s, random := kept[0], rand.New(rand.NewPCG(1, 1))
			runtime.KeepAlive(kept)
			any := func() segment.Posting { return rows.Postings[random.IntN(len(rows.Postings)*9/10)] }
			right := func(ok bool) {
				if !ok {
					t.Fatal(k.name, "gave a wrong answer")
				}
			}
			timed("payment", 1000, func() {
				want := rows.Payments[random.IntN(len(rows.Payments))]
				got, _, _ := s.Payment(want.Key)
				right(bytes.Equal(got, want.Row))
			})
			timed("posting", 500, func() {
				want := any()
				right(must(s.Posting(want.Number)) == want)
			})
			timed("account at a time", 500, func() {
				want := any()
				got, _, _ := s.NewestAtOrBefore(want.Account, want.At)
				right(got.Account == want.Account && got.At == want.At)
			})
			timed("feed of 200", 100, func() {
				from, n := any(), 0
				for p := range s.MemberPostingsAfter(from.Owner, from.Number) {
					right(p == rows.Postings[p.Number-firstPosting] && p.Owner == from.Owner)
					n++
					if n == 200 {
						break
					}
				}
				right(n == 200)
			})
			for _, file := range files {
				file.Close()
			}
			os.RemoveAll(dir)
		}
	}
	fmt.Println(len(rows.Payments), "payments and", len(rows.Postings), "postings: median (least to most)")
	slices.Sort(names)
	for _, name := range names {
		v := slices.Sorted(slices.Values(results[name]))
		fmt.Printf("%-50s %9.1f (%.1f to %.1f)\n", name, v[len(v)/2], v[0], v[len(v)-1])
	}
}
