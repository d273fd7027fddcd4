package clusterfile

import "testing"

func TestASuccessorOnOtherMachinesKeepsTheAdvertisedAddresses(t *testing.T) {
	const front, own = "pay.example.com:443", "pay.example.com:7101"
	c := shared(2, 3)
	if err := c.SetFront(Front{Address: new(front)}); err != nil {
		t.Fatal(err)
	}
	for _, s := range must(c.Successor(Layout{Machines: 6, Port: DefaultPort})).Servers {
		if s.Advertise != front {
			t.Errorf("server %d advertises %q", s.ID, s.Advertise)
		}
	}
	c.Servers[0].Advertise = own
	if s := must(c.Successor(Layout{Machines: 6, Port: DefaultPort})).Server(1); s.Advertise != own {
		t.Errorf("the door at %s advertises %q", s.Door, s.Advertise)
	}
}
