package server

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
)

func TestTheLayoutOutlastsEitherOfItsFolders(t *testing.T) {
	for fault, spoil := range map[string]func(path string, old []byte) error{
		"old":     func(path string, old []byte) error { return os.WriteFile(path, old, 0o600) },
		"damaged": func(path string, old []byte) error { return os.WriteFile(path, old[1:], 0o600) },
		"flipped": func(path string, old []byte) error {
			return os.WriteFile(path, bytes.Replace(old, []byte(`"Edition":1`), []byte(`"Edition":9`), 1), 0o600)
		},
		"lost": func(path string, _ []byte) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		for _, folder := range []string{"data", "bundle/learnt"} {
			dir := t.TempDir()
			b := &bundle{config: &clusterfile.Config{ID: "c"}}
			b.Options = Options{Bundle: filepath.Join(dir, "bundle"), Data: filepath.Join(dir, "data"), Log: slog.New(slog.DiscardHandler)}
			save := func(edition uint64) {
				if err := b.saveLayout(&layout.Holding{Saved: layout.Saved{Logged: call.Layout{Edition: edition}}}); err != nil {
					t.Fatal(err)
				}
			}
			path := layout.FileIn(filepath.Join(dir, folder), "c")
			save(1)
			old, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			save(2)
			if err := spoil(path, old); err != nil {
				t.Fatal(err)
			}
			if saved, _ := b.readLayout(); saved.Logged.Edition != 2 {
				t.Errorf("with the copy in %s %s, the server starts from edition %d, not 2", folder, fault, saved.Logged.Edition)
			}
		}
	}
}

// A server's move to another host, or a new server, makes no edition.
func TestAMovedServerOutlastsEitherFolderOfTheLayout(t *testing.T) {
	want := []clusterfile.Server{{ID: 3, Moves: 2, Peer: "new:7101"}, {ID: 4, Peer: "added:7101"}}
	for _, was := range [][]clusterfile.Server{nil, {{ID: 3, Moves: 1, Peer: "old:7101"}}} {
		for old := range 2 {
			b := &bundle{config: &clusterfile.Config{ID: "c"}}
			b.Options = Options{Bundle: t.TempDir(), Data: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
			saved := layout.Saved{Logged: call.Layout{Edition: 1}, Learnt: want}
			if err := b.saveLayout(&layout.Holding{Saved: saved}); err != nil {
				t.Fatal(err)
			}
			saved.Learnt = was
			if err := os.WriteFile(b.layoutFiles()[old], saved.Encode(), 0o600); err != nil {
				t.Fatal(err)
			}
			if got, _ := b.readLayout(); !slices.Equal(got.Learnt, want) {
				t.Errorf("with %v in %s, the server starts with %v", was, b.layoutFiles()[old], got.Learnt)
			}
		}
	}
}
