package clientcore

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// nextAddress picks at random among the best addresses that have not been tried. When all have, it begins again.
func (c *Client) nextAddress() string {
	switch {
	case c.wants.isForHome(), c.address == "" && c.home != "":
		return c.home
	case c.proxy != "" && !c.first.speaks() && (c.attempts%2 == 0) == (c.first == nil):
		// A balancer may be the only way in, so it has every other turn. It has the first unless it is silent, as another name for a frozen server would be.
		return c.proxy
	}
	choices := c.choices()
	inUse := func(address string) bool {
		return slices.ContainsFunc(c.streams, func(s *Stream) bool { return s.Address == address })
	}
	for range 2 {
		for _, addresses := range choices {
			left := slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return slices.Contains(c.tried, a) || inUse(a) })
			if len(left) > 0 {
				return c.pick(c.apartFromLast(left))
			}
		}
		c.tried = nil
	}
	return c.pick(choices[len(choices)-1])
}

// mostReplicas is how many servers a shard may have. They are listed together.
const mostReplicas = 5

// apartFromLast leaves out, if it can, the addresses that may be of the same shard as the last attempt's.
// Otherwise: a shard is frozen; its servers are tried one after another; each costs longer than the last.
func (c *Client) apartFromLast(addresses []string) []string {
	if c.attempts == 0 || len(c.tried) == 0 {
		return addresses
	}
	all := c.allAddresses()
	last := slices.Index(all, c.tried[len(c.tried)-1])
	apart := slices.DeleteFunc(slices.Clone(addresses), func(a string) bool {
		i := slices.Index(all, a)
		return max(i-last, last-i) < mostReplicas
	})
	if len(apart) == 0 {
		return addresses
	}
	return apart
}

// choices returns lists of addresses for what is needed, the best first. The last is not empty.
func (c *Client) choices() [][]string {
	elsewhere := c.addresses(func(server uint32) bool { return slices.Contains(c.welcome.Standbys, server) })
	followers := c.followers()
	best := slices.DeleteFunc(slices.Clone(elsewhere), func(a string) bool { return !slices.Contains(followers, a) })
	listed := c.addresses(func(uint32) bool { return true })
	if c.wants.isForReach() && !c.first.cutOff() {
		instead := slices.DeleteFunc(slices.Clone(c.first.reach.Instead), func(a string) bool { return !c.isInstead(a) || !c.mayUse(a) })
		if len(instead) > 0 {
			all := c.allAddresses() // any other is behind the doors, and may be closed to terminals
			known := slices.DeleteFunc(slices.Clone(instead), func(a string) bool { return !slices.Contains(all, a) })
			return [][]string{known, instead}
		}
	}
	switch {
	case c.wants == forFirstStandby, c.wants == forStandby:
		return [][]string{best, elsewhere}
	case c.attempts == 0: // whatever was wrong may be wrong with the whole site
		return [][]string{best, followers, listed, c.allAddresses()}
	}
	return [][]string{listed, c.allAddresses()}
}

func (c *Client) pick(addresses []string) string {
	return addresses[int(c.config.Random()*float64(len(addresses)))]
}

func (c *Client) mayUse(address string) bool {
	return !c.config.OnlyThese || slices.Contains(c.config.Servers, address)
}

// mayUseServer takes a number from the welcome, which lists an address for each. Several may have the same one.
func (c *Client) mayUseServer(server uint32) bool {
	servers := c.welcome.GetServers()
	return int(server-1) < len(servers) && c.mayUse(servers[server-1])
}

// addresses returns those that may be used for the servers that are wanted, each once.
func (c *Client) addresses(wanted func(server uint32) bool) (addresses []string) {
	for i, address := range c.welcome.GetServers() {
		if wanted(uint32(i+1)) && c.mayUse(address) && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (c *Client) followers() []string {
	return c.addresses(func(server uint32) bool { return !slices.Contains(c.welcome.Leaders, server) })
}

// allAddresses returns those that were learnt and those that were given.
func (c *Client) allAddresses() []string {
	all := c.addresses(func(uint32) bool { return true })
	for _, address := range c.config.Servers {
		if !slices.Contains(all, address) {
			all = append(all, address)
		}
	}
	return all
}

// learn takes a stream's later welcome. The driver may be reading the first, so that is copied.
func (c *Client) learn(s *Stream, later *pb.Welcome) {
	before := s.welcome.Servers
	s.welcome = proto.CloneOf(s.welcome)
	s.welcome.Servers = later.Servers
	if len(later.Standbys) > 0 {
		s.welcome.Standbys = later.Standbys
	}
	if s != c.first {
		return
	}
	c.welcome = s.welcome
	listed := c.addresses(func(uint32) bool { return true })
	if len(listed) == 0 {
		return
	}
	// A door that has been added takes its share of the terminals, and those of one that has gone find other homes.
	drawn := c.pick(listed)
	added := !slices.Contains(before, drawn) && c.config.First == ""
	if added || slices.Contains(before, c.home) && !slices.Contains(listed, c.home) {
		c.home = drawn
	}
}
