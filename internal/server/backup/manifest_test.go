package backup

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Layout 3 had other rows under the same version.
func TestABackupFromBeforeTheRowsChangedIsRefused(t *testing.T) {
	dir, m := t.TempDir(), &Manifest{Layout: 3, Version: version.First, OldestVersion: version.First}
	m.ID = m.checksum()
	text, _ := json.Marshal(m)
	if err := os.WriteFile(filepath.Join(dir, manifestFile), text, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadManifest(dir); err == nil || !strings.Contains(err.Error(), "run the release that wrote it") {
		t.Errorf("reading it gave error %v", err)
	}
}

// So had layout 4, whose links had no checksums.
func TestABackupFromBeforeTheLinksChangedIsRefused(t *testing.T) {
	dir, m := t.TempDir(), &Manifest{Layout: 4, Version: version.First, OldestVersion: version.First}
	if err := m.write(dir); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadManifest(dir); err == nil || !strings.Contains(err.Error(), "run the release that wrote it") {
		t.Errorf("reading it gave error %v", err)
	}
}
