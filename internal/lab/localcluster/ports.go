package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

const (
	loopback = "127.0.0.1"

	// Servers listen below the ephemeral range, where no outgoing connection can
	// take the port of one that is down.
	lowPort, highPort = 10_000, 32_768

	// A block is a guard port and then one server's ports. Whoever listens on the
	// guard owns the block, so clusters that start together cannot collide.
	blockSize = 1 + clusterfile.PortsPerServer
	blocks    = (highPort - lowPort) / blockSize
)

// reservePorts gives each server a block, which stays ours until Close.
func (c *Cluster) reservePorts(config *clusterfile.Config) error {
	unplaced := config.Servers
	for _, block := range rand.Perm(blocks) {
		port := lowPort + block*blockSize
		guard, err := net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(port)))
		if err != nil {
			continue
		}
		unplaced[0].SetAddresses(loopback, port+1)
		if probe(unplaced[0]) != nil {
			guard.Close()
			continue
		}
		c.held = append(c.held, guard)
		unplaced = unplaced[1:]
		if len(unplaced) == 0 {
			return nil
		}
	}
	return errors.New("no free ports on loopback: stop other clusters, or raise the limit on open files")
}

func checkPorts(config *clusterfile.Config) error {
	for _, s := range config.Servers {
		if err := probe(s); err != nil {
			return fmt.Errorf("server %d cannot have its port: %w: stop what uses it, which may be this same cluster, or choose other ports", s.ID, err)
		}
	}
	return nil
}

func probe(s clusterfile.Server) error {
	for _, address := range []string{s.Door, s.Peer, s.Monitor} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}
