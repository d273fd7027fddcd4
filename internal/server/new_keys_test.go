package server

import (
	"slices"
	"testing"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestAServerShipsNothingInTheClearOnceItHasHeardOfKeys(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	key, err := age.GenerateX25519Identity()
	check(err)
	plain, err := clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 1, Hosts: []clusterfile.Host{{Name: "db"}}, Port: 1})
	check(err)
	for _, startsWithKeys := range []bool{false, true} {
		plain.Backups.Address = t.TempDir()
		sealed := new(*plain)
		sealed.Backups.Recipients = []string{key.Recipient().String()}
		started, heard := plain, sealed
		if startsWithKeys {
			started, heard = heard, started
		}
		s := &server{bundle: &bundle{config: started, self: started.Server(1)}}
		s.Data = t.TempDir()
		s.read.Store(&reading{config: heard})
		opened, err := (&hosted{server: s}).openBackups()
		check(err)
		opened.(backups).mount.Recollection.Shipped = nil
		check(opened.PutLog(t.Context(), &shipper.Piece{Span: shipper.Span{To: shard.Point{Entries: 1, Clock: 1}}, Entries: [][]byte{[]byte("an entry")}}))
		place, err := backup.OpenPlace(plain.Backups.Address)
		check(err)
		run, err := place.RunOf(t.Context(), &backup.Base{Source: backup.Source{Cluster: plain.ID}})
		check(err)
		if len(run.Logs) != 1 || !run.Logs[0].Sealed {
			t.Fatalf("the place has %+v", run.Logs)
		}
		_, err = place.ReadLog(t.Context(), run.Logs[0], []age.Identity{key})
		check(err)
	}
}

func TestTheLastKeysStayInForceWhenAllAreDropped(t *testing.T) {
	with := func(keys ...string) *clusterfile.Config {
		config, err := clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 1, Hosts: []clusterfile.Host{{Name: "db"}}, Port: 1})
		if err != nil {
			t.Fatal(err)
		}
		config.Backups.Recipients = keys
		return config
	}
	for _, started := range []*clusterfile.Config{with(), with("retired")} {
		b := &bundle{config: started, self: started.Server(1)}
		b.read.Store(newReading(started, 1))
		for _, heard := range []*clusterfile.Config{with("new"), with(), with()} {
			b.read.Store(b.readingOf(heard))
			if keys := b.backupSettings().Recipients; !slices.Equal(keys, []string{"new"}) {
				t.Errorf("a server that started with %v hears of %v, and uses %v", started.Backups.Recipients, heard.Backups.Recipients, keys)
			}
		}
	}
}
