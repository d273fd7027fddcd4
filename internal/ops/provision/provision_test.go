package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newFolder(t *testing.T) *Folder {
	layout := clusterfile.Layout{Shards: 1, Replicas: 3, Hosts: []clusterfile.Host{{Name: "a"}}, Port: clusterfile.DefaultPort}
	return must(Open(must(Init(t.TempDir(), must(clusterfile.New(layout)))).Dir))
}

func TestABundleHoldsOnlyWhatItsServerNeeds(t *testing.T) {
	f := newFolder(t)
	var names []string
	for _, entry := range must(os.ReadDir(f.Bundle(2))) {
		names = append(names, entry.Name())
	}
	if !slices.Equal(names, []string{"ca.pem", "cert.pem", "cluster.yaml", "key.pem"}) {
		t.Errorf("the bundle holds %v", names)
	}
	if id := must(identity.Keep(f.Bundle(2))).Server(); id != 2 {
		t.Errorf("the bundle is server %d's", id)
	}
}

func TestRevocationsAtOnceReachEveryBundle(t *testing.T) {
	f := newFolder(t)
	for member := range domain.MemberID(20) {
		var group errgroup.Group
		for number := range uint32(8) {
			group.Go(func() error { return NoteRevoked(f.Dir, domain.Terminal(member, number+1)) })
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		for _, s := range f.Config.Servers {
			if list := must(backup.ReadRevoked(filepath.Join(f.Bundle(s.ID), backup.RevokedFile))); len(list.Terminals) != 8*int(member+1) {
				t.Fatalf("bundle %d lists %d, want %d", s.ID, len(list.Terminals), 8*(member+1))
			}
		}
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	f := newFolder(t)
	if _, err := Init(f.Dir, f.Config); err == nil {
		t.Error("the authority was replaced")
	}
}

func TestEnrol(t *testing.T) {
	f := newFolder(t)
	gateway := identity.Gateway(domain.Terminal(12, 3))
	if err := f.Enrol(gateway); err != nil {
		t.Fatal(err)
	}
	if got := must(identity.Load(filepath.Join(f.Dir, "terminals", "12.3"))); got.Identity != gateway {
		t.Errorf("enrolled %s", got.Identity)
	}
}

func TestMoveReachesEveryBundle(t *testing.T) {
	f := newFolder(t)
	if err := f.Move(3, clusterfile.Host{Name: "b"}, 9000); err != nil {
		t.Fatal(err)
	}
	if err := f.Move(2, clusterfile.Host{Name: "b"}, 9001); err == nil {
		t.Error("two servers were given one port")
	}
	for id := domain.MachineID(1); id <= 3; id++ {
		c := must(clusterfile.Load(filepath.Join(f.Bundle(id), clusterfile.FileName)))
		if c.Server(3).Peer != "b:9001" || c.Server(2).Peer != "a:7104" || c.Server(id).Data != filepath.Join(f.Bundle(id), "data") {
			t.Errorf("bundle %d has %+v", id, c.Servers)
		}
	}
}

func TestParseTerminals(t *testing.T) {
	if got := fmt.Sprint(must(ParseTerminals([]string{"0.2", "1-2.7-8"}))); got != "[0.2 1.7 1.8 2.7 2.8]" {
		t.Errorf("got %s", got)
	}
	for _, name := range []string{"12", "12.0", "1.5-4", "a.1", "1.4294967296", "1-4000000000.1-4000000000"} {
		if _, err := ParseTerminals([]string{name}); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
