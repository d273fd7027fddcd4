//go:build heavy

package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	tracedChange = regexp.MustCompile(`(?:rename|unlink)\w*\(.*"([^"]+)"`)
	tracedSync   = regexp.MustCompile(`f(?:data)?sync\(\d+<([^>]+)>`)
)

// mustSyncItsFolders runs a command under strace. Each rename to a file with a suffix, or removal of one, must be followed by a sync of its folder.
func mustSyncItsFolders(t *testing.T, suffix string, command ...string) {
	trace := filepath.Join(t.TempDir(), "trace")
	args := append([]string{"-fyz", "-s4096", "-o", trace, "-e", "trace=/^(rename.*|unlink.*|fsync|fdatasync)$"}, command...)
	if output, err := exec.Command("strace", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	text, err := os.ReadFile(trace)
	check(t, err)
	unsynced := map[string]string{}
	for line := range strings.Lines(string(text)) {
		if m := tracedChange.FindStringSubmatch(line); m != nil && strings.HasSuffix(m[1], suffix) {
			unsynced[filepath.Dir(m[1])] = filepath.Base(m[1])
		} else if m := tracedSync.FindStringSubmatch(line); m != nil {
			delete(unsynced, m[1])
		}
	}
	for folder, name := range unsynced {
		t.Errorf("%s has succeeded, and a power cut could undo what it did to %s", command[1], filepath.Join(filepath.Base(folder), name))
	}
}

func TestExportAndRotateSyncTheirLastStep(t *testing.T) {
	t.Parallel()
	a := startArchived(t, 30)
	a.payUntil("a segment is dropped", hasDropped(1))
	// It exports a copy that has only that segment, since a later one may be half uploaded.
	from := t.TempDir()
	check(t, os.CopyFS(from, os.DirFS(filepath.Join(a.Dir, "archive"))))
	objects, err := filepath.Glob(filepath.Join(from, "*", "shard-0", "*"))
	check(t, err)
	for _, object := range objects {
		if !strings.HasPrefix(filepath.Base(object), "00000001-") {
			check(t, os.Remove(object))
		}
	}
	heads, err := filepath.Glob(filepath.Join(from, "*", "heads", "*"))
	check(t, err)
	for _, head := range heads {
		if !strings.Contains(filepath.Base(head), "-00000001-") {
			check(t, os.Remove(head))
		}
	}
	mustSyncItsFolders(t, ".parquet", a.Binary, "export", from, t.TempDir())
	mustSyncItsFolders(t, ".pem", a.Binary, "authority", "rotate", "--dir", a.Dir)
}
