package identity

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARetiredKeyIsDestroyedWithItsDrafts(t *testing.T) {
	dir, first := t.TempDir(), must(NewAuthority("c1"))
	ok(t, first.Save(dir))
	draft := filepath.Join(dir, "."+filepath.Base(keyPath(dir, 1))+"-12345")
	ok(t, os.Link(keyPath(dir, 1), draft))
	ok(t, must(must(first.Successor()).Retire()).Save(dir))
	if _, err := os.Stat(draft); err == nil {
		t.Error("a draft of the retired key is left")
	}
}
