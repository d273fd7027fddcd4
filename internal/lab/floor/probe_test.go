package floor_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/floor"
)

const door = 4

func stations(t *testing.T) (*floor.Local, *floor.Network) {
	t.Helper()
	shorttest.Skip(t)
	local, err := floor.OpenLocal([]domain.MachineID{1, 2, 3, door}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	network := floor.NewNetwork(local.Addresses)
	t.Cleanup(func() {
		network.Close()
		local.Close()
	})
	return local, network
}

func shardOn(ids ...domain.MachineID) floor.Shard { return floor.Shard{Leader: ids[0], Replicas: ids} }

func TestAProbeSyncsWhereItsPaymentWould(t *testing.T) {
	others := []floor.Shard{shardOn(2), shardOn(3)}
	for name, c := range map[string]struct {
		route floor.Route
		syncs [3]int
	}{
		"one shard":          {floor.Route{}, [3]int{1, 0, 0}},
		"a voter":            {floor.Route{VotersDoor: door, Others: others}, [3]int{2, 1, 1}},
		"a debit elsewhere":  {floor.Route{Others: others, Debited: others[:1]}, [3]int{2, 2, 1}},
		"a lease and a vote": {floor.Route{VotersDoor: door, Leased: true}, [3]int{3, 0, 0}},
	} {
		local, network := stations(t)
		c.route.Door = door
		c.route.Coordinator = shardOn(1)
		times, err := network.Probe(c.route)
		if err != nil || times.Terminal <= 0 || times.Door <= 0 || times.Log <= 0 {
			t.Errorf("%s: took %+v, with the error %v", name, times, err)
		}
		if got := [3]int{local.Stations[1].Syncs(), local.Stations[2].Syncs(), local.Stations[3].Syncs()}; got != c.syncs {
			t.Errorf("%s: synced %v times, want %v", name, got, c.syncs)
		}
	}
}

func TestAProbeNeedsAMajority(t *testing.T) {
	local, network := stations(t)
	route := floor.Route{Door: door, Coordinator: shardOn(1, 2, 3)}
	local.Stations[3].Close()
	if _, err := network.Probe(route); err != nil {
		t.Errorf("with two of three: %v", err)
	}
	local.Stations[2].Close()
	if _, err := network.Probe(route); err == nil {
		t.Error("one of three was enough")
	}
}
