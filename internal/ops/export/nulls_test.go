package export

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
)

func TestNullsAreExactWhateverRunsTheyComeIn(t *testing.T) {
	rows, random := segmenttest.Peak(10_000), rand.New(rand.NewPCG(1, 2))
	sale := rows.Postings[0].Payment
	for i := range rows.Postings {
		// The library looks at 64 rows at a time. Each of the first groups has one run, of every short length at every early place.
		group, place := i/64, i%64
		start, length := group%16, 1+group/16
		if group < 16*16 && start <= place && place < start+length || group >= 16*16 && random.IntN(33) == 0 {
			rows.Postings[i].Remittance = domain.Purpose{Reference: "order 7", Refunds: &sale}.Remittance()
		}
	}
	out := new(bytes.Buffer)
	must(0, Postings(out, 3, open(t, segmenttest.Rows{Postings: rows.Postings}.Bytes())))
	type read struct {
		Reference *string `parquet:"reference,optional"`
		Refunds   *string `parquet:"refunds,optional"`
	}
	got := must(parquet.Read[read](bytes.NewReader(out.Bytes()), int64(out.Len())))
	for i, p := range rows.Postings {
		var want read
		if p.Remittance != "" {
			want = read{new("order 7"), new(sale.String())}
		}
		if !reflect.DeepEqual(got[i], want) {
			t.Fatalf("row %d has %+v, want %+v", i, got[i], want)
		}
	}
}

func TestEveryOptionalColumnIsAPointer(t *testing.T) {
	for _, row := range []any{posting{}, payment{}, leg{}, fence{}} {
		for _, column := range parquet.SchemaOf(row).Fields() {
			if column.Optional() && column.Value(reflect.ValueOf(row)).Kind() != reflect.Pointer {
				t.Errorf("%T: the library can lose the nulls of %s", row, column.Name())
			}
		}
	}
}

func TestAnEarlierVersionsFilesGetTheirNullsBack(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "payments", "shard-0-00000001-0123456789abcdef.parquet")
	must(0, os.Mkdir(filepath.Dir(path), 0o700))
	var spoiled, want []payment
	for i := range 3000 {
		row := payment{ID: "1", Memo: new("rent"), DecidedAt: new(int64(i + 1)), Fences: []fence{}, Voters: []string{"1.1"}}
		row.Legs = []leg{{Account: 7, Signer: new("1.1")}, {Account: 8}}
		want = append(want, row)
		if i%3 == 0 {
			row.Reason = new("")
			row.CulpritAccount = new(uint64(0))
			row.SettledAt = new(int64(0))
			row.Legs = []leg{row.Legs[0], {Account: 8, Signer: new("")}}
		}
		spoiled = append(spoiled, row)
	}
	must(0, parquet.WriteFile(path, spoiled))
	for _, wantMended := range []int{1, 0} {
		mended := 0
		must(0, MendNulls(dir, func(string) { mended++ }))
		if got := must(parquet.ReadFile[payment](path)); mended != wantMended || !reflect.DeepEqual(got, want) {
			t.Fatalf("it mended %d files, and the first row is %+v", mended, got[0])
		}
	}
}
