package export

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
)

func open(t testing.TB, file []byte) *segment.Segment {
	t.Helper()
	s, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAnExportIsWholeOrIsNotAParquetFile(t *testing.T) {
	rows := segmenttest.Peak(300)
	for table, some := range map[string]segmenttest.Rows{"postings": {Postings: rows.Postings}, "payments": {Payments: rows.Payments}} {
		file, out := some.Bytes(), new(bytes.Buffer)
		if err := tables[table](out, 3, open(t, file)); err != nil {
			t.Fatal(err)
		}
		exported, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), int64(out.Len()))
		if err != nil || int(exported.NumRows()) != len(some.Postings)+len(some.Payments) {
			t.Errorf("%s: not every row was exported: %v", table, err)
		}

		out.Reset()
		file[len(file)/2] ^= 1
		if err := tables[table](out, 3, open(t, file)); !errors.Is(err, segment.ErrDamaged) {
			t.Errorf("%s of a damaged segment: %v", table, err)
		}
		if _, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), int64(out.Len())); err == nil {
			t.Errorf("%s: half an export can be opened", table)
		}
	}
}

func TestTimesAreInMicroseconds(t *testing.T) {
	for _, row := range []any{posting{}, payment{}} {
		schema := parquet.SchemaOf(row).String()
		if times := strings.Count(schema, "TIMESTAMP"); times == 0 || times != strings.Count(schema, "MICROS") {
			t.Errorf("not every time is in microseconds: %s", schema)
		}
	}
	rows, out := segmenttest.Peak(1), new(bytes.Buffer)
	if err := Postings(out, 3, open(t, rows.Bytes())); err != nil {
		t.Fatal(err)
	}
	read, err := parquet.Read[posting](bytes.NewReader(out.Bytes()), int64(out.Len()))
	if err != nil {
		t.Fatal(err)
	}
	if want := int64(rows.Postings[0].At) / 1000; read[0].PostedAt != want {
		t.Errorf("posted at %d, want %d", read[0].PostedAt, want)
	}
}

func BenchmarkExport(b *testing.B) {
	s := open(b, segmenttest.Peak(200_000).Bytes())
	var out bytes.Buffer
	for b.Loop() {
		out.Reset()
		if err := errors.Join(Postings(&out, 3, s), Payments(&out, 3, s)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(uint64(b.N)*s.Payments), "ns/payment")
	b.ReportMetric(float64(out.Len())/float64(s.Payments), "bytes/payment")
}
