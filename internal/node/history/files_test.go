package history

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// An audit reads on its caller's goroutine, which a replica that stops or is moved does not wait for.
func TestAReadOutlastsTheClosingOfItsFolderAndLeavesNoFileOpen(t *testing.T) {
	r, open := newCopyRig(t), 0
	files := &Files{FS: countingOpen{vfs.Default, &open}, Dir: filepath.Join(t.TempDir(), Folder)}
	r.check(files.createVerified(r.seal, r.write))
	g := &shard.Segment{Number: r.seal.Number, Hash: r.seal.Hash}
	r.check(files.Read(g, func(s *segment.Segment) error {
		files.Close()
		return s.Verify()
	}))
	r.check(files.Read(g, (*segment.Segment).Verify))
	if open != 0 {
		t.Errorf("%d files are still open", open)
	}
}

// countingOpen counts the files that are open for reading.
type countingOpen struct {
	vfs.FS
	open *int
}

func (c countingOpen) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	*c.open++
	return countedFile{file, c.open}, nil
}

type countedFile struct {
	vfs.File
	open *int
}

func (f countedFile) Close() error {
	*f.open--
	return f.File.Close()
}
