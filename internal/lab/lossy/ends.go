package lossy

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// Every address is on loopback, so it does not say who is there. The network's folder does. It has a link
// for each port on which a server listens, and one for each connection that a server has made.
// The link's target is that server's id.

// Listens says where a server takes connections. Call it before the first fault.
func (n *Network) Listens(id domain.MachineID, addresses ...string) error {
	for _, address := range addresses {
		if err := n.note(address, End(id)); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) note(name string, who End) error {
	path := filepath.Join(n.dir, name)
	_ = os.Remove(path) // if a port is used again
	return os.Symlink(fmt.Sprint(who), path)
}

// lookUp returns Terminals for a name that nobody has noted.
func (n *Network) lookUp(name string) End {
	target, _ := os.Readlink(filepath.Join(n.dir, name))
	who, _ := strconv.Atoi(target)
	return End(who)
}

func connectionName(from, to net.Addr) string { return fmt.Sprint(from, "-", to) }

// join returns the function that is shown each of a new connection's writes.
func (n *Network) join(self End, c *netpoll.Conn) (take func([]byte) bool) {
	local, remote := c.LocalAddr(), c.RemoteAddr()
	dialled := self == Terminals || n.lookUp(local.String()) != self
	if dialled && self != Terminals {
		_ = n.note(connectionName(local, remote), self) // fails only once the drill is over
	}
	other := sync.OnceValue(func() End {
		if listener := n.lookUp(remote.String()); listener != Terminals {
			return listener
		}
		return n.lookUp(connectionName(remote, local))
	})
	l := &line{
		loses:   func() bool { return n.loses(self, other) },
		socket:  func() (io.WriteCloser, error) { return c.Duplicate() },
		opening: dialled,
	}
	return l.take
}
