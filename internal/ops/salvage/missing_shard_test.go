package salvage_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

func TestAnExportRefusesAPlaceThatLacksAWholeShard(t *testing.T) {
	t.Parallel()
	s := start(t, sealing(localcluster.Options{}))
	s.expectExported(s.payAround())
	s.Kill(s.Servers()...)
	place := s.Config.Archive.Places[0].From(s.Bundle(1))
	check(t, os.RemoveAll(filepath.Join(place, s.Config.ID, "shard-0")))
	if out, err := exec.Command(s.Binary, "export", place, t.TempDir()).Output(); err == nil {
		t.Errorf("it says: %s", out)
	}
}
