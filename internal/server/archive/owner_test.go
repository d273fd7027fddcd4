package archive

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestWhatRootWritesBelongsToTheServersUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const user, group = 4242, 4243
	for _, theirs := range []string{".", serversFolder} {
		dir := t.TempDir()
		place, err := Open(dir)
		if err := errors.Join(err, os.MkdirAll(filepath.Join(dir, theirs), 0o700), os.Chown(filepath.Join(dir, theirs), user, group)); err != nil {
			t.Fatal(err)
		}
		if _, err := place.Put(t.Context(), "replaced/cluster/warrant", strings.NewReader("signed"), 6); err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"replaced", "replaced/cluster", "replaced/cluster/warrant"} {
			info, err := os.Stat(filepath.Join(dir, name))
			if err != nil {
				t.Fatal(err)
			}
			if owner := info.Sys().(*syscall.Stat_t); owner.Uid != user || owner.Gid != group || info.Mode()&0o007 != 0 {
				t.Errorf("where the servers own %q, %s belongs to %d:%d, with mode %v", theirs, name, owner.Uid, owner.Gid, info.Mode())
			}
		}
	}
}

func TestRootDoesNotKeepTheServersFolderThatItMakes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	for _, made := range []string{".", serversFolder} { // the second as by an earlier release
		dir := t.TempDir()
		place, err := Open(dir)
		if err := errors.Join(err, os.MkdirAll(filepath.Join(dir, made), 0o750), os.Chown(dir, 4242, 4243)); err != nil {
			t.Fatal(err)
		}
		_, err = place.Put(t.Context(), serversFolder+"/origin/generation-1", strings.NewReader("taken"), 5)
		info, unread := os.Stat(filepath.Join(dir, serversFolder))
		if err := errors.Join(err, unread); err != nil {
			t.Fatal(err)
		}
		if user := info.Sys().(*syscall.Stat_t).Uid; user != 4242 {
			t.Errorf("the servers' folder belongs to user %d", user)
		}
	}
}
