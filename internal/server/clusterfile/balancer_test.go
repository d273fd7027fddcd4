package clusterfile

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func threeServers(t *testing.T) *Config {
	c, err := New(Layout{Shards: 1, Replicas: 3, Hosts: []Host{{Name: "10.0.0.1"}}, Port: DefaultPort})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestTerminalsAreToldTheAdvertisedAddresses(t *testing.T) {
	const front = "pay.example.com:443"
	c := threeServers(t)
	started := c.clone()
	if err := c.SetFront(Front{Address: new(front), Names: &[]string{"192.0.2.1"}, Proxies: &[]string{"10.0.1.0/24", "::ffff:10.0.2.2"}}); err != nil {
		t.Fatal(err)
	}
	if waiting, err := c.ChangesSince(started, 1); err != nil || waiting != nil {
		t.Errorf("a running server would wait with %v: %v", waiting, err)
	}
	if _, err := c.Add(Host{Name: "10.0.0.2"}, 0, false); err != nil {
		t.Fatal(err)
	}
	if got := c.Listed(c.Present(), false); !slices.Equal(got, []string{front, front, front, front}) {
		t.Errorf("terminals are told %v", got)
	}
	if got := c.Listed(c.Present(), true); !slices.Equal(got, c.Doors()) {
		t.Errorf("operators are told %v", got)
	}
	if got := c.NamesOf(c.Server(1)); !slices.Contains(got, "pay.example.com") || !slices.Contains(got, "192.0.2.1") {
		t.Errorf("its certificate names %v", got)
	}
	for address, want := range map[string]bool{"10.0.1.9": true, "10.0.2.2": true, "10.0.2.3": false} {
		if c.ProxyList().Has(netip.MustParseAddr(address)) != want {
			t.Errorf("whether %s is a proxy should be %t", address, want)
		}
	}
}

func TestABadFrontChangesNothing(t *testing.T) {
	for name, front := range map[string]Front{
		"no port":           {Address: new("pay.example.com")},
		"no such server":    {Address: new("pay.example.com:443"), Servers: []domain.MachineID{9}},
		"a name with port":  {Names: &[]string{"pay.example.com:443"}},
		"a proxy by name":   {Proxies: &[]string{"balancer"}},
		"everyone, a proxy": {Proxies: &[]string{"0.0.0.0/0"}},
	} {
		c := threeServers(t)
		if err := c.SetFront(front); err == nil || c.Names != nil || c.Proxies != nil || c.Server(1).Advertise != "" {
			t.Errorf("%s: the error is %v, and the file %+v", name, err, c)
		}
	}
}
