package salvage_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A link to itself fails to open for every user, root too.
func TestAFileOfADiskThatCannotBeReadStopsASalvage(t *testing.T) {
	place, _, _ := shipFork(t, false, func(string) {})
	for _, name := range []string{"", "label.json", "shard-0/label.json", "shard-0/fallbacks", backup.RevokedFile} {
		disk := t.TempDir()
		check(t, os.WriteFile(filepath.Join(disk, clusterfile.Claim{Server: 1, Cluster: "abc"}.File()), nil, 0o600))
		check(t, os.Mkdir(filepath.Join(disk, "shard-0"), 0o700))
		var want error
		if name != "" {
			check(t, os.Symlink(filepath.Base(name), filepath.Join(disk, name)))
			want = syscall.ELOOP
		}
		_, err := salvage.Run(t.Context(), salvage.Options{From: place, Disks: []string{disk}, Cut: salvage.Nowhere, Scratch: t.TempDir()})
		if !errors.Is(err, want) {
			t.Errorf("with %q unreadable, the salvage ends with %v", name, err)
		}
	}
}
