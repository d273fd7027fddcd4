package internal

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A package may import those on its own line or above, as ARCHITECTURE.md says.
var layers = [][]string{
	{"codec", "domain", "call", "quota", "timers", "rows"},
	{"ledger", "link", "lease", "commit", "shard"},
	{"socket", "store", "peer", "replica", "leader", "router", "node"},
	{"atomicfile", "frame", "identity", "cluster", "door", "monitor", "cut", "audit", "backup", "server"},
	{"provision", "console", "cli"},
	{"lab"},
}

// The first two layers are the state machine, which must give the same result on every replica.
const pureLayers = 2

var impure = []string{"os", "net", "syscall", "math/rand", "math/rand/v2", "crypto/rand", "context", "log/slog"}

func layerOf(path string) int {
	top, _, _ := strings.Cut(path, "/")
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, top) })
}

func TestImportsPointInward(t *testing.T) {
	filepath.WalkDir(".", func(dir string, _ fs.DirEntry, _ error) error {
		pkg, err := build.ImportDir(dir, 0)
		if err != nil || dir == "." || strings.HasSuffix(dir, "test") {
			return nil
		}
		layer := layerOf(filepath.ToSlash(dir))
		if layer < 0 {
			t.Errorf("%s is in no layer", dir)
		}
		for _, path := range pkg.Imports {
			_, inner, ours := strings.Cut(path, "tollgate/internal/")
			if ours && layerOf(inner) > layer || layer < pureLayers && slices.Contains(impure, path) {
				t.Errorf("%s imports %s", dir, path)
			}
			// The history checker is evidence only if it shares nothing with the servers.
			if ours && (dir == "lab/check" || dir == "lab/history") && layerOf(inner) < len(layers)-1 {
				t.Errorf("%s imports %s", dir, path)
			}
		}
		return nil
	})
}
