package server_test

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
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

func TestAnExportRefusesTheWrongShard(t *testing.T) {
	peak := segmenttest.Peak(10)
	t.Run("postings", func(t *testing.T) { exportAsEachShard(t, segmenttest.Rows{Postings: peak.Postings}) })
	t.Run("payments", func(t *testing.T) { exportAsEachShard(t, segmenttest.Rows{Payments: peak.Payments}) })
}

func exportAsEachShard(t *testing.T, rows segmenttest.Rows) {
	data := t.TempDir()
	topology := domain.NewTopology([]domain.ShardID{0, 1})
	check(t, store.Format(store.Options{FS: vfs.Default, Dir: data, Label: store.LabelOf("test", topology, 2), Log: slog.New(slog.DiscardHandler)}, nil))
	hasher := segment.NewHasher(1)
	for _, posting := range rows.Postings {
		hasher.AddPosting(posting)
	}
	for _, payment := range rows.Payments {
		hasher.AddPayment(payment)
	}
	own, copied, link := filepath.Join(data, history.Folder), filepath.Join(t.TempDir(), "copy"), filepath.Join(t.TempDir(), "link")
	for _, folder := range []string{own, copied} {
		check(t, os.MkdirAll(folder, 0o700))
		check(t, os.WriteFile(filepath.Join(folder, history.Name(1, hasher.Sum())), rows.Bytes(), 0o600))
	}
	check(t, os.Symlink(own, link))

	to := t.TempDir()
	for _, step := range []struct{ from, shard, want string }{
		{own, "0", "give --shard 1"},
		{"file://" + own, "7", "give --shard 1"},
		{link, "0", "give --shard 1"},
		{own, "1", "Exported 1 segments"},
		{copied, "0", "wrong --shard"},
		{copied, "1", "Exported 0 segments"},
	} {
		output, err := exec.Command(localtest.Binary(t), "export", step.from, to, "--shard", step.shard).CombinedOutput()
		if !strings.Contains(string(output), step.want) || (err == nil) != strings.HasPrefix(step.want, "Exported") {
			t.Errorf("%s as shard %s: want %q, got %v: %s", step.from, step.shard, step.want, err, output)
		}
	}
}
