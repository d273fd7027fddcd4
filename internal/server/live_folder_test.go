package server

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestAFolderThatIsInUseIsNeverMarkedAsMoved(t *testing.T) {
	config, err := clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 1, Hosts: []clusterfile.Host{{Name: "db"}}, Port: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := &server{bundle: &bundle{self: config.Server(1)}}
	s.Data = t.TempDir()
	dir := config.Replica(1).Folder(s.Data)
	if err := store.Format(store.Options{FS: vfs.Default, Dir: dir, Label: store.LabelOf(config.ID, config.Topology(), 1), Log: slog.New(slog.DiscardHandler)}, nil); err != nil {
		t.Fatal(err)
	}
	config.Replicas[0].Moves = 1
	config.Replicas[0].Data = "/another/disk"
	for _, running := range [][]*hosted{{{dir: dir}}, nil} {
		s.hosted.Store(&running)
		s.markLeftovers(config, nil)
		if marked := clusterfile.Marked(dir, clusterfile.MovedFile); marked != (running == nil) {
			t.Errorf("with %d replicas running, whether the folder is marked is %v", len(running), marked)
		}
	}
}
