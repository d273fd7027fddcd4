package clusterfile

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// onHosts lays a cluster out on hosts in as many sites as it has replicas.
func onHosts(t *testing.T, shards, replicas, hosts int) *Config {
	layout := Layout{Shards: shards, Replicas: replicas, Port: DefaultPort}
	for i := range hosts {
		layout.Hosts = append(layout.Hosts, Host{fmt.Sprint("db", i), fmt.Sprint("site", i*replicas/hosts)})
	}
	c, err := New(layout)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestALayoutSaysIfItHasNoFourthParty(t *testing.T) {
	for _, test := range []struct {
		shards, replicas, hosts int
		says                    string
	}{
		{16, 3, 48, ""}, {16, 3, 6, ""}, {16, 3, 9, ""}, {16, 3, 15, ""}, {2, 5, 10, ""}, {1, 1, 1, ""}, {4, 1, 1, ""},
		{1, 3, 3, "one shard"}, {16, 3, 3, "16 of the 16"}, {3, 3, 6, ""}, {2, 3, 5, "2 of the 2"},
	} {
		said := onHosts(t, test.shards, test.replicas, test.hosts).NoFourthParty()
		if !strings.Contains(said, test.says) || test.says == "" && said != "" {
			t.Errorf("%+v: it says %q", test, said)
		}
	}
}

func TestTheNextShardWitnessesUnlessTheFileNamesAnother(t *testing.T) {
	c, path := onHosts(t, 3, 3, 9), filepath.Join(t.TempDir(), FileName)
	if got := c.Topology().Witnesses(2); len(c.shorten().Witnesses) > 0 || !slices.Equal(got, []domain.MachineID{1, 2, 3}) {
		t.Fatalf("the file names %v, and shard 2 has %v", c.Witnesses, got)
	}
	for _, bad := range []map[domain.ShardID]Machines{{1: {4, 5, 6}}, {1: {10, 11, 12}}, {3: {4, 5, 6}}, {1: {7, 8}}, {1: {7, 7, 8}}} {
		c.Witnesses = bad
		if c.Save(path) == nil {
			t.Errorf("it takes %v", bad)
		}
	}
	c.Witnesses = map[domain.ShardID]Machines{0: {4, 5, 6}, 1: {7, 8, 9}, 2: {4, 5, 6}}
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if topology := loaded.Topology(); !slices.Equal(topology.Witnessed(4), []domain.ShardID{0, 2}) || topology.Witnessed(1) != nil {
		t.Errorf("servers 1 and 4 witness %v and %v", topology.Witnessed(1), topology.Witnessed(4))
	}
}
