package backup

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Noting a bucket makes no call to it.
func TestAServerThatHasUsedABucketMayMoveToAnEmptyFolder(t *testing.T) {
	config, data := &clusterfile.Config{ID: "c"}, t.TempDir()
	config.Backups.Address = "s3://ledger/backups?endpoint=http://127.0.0.1:1"
	if err := NoteInherited(t.Context(), config, 1, data); err != nil {
		t.Fatal(err)
	}
	if (&Recollection{Data: data, Shipped: func() bool { return true }}).missesANote(config) {
		t.Error("any folder would be taken for a bare mount point")
	}
}
