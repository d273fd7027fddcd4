package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
)

func TestEmptyFlagsUndoWhatWasAdvertised(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "c")
	fileAfter := func(args ...string) string {
		root := rootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(append(args, "--dir", dir))
		noError(t, root.Execute())
		return read(t, filepath.Join(dir, "cluster.yaml"))
	}
	fileAfter("init", "--shards", "1")
	set := fileAfter("advertise", "--at", "pay.example.com:7100", "--names", "other.example.com", "--proxies", "10.0.1.0/24")
	undone := fileAfter("advertise", "--at", "", "--names", "", "--proxies", "")
	for _, setting := range []string{"pay.example.com", "other.example.com", "10.0.1.0"} {
		if !strings.Contains(set, setting) || strings.Contains(undone, setting) {
			t.Errorf("%s was not set and then undone:\n%s", setting, undone)
		}
	}
}
