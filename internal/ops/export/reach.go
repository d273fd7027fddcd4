package export

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// ReachFile is where an export keeps each shard's Reach, as a line of JSON.
const ReachFile = "complete.jsonl"

// A Reach says how far an export has all of one shard's rows. Postings are sealed later than their payments, so each table has its own end.
// A time is nil if nothing can be said.
type Reach struct {
	Shard domain.ShardID `json:"shard"`
	// It has every posting that the shard made through LastPosting. So it has all that are dated through Postings, unless the shard's clock has been set back past that.
	LastPosting uint64     `json:"last_posting"`
	Postings    *time.Time `json:"postings_complete_through"`
	// It has every payment whose id's time, by the id clock, is through Payments, but for those that settled over an id window after that id's time.
	Payments *time.Time `json:"payments_complete_through"`
}

func (r Reach) String() string {
	through := func(t *time.Time) string {
		if t == nil {
			return "not known to be complete through any time"
		}
		return "complete through " + t.Format(time.RFC3339Nano)
	}
	return fmt.Sprintf("Shard %d: postings are %s. Payments that settled within an id window are %s.", r.Shard, through(r.Postings), through(r.Payments))
}

// StoreReach finds the reach of each shard that has a file in dir, and writes ReachFile.
// It reads only dir, so it holds for a folder that was filled from several sources. Call Sync first, so that it outlasts no file.
func StoreReach(dir string) ([]Reach, error) {
	postings, err := filesByShard(filepath.Join(dir, "postings"))
	if err != nil {
		return nil, err
	}
	payments, err := filesByShard(filepath.Join(dir, "payments"))
	if err != nil {
		return nil, err
	}
	var all []Reach
	var text bytes.Buffer
	for _, shard := range slices.Sorted(maps.Keys(postings)) {
		r := Reach{Shard: shard}
		if err := cmp.Or(r.readPostings(postings[shard]), r.readPayments(payments[shard])); err != nil {
			return nil, err
		}
		if err := json.NewEncoder(&text).Encode(r); err != nil {
			return nil, err
		}
		all = append(all, r)
	}
	return all, atomicfile.Write(filepath.Join(dir, ReachFile), text.Bytes(), 0o600)
}

func (r *Reach) readPostings(files []string) error {
	type dated struct {
		Shard    uint32 `parquet:"shard"`
		Number   uint64 `parquet:"number"`
		PostedAt int64  `parquet:"posted_at,timestamp(microsecond)"`
	}
	last, err := lastRow[dated](files)
	if last != nil && domain.ShardID(last.Shard) == r.Shard { // or it has sealed only its parent's so far
		r.LastPosting = last.Number
		r.Postings = new(time.UnixMicro(last.PostedAt - 1).UTC()) // the next may have the same time
	}
	return err
}

// readPayments relies on a segment being begun only once the floor has passed every id that it has.
func (r *Reach) readPayments(files []string) error {
	type named struct {
		ID string `parquet:"id"`
	}
	last, err := lastRow[named](files)
	if last == nil {
		return err
	}
	id, err := client.ParsePaymentID(last.ID)
	r.Payments = new(time.UnixMilli(domain.IDTime(id.Time).Millis()).UTC())
	return err
}

// filesByShard returns the paths in a table's folder, each shard's newest first.
func filesByShard(folder string) (map[domain.ShardID][]string, error) {
	entries, err := os.ReadDir(folder)
	files := map[domain.ShardID][]string{}
	for _, entry := range slices.Backward(entries) {
		if p, ours := partNamed(entry.Name()); ours {
			files[p.Shard] = append(files[p.Shard], filepath.Join(folder, entry.Name()))
		}
	}
	return files, err
}

// partNamed returns the shard and the number in the name of an export's file.
func partNamed(name string) (p Part, ours bool) {
	ours = exactname.Scan(name, "shard-%d-%08d-%x.parquet", &p.Shard, &p.Number, new([]byte))
	return p, ours
}

// lastRow returns that of the first file that has any, or nil.
func lastRow[Row any](paths []string) (last *Row, _ error) {
	for _, path := range paths {
		err := readTable(path, func(table *parquet.File) error {
			if table.NumRows() == 0 {
				return nil
			}
			reader, row := parquet.NewGenericReader[Row](table), make([]Row, 1)
			if err := reader.SeekToRow(table.NumRows() - 1); err != nil {
				return err
			}
			if n, err := reader.Read(row); n == 0 {
				return errors.Join(io.ErrUnexpectedEOF, err)
			}
			last = &row[0]
			return nil
		})
		if last != nil || err != nil {
			return last, err
		}
	}
	return nil, nil
}

func readTable(path string, read func(*parquet.File) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	table, err := parquet.OpenFile(file, info.Size())
	if err == nil {
		err = read(table)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
