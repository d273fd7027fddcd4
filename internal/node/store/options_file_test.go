package store_test

import (
	"slices"
	"strings"
	"testing"
)

func TestADamagedNoteOfPebblesOptionsCostsNothing(t *testing.T) {
	want := someRows("kept")
	fs := formatted(t, want)
	names, err := fs.List("/data/state")
	check(t, err)
	note := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") })]
	rewrite(t, fs, "/data/state/"+note, func([]byte) []byte { return []byte("rot") })
	if found, _, _, err := reopen(on(fs)); err != nil || !same(found, want) {
		t.Fatalf("it has %d of %d rows, and the error %v", len(found), len(want), err)
	}
}
