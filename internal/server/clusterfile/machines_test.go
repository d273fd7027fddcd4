package clusterfile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func shared(shards, machines int) *Config {
	layout := Layout{Shards: shards, Replicas: 3, Machines: machines, Port: DefaultPort, Data: "/data", DoorHosts: ParseHosts([]string{"door1=s0", "door2=s1"})}
	for i := range machines {
		layout.Hosts = append(layout.Hosts, Host{fmt.Sprint("db", i), fmt.Sprint("s", i*3/machines)})
	}
	return must(New(layout))
}

// saved returns a file's text, which must load as it was.
func saved(t *testing.T, c *Config) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), FileName)
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	if again := must(LoadAsWritten(path)); !reflect.DeepEqual(again, c) {
		t.Errorf("it was %+v, and is loaded as %+v", c, again)
	}
	return string(must(os.ReadFile(path)))
}

func TestShardsSitOnTriosThatSpanTheSitesAndAreWitnessedByAnother(t *testing.T) {
	for _, size := range [][2]int{{16, 6}, {1, 6}, {256, 12}, {16, 9}} {
		c := shared(size[0], size[1])
		topology := c.Topology()
		if c.WeakSpot()+c.NoFourthParty() != "" {
			t.Errorf("%v: %s%s", size, c.WeakSpot(), c.NoFourthParty())
		}
		for _, s := range c.Holders() {
			if n, even := len(topology.ReplicasOn(s.ID)), size[0]*3/size[1]; n < even || n > even+1 || len(topology.Mates(s.ID)) > 3 {
				t.Errorf("%v: server %d has %d replicas, with %v", size, s.ID, n, topology.Mates(s.ID))
			}
		}
		saved(t, c)
	}
	if said := shared(16, 3).NoFourthParty(); !strings.Contains(said, "16 of the 16 shards have no witnesses") {
		t.Errorf("on three machines it says %q", said)
	}
	if _, err := New(Layout{Shards: 2, Replicas: 3, Machines: 4, Hosts: []Host{{Name: "a"}}, Port: DefaultPort}); err == nil {
		t.Error("four machines make trios")
	}
}

func TestAFileKeepsItsShortFormUntilAReplicaMoves(t *testing.T) {
	c := onHosts(t, 3, 3, 9)
	must(c.Add(Host{Name: "door"}, 0, true))
	if err := move(c, 0, 4, 7); err != nil {
		t.Fatal(err)
	}
	if text := saved(t, c); !strings.Contains(text, "\nservers:") || strings.Contains(text, "replicas:") {
		t.Errorf("with a door, it is:\n%s", text)
	}
	if err := move(c, 0, 1, 4); err != nil {
		t.Fatal(err)
	}
	saved(t, c)
	if got := fmt.Sprint(c.DataOf(1), " ", c.DataOf(4), c.Topology().Witnesses(2)); got != "data/shard-0 data[1 2 3]" {
		t.Errorf("the folders on server 4, and shard 2's witnesses, are %s", got)
	}
}

func TestAMovedReplicaNeverGetsAFolderThatWasLeftBehind(t *testing.T) {
	c := shared(2, 9)
	used := map[string]bool{"1 " + c.DataOf(1): true, "2 " + c.DataOf(2): true}
	for _, hop := range [][2]domain.MachineID{{1, 7}, {2, 1}, {7, 2}, {1, 7}, {2, 1}} {
		if err := move(c, 0, hop[0], hop[1]); err != nil {
			t.Fatal(err)
		}
		saved(t, c)
		place := fmt.Sprint(hop[1], " ", c.DataOf(c.Topology().ReplicaOn(hop[1], 0)))
		if used[place] {
			t.Errorf("the move %v gives server and folder %s again", hop, place)
		}
		used[place] = true
	}
}

func TestTheFirstReleasesFileLoads(t *testing.T) {
	c := must(parse([]byte("share_packets: true\n" + twoShards)))
	if c.Replica(2) != (Replica{ID: 2, Shard: 1, Machine: 2, Data: "."}) || c.DataOf(2) != "/two" {
		t.Errorf("it has %+v", c.Replicas)
	}
}

func TestBrokenLayoutsSayWhatToDo(t *testing.T) {
	text := saved(t, shared(2, 6))
	for _, test := range [][3]string{
		{"shard: 0, machine: 2", "shard: 0, machine: 1", "two replicas of shard 0"},
		{"shard: 0, machine: 2", "shard: 0, machine: 4", "both a replica and a witness"},
		{"shard: 0, machine: 2", "shard: 0, machine: 7", "only a door"},
		{"shard: 0, machine: 2", "shard: 0, machine: 0", "not listed"},
		{"0: [4, 5, 6]", "0: [4, 5, 8]", "only a door"},
		{"0: [4, 5, 6]", "0: [4, 5]", "gives 2 servers to shard 0"},
		{"{id: 2, shard", "{id: 3, shard", "in order"},
		{"shard: 0, machine: 2", "shard: 0, machine: 2, data: 's3://bucket'", "URL"},
		{"site: s0", "removed: true", "on machine 1, which is not listed"},
		{"replicas:", "servers: [{id: 9}]\nreplicas:", "both servers and replicas"},
	} {
		_, err := parse([]byte(strings.Replace(text, test[0], test[1], 1)))
		if err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("with %q for %q: got %v, want %q", test[1], test[0], err, test[2])
		}
	}
	c := shared(4, 6)
	c.Replicas[6].Data = "shard-0"
	if err := c.Check(); err == nil || !strings.Contains(err.Error(), "give each its own") {
		t.Errorf("two replicas in one folder gave %v", err)
	}
}

func TestARunningServerFollowsEditsButNeverGoesBack(t *testing.T) {
	c := shared(2, 9)
	for name, edit := range map[string]func() error{
		"add":     func() error { _, err := c.Add(Host{Name: "db0"}, 0, false); return err },
		"remove":  func() error { return c.Remove(10) },
		"replica": func() error { return move(c, 0, 1, 7) },
		"witness": func() error { return move(c, 0, 4, 8) },
	} {
		before := c.clone()
		if err := edit(); err != nil {
			t.Fatal(name, err)
		}
		if waiting, err := c.ChangesSince(before, 1); waiting != nil || err != nil || before.Follows(c) == nil || c.ArrangedLike(before) {
			t.Errorf("%s: %v waits, with error %v; going back gives %v", name, waiting, err, before.Follows(c))
		}
	}
	byHand := c.clone()
	byHand.Replicas[1].Machine = 9
	if byHand.Follows(c) == nil {
		t.Error("a replica may move with no count")
	}
}

func TestAWelcomeListsOnlyTheServersThatAreMeantForItsCaller(t *testing.T) {
	c := shared(2, 6)
	must(c.Add(Host{"door3", "s0"}, 0, true))
	if err := c.Remove(8); err != nil {
		t.Fatal(err)
	}
	for operators, want := range map[bool][]string{false: c.ForTerminals(), true: c.ForOperators()} {
		listed := c.Listed(c.Serving(operators), operators)
		if got := slices.Compact(slices.Sorted(slices.Values(listed))); len(listed) != 9 || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("it lists %v for %v", listed, want)
		}
	}
	if got := c.Listed(c.Serving(false), false); got[6] != "door1:7100" || got[8] != "door3:7100" || c.Standbys(1) != nil || !slices.Equal(c.Standbys(7), []domain.MachineID{9}) {
		t.Errorf("it lists %v, with standbys %v and %v", got, c.Standbys(1), c.Standbys(7))
	}
}

func TestASuccessorOnOtherHostsKeepsTheLayout(t *testing.T) {
	next := must(shared(4, 6).Successor(Layout{Hosts: ParseHosts([]string{"x=a", "y=b", "z=c"}), Port: DefaultPort}))
	if len(next.Holders()) != 6 || !slices.Equal(next.ForTerminals(), []string{"door1:7100", "door2:7100"}) || next.DataOf(7) != "/data/1/shard-2" {
		t.Errorf("it is %+v", next)
	}
}
