package clusterfile

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Doors returns every server's address for callers, in order.
func (c *Config) Doors() []string { return doorsOf(c.Present()) }

// Addresses is Doors with server N at index N-1. A removed server's is empty.
func (c *Config) Addresses() []string { return doorsOf(c.Servers) }

// ForTerminals returns the addresses of the servers that are only doors or, if there are none, of all.
func (c *Config) ForTerminals() []string { return doorsOf(c.Serving(false)) }

// ForOperators returns the addresses of the servers that take operators' calls.
func (c *Config) ForOperators() []string { return doorsOf(c.Serving(true)) }

func doorsOf(servers []Server) []string {
	doors := make([]string, len(servers))
	for i, s := range servers {
		doors[i] = s.Door
	}
	return doors
}

// Serving returns the servers that are meant for operators, or for terminals.
func (c *Config) Serving(operators bool) []Server {
	doors := where(c.Servers, func(s Server) bool { return s.DoorOnly && !s.Removed })
	if operators || doors == nil {
		return c.Holders()
	}
	return doors
}

// Listed returns the addresses for a welcome, which has one for each server's number. A server that
// is not among those that are to be used has the address of one that is, so a client finds no other.
func (c *Config) Listed(used []Server, operators bool) []string {
	address := Server.Advertised
	if operators {
		address = func(s Server) string { return s.Door }
	}
	listed := make([]string, len(c.Servers))
	for i := range listed {
		listed[i] = address(used[i%len(used)])
	}
	for _, s := range used {
		listed[s.ID-1] = address(s)
	}
	return listed
}

// Standbys returns the servers for terminals that are least likely to fail together with one: those in other
// sites or, if there is only one site, all the others. A server that is not meant for terminals has none.
func (c *Config) Standbys(id domain.MachineID) []domain.MachineID {
	serving := c.Serving(false)
	if !slices.ContainsFunc(serving, func(s Server) bool { return s.ID == id }) {
		return nil
	}
	var others, elsewhere []domain.MachineID
	for _, s := range serving {
		if s.ID != id {
			others = append(others, s.ID)
		}
		if s.site() != c.Server(id).site() {
			elsewhere = append(elsewhere, s.ID)
		}
	}
	if elsewhere == nil {
		return others
	}
	return elsewhere
}
