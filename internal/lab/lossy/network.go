// Package lossy makes the connections between a drill's processes behave as TCP does when packets are lost.
//
// Dropping real packets needs privilege, so each process holds back its own writes instead. All of them
// map one small file, which says what is wrong with the network now. While nothing is, a write goes
// straight to its socket.
package lossy

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// An End is a server's id, or one of the two values below.
type End int32

const (
	// Terminals is everything that calls at a server's door.
	Terminals End = 0
	// Everyone is the far end of a fault that affects all of a server's connections.
	Everyone End = -1
)

// A Fault loses packets both ways between two ends.
type Fault struct {
	Server domain.MachineID
	Other  End
	// Loss is the share of the packets that are lost. At 1, the path is dark.
	Loss float64
}

// shared is the content of the mapped file.
type shared struct {
	server, other atomic.Int32
	loss          atomic.Uint64 // the bits of a float
	lost          atomic.Int64  // packets, since the fault began
	active        atomic.Bool   // set last
}

// A Network is one process's view of what all share.
type Network struct {
	dir    string
	mapped []byte
	*shared
}

const (
	dirVariable = "TOLLGATE_LOSSY_DIR"
	endVariable = "TOLLGATE_LOSSY_END"
	faultFile   = "fault"
)

// New returns a network with no fault, which must be closed.
func New() (*Network, error) {
	dir, err := os.MkdirTemp("", "tollgate-lossy-")
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(dir, faultFile), make([]byte, unsafe.Sizeof(shared{})), 0o600); err != nil {
		return nil, err
	}
	return open(dir)
}

func open(dir string) (*Network, error) {
	file, err := os.OpenFile(filepath.Join(dir, faultFile), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	mapped, err := syscall.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(shared{})), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	return &Network{dir: dir, mapped: mapped, shared: (*shared)(unsafe.Pointer(&mapped[0]))}, nil
}

// Close removes the network's files.
func (n *Network) Close() error { return errors.Join(syscall.Munmap(n.mapped), os.RemoveAll(n.dir)) }

// Env returns what to add to a process's environment, to put it on the network.
func (n *Network) Env(self End) []string {
	return []string{dirVariable + "=" + n.dir, fmt.Sprint(endVariable, "=", self)}
}

// JoinFromEnv puts this process's connections on the network that its environment names, if any.
func JoinFromEnv() error {
	dir := os.Getenv(dirVariable)
	if dir == "" {
		return nil
	}
	self, err := strconv.Atoi(os.Getenv(endVariable))
	if err != nil {
		return fmt.Errorf("read %s: %w", endVariable, err)
	}
	n, err := open(dir)
	if err != nil {
		return err
	}
	netpoll.Intercept = func(c *netpoll.Conn) func([]byte) bool { return n.join(End(self), c) }
	return nil
}

// Begin starts a fault. There is one at a time.
func (n *Network) Begin(f Fault) {
	n.server.Store(int32(f.Server))
	n.other.Store(int32(f.Other))
	n.loss.Store(math.Float64bits(f.Loss))
	n.lost.Store(0)
	n.active.Store(true)
}

// Heal ends the fault, and returns how many packets it lost. What they held up waits for its next retransmission.
func (n *Network) Heal() (lost int64) {
	n.active.Store(false)
	return n.lost.Load()
}

// loses decides the fate of one packet.
func (n *Network) loses(from End, to func() End) bool {
	if !n.active.Load() {
		return false
	}
	server, other := End(n.server.Load()), End(n.other.Load())
	outward := from == server && (other == Everyone || other == to())
	inward := (other == Everyone || other == from) && to() == server
	if !outward && !inward || rand.Float64() >= math.Float64frombits(n.loss.Load()) {
		return false
	}
	n.lost.Add(1)
	return true
}
