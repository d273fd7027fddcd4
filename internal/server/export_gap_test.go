package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
)

// exportSegments exports a history folder that has some of the segments 1 to 3.
func exportSegments(t *testing.T, to string, numbers ...int) (output []byte, _ error) {
	folder, all := t.TempDir(), segmenttest.Peak(300)
	third := len(all.Postings) / 3
	for _, number := range numbers {
		rows := segmenttest.Rows{Postings: all.Postings[(number-1)*third : number*third]}
		hasher := segment.NewHasher(1)
		for _, posting := range rows.Postings {
			hasher.AddPosting(posting)
		}
		check(t, os.WriteFile(filepath.Join(folder, history.Name(uint64(number), hasher.Sum())), rows.Bytes(), 0o600))
	}
	return exec.Command(localtest.Binary(t), "export", folder, to, "--shard", "0").CombinedOutput()
}

// A replica's history folder lacks its second segment, as it does while that is being mended.
func TestAnExportOfAReplicasFolderRefusesAGap(t *testing.T) {
	if output, err := exportSegments(t, t.TempDir(), 1, 3); err == nil {
		t.Errorf("segment 2 is missing, and the export succeeded:\n%s", output)
	}
}

// A replica that has dropped its oldest segments can still add to an export that has them.
func TestAnExportGoesOnFromWhatItHasAlready(t *testing.T) {
	to := t.TempDir()
	for _, numbers := range [][]int{{1, 2}, {2, 3}} {
		if output, err := exportSegments(t, to, numbers...); err != nil {
			t.Fatalf("segments %d: %v: %s", numbers, err, output)
		}
	}
	if output, err := exportSegments(t, t.TempDir(), 2); err == nil {
		t.Errorf("segment 1 is missing, and the export succeeded:\n%s", output)
	}
}

func TestAnExportOfAReplicasFolderRefusesWhatItCannotCompare(t *testing.T) {
	to := t.TempDir()
	if output, err := exportSegments(t, to, 1, 2); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if output, err := exportSegments(t, to, 1); err == nil {
		t.Errorf("the replica has no segment 2, and the export succeeded:\n%s", output)
	}
	if output, err := exportSegments(t, to, 3); err == nil {
		t.Errorf("the replica has no segment in common with the folder, and the export succeeded:\n%s", output)
	}
}
