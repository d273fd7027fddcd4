package clusterfile

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

var (
	hostName = regexp.MustCompile(`^(\w([\w-]{0,61}\w)?\.)+$`)
	// mistypedIP is a name that ends in a number, such as 10.0.0.256 or 10.0.7.
	mistypedIP = regexp.MustCompile(`(^|\.)\d+\.$`)
)

// dialable judges a host by its form. Whether it exists is not asked, since the file may be made far from its network.
func dialable(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		ip = ip.Unmap()
		return ip.IsGlobalUnicast() || ip.IsLoopback() || ip.IsLinkLocalUnicast() && (ip.Is4() || ip.Zone() != "")
	}
	name := strings.TrimSuffix(host, ".") + "."
	return len(name) <= 254 && hostName.MatchString(name) && !mistypedIP.MatchString(name)
}

// checkHosts refuses hosts that could not all dial each other.
func checkHosts(hosts []Host) error {
	remote := slices.IndexFunc(hosts, Host.remote)
	for _, h := range hosts {
		if !dialable(h.Name) {
			return fmt.Errorf("nobody can dial the host %q: write one machine's name or IP address, with no port, brackets or spaces, as in db1 or 10.0.0.7", h.Name)
		}
	}
	for _, h := range hosts {
		if remote >= 0 && !h.remote() {
			return fmt.Errorf("%s could not dial %s, which means itself there: give that machine's name or address on the network", hosts[remote].Name, h.Name)
		}
	}
	return nil
}

// checkNewHost refuses a host for a server if another server could not dial it, or be dialled from it.
func (c *Config) checkNewHost(id domain.MachineID, to Host) error {
	for _, s := range c.Present() {
		if other := (Host{Name: host(s.Peer)}); s.ID != id && other.remote() {
			return checkHosts([]Host{other, to})
		}
	}
	return checkHosts([]Host{to})
}

// ReplicasBeside returns how many replicas are on a server's host, its own included.
func (c *Config) ReplicasBeside(id domain.MachineID) (n int) {
	for _, s := range c.Holders() {
		if host(s.Peer) == host(c.Server(id).Peer) {
			n += len(c.ReplicasOn(s.ID))
		}
	}
	return n
}
