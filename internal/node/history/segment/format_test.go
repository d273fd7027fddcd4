package segment_test

import (
	"bytes"
	"flag"
	"os"
	"testing"
)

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
