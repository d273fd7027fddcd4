package segment_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

func open(t testing.TB, file []byte) *segment.Segment {
	t.Helper()
	s, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// awkward returns rows with few accounts, and times that repeat, go back and are negative.
func awkward(postings, payments int) segmenttest.Rows {
	random := rand.New(rand.NewPCG(uint64(postings), uint64(payments)))
	var rows segmenttest.Rows
	for i := range postings {
		account := domain.AccountID(1 + random.IntN(1+random.IntN(40)))
		rows.Postings = append(rows.Postings, segment.Posting{Owner: domain.MemberID(1 + account%5*2),
			Number: uint64(70 + i), Previous: uint64(i), Act: 1, Account: account * 2, Amount: random.Int64(),
			Balance: domain.SumOf(math.MinInt64).Minus(domain.SumOf(int64(i))), At: domain.WallTime(i - 50 + random.IntN(30))})
	}
	for i := range payments {
		rows.Payments = append(rows.Payments, segment.Payment{Key: fmt.Appendf(nil, "%06d", 2*i+1), Row: fmt.Appendf(nil, "%x", random.Uint64())})
	}
	return rows
}

// A question can be put to a segment, and has a right answer, which is worked out from the rows.
type question struct {
	name string
	ask  func(*segment.Segment) (any, error)
	want any
}

func collect[T any](rows iter.Seq2[T, error], keep func(T) T) (all []T, err error) {
	for row, err := range rows {
		if err != nil {
			return all, err
		}
		all = append(all, keep(row))
	}
	return all, nil
}

func postings(rows iter.Seq2[segment.Posting, error]) (any, error) {
	return collect(rows, func(p segment.Posting) segment.Posting { return p })
}

func where(rows segmenttest.Rows, wanted func(segment.Posting) bool) (found []segment.Posting) {
	for _, p := range rows.Postings {
		if wanted(p) {
			found = append(found, p)
		}
	}
	return found
}

// questions asks about every so many rows, and about what is just beside each.
func questions(rows segmenttest.Rows, every int) (all []question) {
	add := func(want any, ask func(*segment.Segment) (any, error), name ...any) {
		all = append(all, question{fmt.Sprintln(name...), ask, want})
	}
	payment := func(key []byte, want segment.Payment) {
		add(want, func(s *segment.Segment) (any, error) {
			row, found, err := s.Payment(key)
			if !found {
				return segment.Payment{}, err
			}
			return segment.Payment{Key: key, Row: row}, err
		}, "payment", key)
	}
	feed := func(member domain.MemberID, after uint64) {
		add(where(rows, func(p segment.Posting) bool { return p.Owner == member && p.Number > after }),
			func(s *segment.Segment) (any, error) { return postings(s.MemberPostingsAfter(member, after)) }, "member", member, "after", after)
	}
	after := func(after uint64) {
		add(where(rows, func(p segment.Posting) bool { return p.Number > after }),
			func(s *segment.Segment) (any, error) { return postings(s.PostingsAfter(after)) }, "postings after", after)
	}
	newest := func(account domain.AccountID, at domain.WallTime) {
		want := where(rows, func(p segment.Posting) bool { return p.Account == account && p.At <= at })
		add(want[max(0, len(want)-1):], func(s *segment.Segment) (any, error) {
			p, found, err := s.NewestAtOrBefore(account, at)
			if !found {
				return []segment.Posting(nil), err
			}
			return []segment.Posting{p}, err
		}, "account", account, "at", at)
	}
	add(rows.Payments, func(s *segment.Segment) (any, error) {
		return collect(s.AllPayments(), func(p segment.Payment) segment.Payment {
			return segment.Payment{Key: bytes.Clone(p.Key), Row: bytes.Clone(p.Row)}
		})
	}, "all payments")
	payment(nil, segment.Payment{})
	after(0)
	after(math.MaxUint64)
	feed(1, 0)
	feed(1, math.MaxUint64)
	newest(2, math.MinInt64)
	newest(2, math.MaxInt64)
	for i := len(rows.Payments) - 1; i >= 0; i -= every {
		p := rows.Payments[i]
		payment(p.Key, p)
		payment(p.Key[:len(p.Key)-1], segment.Payment{})
		payment(append(bytes.Clone(p.Key), 0), segment.Payment{})
	}
	for i := len(rows.Postings) - 1; i >= 0; i -= every {
		p := rows.Postings[i]
		add(p, func(s *segment.Segment) (any, error) { return s.Posting(p.Number) }, "posting", p.Number)
		feed(p.Owner, p.Number-1)
		feed(p.Owner, p.Number)
		feed(p.Owner+1, 0)
		newest(p.Account, p.At)
		newest(p.Account, p.At-1)
		newest(p.Account+1, p.At)
	}
	if n := len(rows.Postings); n > 0 {
		after(rows.Postings[n/2].Number)
	}
	return all
}

func TestEveryReadAgreesWithTheRows(t *testing.T) {
	check := func(name string, rows segmenttest.Rows, every int) {
		s := open(t, rows.Bytes())
		var readers sync.WaitGroup
		for some := range slices.Chunk(questions(rows, every), 500) {
			readers.Go(func() {
				for _, q := range some {
					if got, err := q.ask(s); err != nil || !reflect.DeepEqual(got, q.want) {
						t.Errorf("%s: %s got %.500v, %v\nwant %.500v", name, q.name, fmt.Sprint(got), err, fmt.Sprint(q.want))
						return
					}
				}
			})
		}
		readers.Wait()
		if err := s.Verify(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for _, number := range []uint64{s.FirstPosting - 1, s.FirstPosting + s.Postings} {
			if _, err := s.Posting(number); err == nil || errors.Is(err, segment.ErrDamaged) {
				t.Errorf("%s: posting %d, which is another segment's: %v", name, number, err)
			}
		}
	}
	for _, n := range []int{0, 1, 31, 32, 33, 128, 129, 700} {
		check(fmt.Sprint(n, " postings"), awkward(n, 3), 1)
		check(fmt.Sprint(n, " payments"), awkward(0, n), 1)
	}
	setBack := awkward(2000, 0)
	for i := range setBack.Postings {
		p := &setBack.Postings[i]
		p.Account = 2
		p.At = domain.WallTime(i - i/300*200)
	}
	check("a clock that is often set back", setBack, 23)
	check("peak", segmenttest.Peak(10_000), 499)
}

// survives fails unless each question gets the right answer or the given error. It reports whether any got the error.
func survives(t *testing.T, what string, r io.ReaderAt, size int, questions []question, allowed error) (failed bool) {
	t.Helper()
	judge := func(name string, err error) {
		if !errors.Is(err, allowed) || errors.Is(err, segment.ErrDamaged) != (allowed == segment.ErrDamaged) {
			t.Fatalf("%s: %s: %v", what, name, err)
		}
		failed = true
	}
	s, err := segment.Open(r, int64(size))
	if err != nil {
		judge("opening", err)
		return true
	}
	for _, q := range questions {
		got, err := q.ask(s)
		if err != nil {
			judge(q.name, err)
		} else if !reflect.DeepEqual(got, q.want) {
			t.Fatalf("%s: %s got %.500v\nwant %.500v", what, q.name, fmt.Sprint(got), fmt.Sprint(q.want))
		}
	}
	if err := s.Verify(); err != nil {
		judge("verifying", err)
	}
	return failed
}

func TestAFlippedBitIsAlwaysAnError(t *testing.T) {
	rows := awkward(10, 5)
	file, questions := rows.Bytes(), questions(rows, 9)
	for at := range file {
		bit := byte(1 << (at % 8))
		file[at] ^= bit
		if !survives(t, fmt.Sprint("byte ", at), bytes.NewReader(file), len(file), questions, segment.ErrDamaged) {
			t.Errorf("nothing noticed the damage to byte %d of %d", at, len(file))
		}
		file[at] ^= bit
	}
}

// A larger table has two levels of index, and a failure in either must not look like the end of the rows.
func TestDamageToALargeSegmentIsAlwaysAnError(t *testing.T) {
	rows := segmenttest.Peak(3000)
	file, questions := rows.Bytes(), questions(rows, 2999)
	for back := 1; back < len(file); back += 100 + back/3 {
		at := len(file) - back
		file[at] ^= 1
		if !survives(t, fmt.Sprint("byte ", at), bytes.NewReader(file), len(file), questions, segment.ErrDamaged) {
			t.Errorf("nothing noticed the damage to byte %d of %d", at, len(file))
		}
		file[at] ^= 1
	}
}

func TestAFileThatIsCutShortIsDamaged(t *testing.T) {
	file := awkward(10, 5).Bytes()
	for size := range file {
		for _, claimed := range []int{size, len(file)} {
			if _, err := segment.Open(bytes.NewReader(file[:size]), int64(claimed)); !errors.Is(err, segment.ErrDamaged) {
				t.Fatalf("%d bytes, opened as %d: %v", size, claimed, err)
			}
		}
	}
}

var errAway = errors.New("the store is away")

// A store counts reads, and fails one of them.
type store struct {
	file               []byte
	reads, bytes, fail int
}

func (s *store) ReadAt(p []byte, at int64) (int, error) {
	s.reads++
	s.bytes += len(p)
	if s.reads == s.fail {
		return 0, errAway
	}
	return bytes.NewReader(s.file).ReadAt(p, at)
}

func TestAFailedReadIsNeitherDamageNorAnAnswer(t *testing.T) {
	rows := awkward(200, 300)
	file, questions := rows.Bytes(), questions(rows, 300)
	for fail := 1; ; fail++ {
		store := &store{file: file, fail: fail}
		failed := survives(t, fmt.Sprint("read ", fail), store, len(file), questions, errAway)
		if store.reads < fail {
			return
		}
		if !failed {
			t.Errorf("nothing noticed that read %d failed", fail)
		}
	}
}

func TestReadsCostWhatTheyReturn(t *testing.T) {
	rows := segmenttest.Peak(20_000)
	const rare = 99
	for i := 0; i < len(rows.Postings); i += len(rows.Postings)/5 + 1 {
		rows.Postings[i].Owner = rare
	}
	store := &store{file: rows.Bytes()}
	var s *segment.Segment
	costs := func(what string, reads, kilobytes int, do func() error) {
		store.reads = 0
		store.bytes = 0
		if err := do(); err != nil || store.reads > reads || store.bytes > kilobytes<<10 {
			t.Errorf("%s took %d reads of %d bytes, of the file's %d: %v", what, store.reads, store.bytes, len(store.file), err)
		}
	}
	feed := func(member domain.MemberID, limit int) func() error {
		return func() error {
			taken := 0
			for _, err := range s.MemberPostingsAfter(member, 0) {
				taken++
				if err != nil || taken == limit {
					return err
				}
			}
			return errors.New("too few postings")
		}
	}
	costs("opening", 1, 4, func() (err error) { s, err = segment.Open(store, int64(len(store.file))); return err })
	costs("a payment", 3, 16, func() error { _, _, err := s.Payment(rows.Payments[777].Key); return err })
	costs("a payment from another time", 0, 0, func() error { _, _, err := s.Payment([]byte{255}); return err })
	costs("a posting", 3, 16, func() error { _, err := s.Posting(s.FirstPosting + 777); return err })
	costs("an account's newest", 6, 32, func() error { _, _, err := s.NewestAtOrBefore(rows.Postings[777].Account, s.Latest); return err })
	costs("five postings that are far apart", 12, 64, feed(rare, 5))
	costs("a page of a common member's feed", 20, 2048, feed(20, 200))
	costs("every posting", 20, len(store.file)>>10, func() error { _, err := postings(s.PostingsAfter(0)); return err })
}

func TestTheIndexByReferenceHasEachOwnersPostings(t *testing.T) {
	rows := segmenttest.Peak(3000)
	for i := range rows.Postings {
		rows.Postings[i].Owner = domain.MemberID(1 + i%2)
		rows.Postings[i].Remittance = domain.Purpose{Reference: strings.Repeat("x", i%5)}.Remittance()
	}
	var file bytes.Buffer
	if _, err := segment.Write(&file, version.Second, packed.Pages(segmenttest.Each(rows.Postings)), segmenttest.Each(rows.Payments)); err != nil {
		t.Fatal(err)
	}
	s := open(t, file.Bytes())
	for _, from := range []segment.Posting{rows.Postings[1], rows.Postings[2], rows.Postings[2003]} {
		want := where(rows, func(p segment.Posting) bool {
			return p.Owner == from.Owner && p.Remittance == from.Remittance && p.Number > from.Number
		})
		if got, err := postings(s.ReferencedAfter(from.Owner, from.Remittance.Reference(), from.Number)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("after %+v, got %.500v, %v", from, fmt.Sprint(got), err)
		}
	}
	if err := s.Verify(); err != nil {
		t.Error(err)
	}
}

func TestTheHashIsOfTheRows(t *testing.T) {
	hash := func(at version.Number, change func(*segmenttest.Rows)) segment.Hash {
		rows, h := awkward(50, 50), segment.NewHasher(at)
		change(&rows)
		for _, p := range rows.Payments { // not in the order in which Write takes them
			h.AddPayment(p)
		}
		for _, p := range rows.Postings {
			h.AddPosting(p)
		}
		return h.Sum()
	}
	want := open(t, awkward(50, 50).Bytes()).Hash
	if got := hash(version.First, func(*segmenttest.Rows) {}); got != want {
		t.Errorf("the rows have the hash %v, and their segment %v", got, want)
	}
	for name, change := range map[string]func(*segmenttest.Rows){
		"an amount":      func(r *segmenttest.Rows) { r.Postings[3].Amount++ },
		"an owner":       func(r *segmenttest.Rows) { r.Postings[3].Owner++ },
		"a row":          func(r *segmenttest.Rows) { r.Payments[3].Row[0]++ },
		"a key":          func(r *segmenttest.Rows) { r.Payments[3].Key[0]++ },
		"a lost payment": func(r *segmenttest.Rows) { r.Payments = r.Payments[1:] },
		"where a key ends": func(r *segmenttest.Rows) {
			p := &r.Payments[3]
			*p = segment.Payment{Key: append(p.Key, p.Row[0]), Row: p.Row[1:]}
		},
	} {
		if hash(version.First, change) == want {
			t.Errorf("the hash does not depend on %s", name)
		}
	}
}

func TestPostingsAreReadAtTheirOwnVersion(t *testing.T) {
	rows, file := segmenttest.Peak(10), new(bytes.Buffer)
	summary, err := segment.Write(file, version.Trial, packed.Pages(segmenttest.Each(rows.Postings)), segmenttest.Each(rows.Payments))
	if err != nil {
		t.Fatal(err)
	}
	s := open(t, file.Bytes())
	if got, err := postings(s.PostingsAfter(0)); err != nil || !reflect.DeepEqual(got, rows.Postings) || !reflect.DeepEqual(s.Summary, summary) {
		t.Errorf("got %v, %v, %+v", got, err, s.Summary)
	}
}

func TestTheSameRowsGiveTheSameBytes(t *testing.T) {
	file, again := segmenttest.Peak(2000).Bytes(), new(bytes.Buffer)
	s := open(t, file)
	if _, err := segment.Write(again, s.Version, s.AllPages(), s.AllPayments()); err != nil || !bytes.Equal(again.Bytes(), file) {
		t.Errorf("a segment that is written from another differs from it: %v", err)
	}
}

type fullDisk struct{ room int }

func (d *fullDisk) Write(p []byte) (int, error) {
	d.room -= len(p)
	if d.room < 0 {
		return 0, errAway
	}
	return len(p), nil
}

func TestWriteRefusesWhatWouldNotBeAWholeSegment(t *testing.T) {
	rows := segmenttest.Peak(2000)
	postings, payments := segmenttest.Each(rows.Postings), segmenttest.Each(rows.Payments)
	refused := func(what string, postings iter.Seq2[segment.Posting, error], payments iter.Seq2[segment.Payment, error]) {
		var file bytes.Buffer
		if _, err := segment.Write(&file, version.First, packed.Pages(postings), payments); err == nil {
			t.Errorf("wrote a segment with %s", what)
		}
		if _, err := segment.Open(bytes.NewReader(file.Bytes()), int64(file.Len())); err == nil {
			t.Errorf("opened a segment with %s", what)
		}
	}
	refused("a gap in the postings", segmenttest.Each(slices.Delete(slices.Clone(rows.Postings), 5, 6)), payments)
	refused("a payment twice", postings, segmenttest.Each(slices.Concat(rows.Payments[:5], rows.Payments[4:])))
	refused("a very long key", postings, segmenttest.Each([]segment.Payment{{Key: make([]byte, 5000)}}))
	refused("postings that could not be read", func(yield func(segment.Posting, error) bool) { yield(segment.Posting{}, errAway) }, payments)
	refused("payments that could not be read", postings, func(yield func(segment.Payment, error) bool) { yield(segment.Payment{}, errAway) })
	for _, room := range []int{0, 300 << 10, len(rows.Bytes()) - 1} {
		if _, err := segment.Write(&fullDisk{room}, version.First, packed.Pages(postings), payments); !errors.Is(err, errAway) {
			t.Errorf("with room for %d bytes: %v", room, err)
		}
	}
}

func TestASourceThatPanicsLeavesNoGoroutine(t *testing.T) {
	bubbletest.Run(t, func(*testing.T) { // which fails if one is left
		defer func() { recover() }()
		segment.Write(io.Discard, version.First, func(func(packed.Page, error) bool) { panic(errAway) }, nil)
	})
}

var rewrite = flag.Bool("rewrite", false, "write testdata/first.segment instead of only reading it")

// Segments are kept for ever, so every later build must read this one, and find the same Hash.
// It may be written again, with -rewrite, only until the first release.
func TestTheFirstFormatCanStillBeRead(t *testing.T) {
	const path = "testdata/first.segment"
	rows := awkward(150, 20)
	if *rewrite {
		if err := os.WriteFile(path, rows.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	survives(t, path+" (if the change is meant, run this test with -rewrite)", bytes.NewReader(file), len(file), questions(rows, 7), nil)
}
