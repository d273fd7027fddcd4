package floor

import (
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// patience bounds a call. Its connection is then closed, and the next call makes another.
const patience = 5 * time.Second

// A Network is one machine's connections to the stations.
type Network struct{ lines map[domain.MachineID]*line }

type line struct {
	address string
	mu      sync.Mutex
	client  *rpc.Client
}

// NewNetwork connects to each station when it is first needed.
func NewNetwork(addresses map[domain.MachineID]string) *Network {
	n := &Network{lines: map[domain.MachineID]*line{}}
	for id, address := range addresses {
		n.lines[id] = &line{address: address}
	}
	return n
}

// Close ends the connections, and so any calls.
func (n *Network) Close() {
	for _, l := range n.lines {
		l.hangUp()
	}
}

func (n *Network) call(to domain.MachineID, method string, request, answer any) error {
	l := n.lines[to]
	if l == nil {
		return fmt.Errorf("there is no server %d", to)
	}
	client, err := l.connect()
	if err != nil {
		return err
	}
	defer time.AfterFunc(patience, l.hangUp).Stop()
	err = client.Call(method, request, answer)
	if _, answered := err.(rpc.ServerError); err != nil && !answered {
		l.hangUp()
	}
	return err
}

func (l *line) connect() (*rpc.Client, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.client == nil {
		conn, err := net.DialTimeout("tcp", l.address, patience)
		if err != nil {
			return nil, err
		}
		l.client = rpc.NewClient(conn)
	}
	return l.client, nil
}

func (l *line) hangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.client != nil {
		_ = l.client.Close() // only a socket
		l.client = nil
	}
}
