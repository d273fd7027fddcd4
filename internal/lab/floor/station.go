// Package floor times the bare trips and syncs that a payment needs, on the machines of a cluster that is under load.
//
// A station stands beside each server. It does what the server must do for a payment, and nothing more:
// it has no TLS, batching, pace or ledger, and waits for a plain majority. So no server could be quicker on that route.
package floor

import (
	"cmp"
	"errors"
	"net"
	"net/rpc"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A station overwrites the blocks of one file in turn, so that no sync has to allocate.
const blockSize, blocks = 4096, 256

// An Errand asks a station to do some things at once.
type Errand struct {
	At domain.MachineID
	// Sync has it write a block and sync it.
	Sync bool
	// Further are passed on to their stations.
	Further []Errand
	// Enough is how many of those things must be done before it answers; zero for all.
	Enough int
}

// A Visit is what a leader does for one call: each errand in turn.
type Visit struct {
	Leader  domain.MachineID
	Errands []Errand
}

// A Station runs errands beside one server. It calls only the other stations of its cluster.
type Station struct {
	self     domain.MachineID
	network  *Network
	listener net.Listener
	path     string
	file     vfs.File
	written  atomic.Int64
}

// Open starts a station, which takes over the listener. Its file goes in dir, which should be on the server's disk.
func Open(self domain.MachineID, listener net.Listener, dir string, addresses map[domain.MachineID]string) (*Station, error) {
	made, err := os.CreateTemp(dir, "floor-")
	if err != nil {
		return nil, err
	}
	s := &Station{self: self, network: NewNetwork(addresses), listener: listener, path: made.Name()}
	_, err = made.Write(make([]byte, blockSize*blocks))
	if err = errors.Join(err, made.Sync(), made.Close()); err == nil {
		s.file, err = vfs.Default.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	}
	server := rpc.NewServer()
	if err = errors.Join(err, server.RegisterName("Station", calls{s})); err != nil {
		return nil, errors.Join(err, os.Remove(s.path))
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go server.ServeConn(conn)
		}
	}()
	return s, nil
}

// Close stops the station, and removes its file.
func (s *Station) Close() error {
	s.network.Close()
	return errors.Join(s.listener.Close(), s.file.Close(), os.Remove(s.path))
}

// Syncs returns how many it has begun.
func (s *Station) Syncs() int { return int(s.written.Load()) }

// calls are those that a station serves.
type calls struct{ *Station }

// Run does an errand.
func (s calls) Run(e Errand, took *time.Duration) error {
	if e.At != s.self {
		return s.network.call(e.At, "Station.Run", e, took)
	}
	began, things := time.Now(), len(e.Further)
	done := make(chan error, things+1)
	for _, further := range e.Further {
		go func() { done <- s.Run(further, new(time.Duration)) }()
	}
	if e.Sync {
		things++
		go func() { done <- s.sync() }()
	}
	needed := cmp.Or(e.Enough, things)
	var failures error
	for range things {
		err := <-done
		if err == nil {
			needed--
		}
		if needed == 0 {
			*took = time.Since(began)
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// Visit answers with the time of each errand. A door adds that of its way to the leader and back.
func (s calls) Visit(v Visit, times *Visited) error {
	began := time.Now()
	if v.Leader != s.self {
		err := s.network.call(v.Leader, "Station.Visit", v, times)
		times.Door = time.Since(began) - times.total()
		return err
	}
	times.Errands = make([]time.Duration, len(v.Errands))
	for i, e := range v.Errands {
		if err := s.Run(e, &times.Errands[i]); err != nil {
			return err
		}
	}
	return nil
}

// Visited is how long a Visit took.
type Visited struct {
	Door    time.Duration
	Errands []time.Duration
}

func (v *Visited) total() time.Duration {
	sum := v.Door
	for _, took := range v.Errands {
		sum += took
	}
	return sum
}

func (s *Station) sync() error {
	if _, err := s.file.WriteAt(make([]byte, blockSize), s.written.Add(1)%blocks*blockSize); err != nil {
		return err
	}
	return s.file.SyncData()
}
