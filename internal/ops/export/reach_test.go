package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
)

// folderOf returns a history folder with some segments of a shard.
func folderOf(t *testing.T, shard domain.ShardID, files ...[]byte) (*archive.Place, []Part) {
	from := t.TempDir()
	for i, file := range files {
		must(0, os.WriteFile(filepath.Join(from, history.Name(uint64(i+1), open(t, file).Hash)), file, 0o600))
	}
	place := must(archive.Open(from))
	return place, must(InFolder(must(place.List(t.Context())), shard))
}

func TestAnExportSaysHowFarEachShardIsComplete(t *testing.T) {
	all, to := segmenttest.Peak(300), t.TempDir()
	const sealed = 256 // of the postings
	for shard, files := range [][][]byte{
		{segmenttest.Rows{Postings: all.Postings[:sealed], Payments: all.Payments[:100]}.Bytes(), segmenttest.Rows{Payments: all.Payments[100:]}.Bytes()},
		{sealedAfterSplit(1, all.Postings[sealed:], all.Postings[len(all.Postings)-1].Number)},
	} {
		place, parts := folderOf(t, domain.ShardID(shard), files...)
		must(0, All(t.Context(), parts, place, to, func(Part) {}))
	}
	reaches := must(StoreReach(to))
	r := reaches[0]
	last, next := all.Postings[sealed-1], all.Postings[sealed]
	if r.LastPosting != last.Number || r.Postings.UnixMicro() >= micros(next.At) || r.Postings.UnixMicro() < micros(last.At)-1 {
		t.Errorf("its postings end with %d at %d, the next is at %d, and it says %+v", last.Number, last.At, next.At, r)
	}
	if newest := domain.PaymentIDOfKey(all.Payments[len(all.Payments)-1].Key); r.Payments.UnixMilli() != newest.Time.Millis() {
		t.Errorf("its payments end with %v, and it says %v", newest, r.Payments)
	}
	want := fmt.Sprintf(`{"shard":0,"last_posting":%d,"postings_complete_through":%q,"payments_complete_through":%q}
{"shard":1,"last_posting":0,"postings_complete_through":null,"payments_complete_through":null}
`, last.Number, r.Postings.Format(time.RFC3339Nano), r.Payments.Format(time.RFC3339Nano))
	if got := string(must(os.ReadFile(filepath.Join(to, ReachFile)))); got != want {
		t.Errorf("it stored\n%swant\n%s", got, want)
	}
}

func TestASegmentThatWasNotReadIsNotCalledUnsound(t *testing.T) {
	place, parts := folderOf(t, 0, segmenttest.Peak(10).Bytes())
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	if err := All(interrupted, parts, place, t.TempDir(), func(Part) {}); !errors.Is(err, context.Canceled) || strings.Contains(err.Error(), "sound") {
		t.Errorf("an interrupted export gives: %v", err)
	}
	path := filepath.Join(place.Folder(), parts[0].Objects[0].Name)
	must(0, errors.Join(os.Remove(path), os.Symlink(path, path)))
	if err := All(t.Context(), parts, place, t.TempDir(), func(Part) {}); err == nil || !strings.HasPrefix(err.Error(), "could not read segment 1") {
		t.Errorf("a file that cannot be opened gives: %v", err)
	}
}

func TestAnExportNeedsNoFolderForTemporaryFiles(t *testing.T) {
	place, parts := folderOf(t, 0, segmenttest.Peak(10).Bytes())
	to := filepath.Join(t.TempDir(), "new")
	t.Setenv("TMPDIR", filepath.Join(to, "missing"))
	if _, err := Inherited(t.Context(), place, parts, to); err != nil {
		t.Error(err)
	}
}
