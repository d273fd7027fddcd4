package clusterfile

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Advertised returns the address at which terminals reach the server.
func (s Server) Advertised() string { return cmp.Or(s.Advertise, s.Door) }

// NamesOf returns all that a server's certificate must name.
func (c *Config) NamesOf(s Server) []string {
	return slices.Concat(s.Hosts(), []string{host(s.Advertised())}, c.Names)
}

// A ProxyList holds the networks from which connections to a door begin with a PROXY header.
type ProxyList []netip.Prefix

// Has reports whether an address is a proxy's.
func (l ProxyList) Has(address netip.Addr) bool {
	return slices.ContainsFunc(l, func(network netip.Prefix) bool { return network.Contains(address.WithZone("")) })
}

// ProxyList reads the proxies of a file that has passed its Check.
func (c *Config) ProxyList() (list ProxyList) {
	for _, proxy := range c.Proxies {
		network, _ := parseProxy(proxy)
		list = append(list, network)
	}
	return list
}

func parseProxy(text string) (netip.Prefix, error) {
	if strings.Contains(text, "/") {
		return netip.ParsePrefix(text)
	}
	address, err := netip.ParseAddr(text)
	address = address.Unmap()
	return netip.PrefixFrom(address, address.BitLen()), err
}

func (c *Config) checkBalancer() error {
	for _, s := range c.Present() {
		if !reachable(s.Advertised()) {
			return fmt.Errorf("server %d advertises %q: write a host:port that terminals can dial, as in pay.example.com:7100", s.ID, s.Advertise)
		}
	}
	for _, name := range c.Names {
		if !dialable(name) {
			return fmt.Errorf("%q is among the names: write a host's name or IP address, with no port", name)
		}
	}
	for _, proxy := range c.Proxies {
		if network, err := parseProxy(proxy); err != nil || network.Bits() == 0 {
			return fmt.Errorf("%q is among the proxies: write the IP address or network that a proxy connects from, as in 10.0.1.0/24", proxy)
		}
	}
	return nil
}

// A Front says how terminals reach the doors. What is nil stays as it was.
type Front struct {
	// Address is for the Servers, or for all if none is listed. An empty one is their own.
	Address        *string
	Servers        []domain.MachineID
	Names, Proxies *[]string
}

// SetFront changes how terminals reach the doors.
func (c *Config) SetFront(f Front) error {
	return c.edit(func(c *Config) error {
		for _, id := range f.Servers {
			if err := c.Known(id); err != nil {
				return err
			}
		}
		for i, s := range c.Servers {
			if f.Address != nil && !s.Removed && (f.Servers == nil || slices.Contains(f.Servers, s.ID)) {
				c.Servers[i].Advertise = *f.Address
			}
		}
		c.Names = *cmp.Or(f.Names, &c.Names)
		c.Proxies = *cmp.Or(f.Proxies, &c.Proxies)
		return nil
	})
}

// advertisedFor returns what a successor's server is to advertise: what this cluster does for the same door, or else for all.
func (c *Config) advertisedFor(door string) string {
	for _, s := range c.Present() {
		if s.Door == door {
			return s.Advertise
		}
	}
	return c.sharedAdvertise()
}

// sharedAdvertise returns the address that all servers advertise, which a new one then should too, or is empty.
func (c *Config) sharedAdvertise() string {
	present := c.Present()
	if slices.ContainsFunc(present, func(s Server) bool { return s.Advertise != present[0].Advertise }) {
		return ""
	}
	return present[0].Advertise
}
