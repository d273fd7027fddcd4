package export

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/parquet-go/parquet-go"
)

// nullsKey is in the metadata of each file whose nulls are exact. Until version 4, a file could have a zero or an empty string for a null.
const nullsKey = "tollgate.nulls"

// MendNulls writes again each of an export's files that an earlier version made, and tells mended of it.
// It needs no segment, since no optional column was ever meant to hold a zero.
func MendNulls(dir string, mended func(path string)) error {
	for table := range tables {
		folder := filepath.Join(dir, table)
		names, err := fs.Glob(os.DirFS(folder), "shard-*.parquet")
		if err != nil {
			return err
		}
		for _, name := range names {
			path := filepath.Join(folder, name)
			wrote, err := mendFile(path)
			if err != nil {
				return fmt.Errorf("%s cannot be checked, so export to a new folder: %w", path, err)
			}
			if wrote {
				mended(path)
			}
		}
	}
	return nil
}

func mendFile(path string) (wrote bool, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	old, err := parquet.OpenFile(file, info.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return false, err
	}
	if _, exact := old.Lookup(nullsKey); exact {
		return false, nil
	}
	draft, err := os.CreateTemp(filepath.Dir(path), ".draft-*")
	if err != nil {
		return false, err
	}
	defer func() { _ = os.Remove(draft.Name()) }() // it is gone already if all went well
	err = errors.Join(copyWithNulls(draft, old), draft.Chmod(info.Mode()), draft.Sync(), draft.Close())
	if err != nil {
		return false, err
	}
	return true, os.Rename(draft.Name(), path)
}

// copyWithNulls keeps a file's own columns, which may be fewer than today's.
func copyWithNulls(to io.Writer, old *parquet.File) error {
	schema := old.Schema()
	var optional []bool // by column
	for _, path := range schema.Columns() {
		leaf, _ := schema.Lookup(path...)
		optional = append(optional, leaf.Node.Optional())
	}
	file := parquet.NewWriter(to, append(fileOptions(), schema)...)
	withNulls := parquet.RowWriterFunc(func(rows []parquet.Row) (int, error) {
		for _, row := range rows {
			for i, v := range row {
				if optional[v.Column()] && !v.IsNull() && isZero(v) {
					row[i] = parquet.NullValue().Level(v.RepetitionLevel(), v.DefinitionLevel()-1, v.Column())
				}
			}
		}
		return file.WriteRows(rows)
	})
	for _, group := range old.RowGroups() {
		rows := group.Rows()
		_, err := parquet.CopyRows(withNulls, rows)
		if err := errors.Join(err, rows.Close()); err != nil {
			return err
		}
	}
	return file.Close()
}

func isZero(v parquet.Value) bool {
	if v.Kind() == parquet.ByteArray {
		return len(v.ByteArray()) == 0
	}
	return v.Int64() == 0
}
