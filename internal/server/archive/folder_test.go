package archive

import (
	"errors"
	"io/fs"
	"testing"
	"testing/fstest"
)

// barred has one folder that cannot be read. Real permissions would not stop root.
type barred struct {
	fstest.MapFS
	folder string
}

func (b barred) ReadDir(name string) ([]fs.DirEntry, error) {
	if name == b.folder {
		return nil, fs.ErrPermission
	}
	return b.MapFS.ReadDir(name)
}

func TestAListingPassesOverUnreadableFoldersUnlessTheyAreOurs(t *testing.T) {
	const cluster = "0123456789abcdef"
	for folder, want := range map[string]error{
		"lost+found": nil, ".snapshot": nil, "private": nil, "old/lost+found": nil, cluster + "/lost+found": nil,
		cluster: fs.ErrPermission, cluster + "/shard-1": fs.ErrPermission, ".": fs.ErrPermission,
	} {
		found := 0
		files := barred{fstest.MapFS{cluster + "/shard-0/segment": {}, folder + "/file": {}}, folder}
		err := walk(t.Context(), files, ".", "", func(Object) bool {
			found++
			return true
		})
		if !errors.Is(err, want) || err == nil && found != 1 {
			t.Errorf("beside %s, %d objects were listed: %v", folder, found, err)
		}
	}
}
