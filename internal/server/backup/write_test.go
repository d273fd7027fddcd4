package backup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestABackupThatFailsLeavesItsFolderFitForTheNext(t *testing.T) {
	for name, left := range map[string][]string{"a new folder": nil, "one of an attempt that was killed": {lockFile, "rows"}} {
		dir := t.TempDir()
		for _, file := range left {
			if err := os.WriteFile(filepath.Join(dir, file), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		for range 2 {
			w, err := Begin(dir, &Manifest{})
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			w.Abandon()
		}
		if entries, err := os.ReadDir(dir); err != nil || len(entries) != len(left) {
			t.Errorf("%s: it now has %v, with error %v", name, entries, err)
		}
	}
}
