package clusterfile

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/localpath"
)

// An id is the host of the URIs in certificates.
var validID = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// Check returns the first inconsistency in the cluster file, and what to do about it.
func (c *Config) Check() error {
	if !validID.MatchString(c.ID) {
		return fmt.Errorf("id %q is not a cluster's: restore the one that `tollgate init` wrote", c.ID)
	}
	if len(c.Servers) == 0 {
		return errors.New("it lists no servers: make one with `tollgate init`")
	}
	for _, check := range []func() error{c.checkServers, c.checkReplicas, c.checkWitnesses, c.checkAddresses, c.checkLeaderSites, c.checkBalancer, c.checkFolders, c.checkArchive, c.checkBackups} {
		if err := check(); err != nil {
			return err
		}
	}
	if c.FirstGeneration() > domain.MaxGeneration {
		return fmt.Errorf("generation %d would issue tokens too large for JSON: the last is %d", c.FirstGeneration(), domain.MaxGeneration)
	}
	if c.ReserveMegabytes < 0 || c.ReserveMegabytes > 1<<40 {
		return fmt.Errorf("reserve_megabytes is %d: give part of a disk's size, or leave it out for the default", c.ReserveMegabytes)
	}
	if c.FromFiles && c.Published.Edition > 0 {
		return errors.New("from_files is set, but the cluster has published its layout, and keeps it for good: remove that line")
	}
	if c.RepairAfter != 0 && c.RepairAfter < time.Second {
		return fmt.Errorf("repair_after is %s: give a time that outlasts a reboot, such as 10m, or leave it out for no repairs", c.RepairAfter)
	}
	if c.Pace < 0 || c.Pace > 50*time.Millisecond {
		return fmt.Errorf("pace is %s: give 0s to 50ms", c.Pace)
	}
	if c.LogMegabytes != 0 && (c.LogMegabytes < 256 || c.LogMegabytes > 1<<20) {
		return fmt.Errorf("log_megabytes is %d: give 256 to 1048576, or leave it out", c.LogMegabytes)
	}
	if most := c.Limits.Shard.MaxVoteTimeout; most < domain.DefaultVoteTimeout {
		return fmt.Errorf("limits.shard.max_vote_timeout is %s: give at least %s, or payments that set no timeout would be refused", most, domain.DefaultVoteTimeout)
	}
	if window := c.Limits.Shard.Window; window < time.Second {
		return fmt.Errorf("limits.shard.window is %s: give at least 1s, or new ids would expire on their way", window)
	}
	return c.checkLimits()
}

func (c *Config) checkServers() error {
	for i, s := range c.Servers {
		if int(s.ID) != i+1 {
			return fmt.Errorf("entry %d of the servers has id %d: number the servers 1, 2, 3... in order", i+1, s.ID)
		}
	}
	return nil
}

func (c *Config) checkReplicas() error {
	if len(c.Replicas) == 0 {
		return errors.New("it lists no replicas: make one with `tollgate init`")
	}
	for i, r := range c.Replicas {
		if int(r.ID) != i+1 {
			return fmt.Errorf("entry %d of replicas has id %d: number the replicas 1, 2, 3... in order", i+1, r.ID)
		}
		if r.Shard >= domain.Buckets {
			return fmt.Errorf("server %d is in shard %d: number the shards from 0, below %d", r.Machine, r.Shard, domain.Buckets)
		}
	}
	for shard := range domain.ShardID(c.Shards()) {
		if n := len(c.MachinesOf(shard)); !validReplicas(n) {
			return fmt.Errorf("shard %d has %d servers: number the shards from 0 without gaps, and give each 1, 3 or 5", shard, n)
		}
	}
	return nil
}

func validReplicas(n int) bool { return n == 1 || n == 3 || n == 5 }

func (c *Config) checkAddresses() error {
	users := map[string]string{}
	for _, s := range c.Present() {
		for _, a := range [][2]string{{"door", s.Door}, {"peer", s.Peer}, {"monitor", s.Monitor}} {
			user, address := fmt.Sprintf("server %d's %s address", s.ID, a[0]), a[1]
			if !reachable(address) {
				return fmt.Errorf("%s is %q: write a host:port that others can dial, as in 10.0.0.7:7100", user, address)
			}
			if other, taken := users[address]; taken {
				return fmt.Errorf("%s and %s are both %s: change one of the ports", other, user, address)
			}
			users[address] = user
		}
	}
	return nil
}

func reachable(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if err != nil || !dialable(host) {
		return false
	}
	n, err := strconv.ParseUint(port, 10, 16)
	return err == nil && n != 0
}

// checkFolders lets servers share a relative name, since each has its own bundle.
func (c *Config) checkFolders() error {
	users := map[[2]string]domain.MachineID{}
	for _, s := range c.Present() {
		if s.Data == "" {
			return fmt.Errorf("server %d has no data folder: add one, as in `data: /var/lib/tollgate`", s.ID)
		}
		if err := cmp.Or(localpath.Check(s.Data), localpath.Check(s.SyncMarker)); err != nil {
			return fmt.Errorf("a folder of server %d: %w", s.ID, err)
		}
		if err := s.checkSyncMarker(s.Data); err != nil {
			return err
		}
		place := [2]string{host(s.Peer), filepath.Clean(s.Data)}
		if other, taken := users[place]; taken && filepath.IsAbs(s.Data) {
			return fmt.Errorf("servers %d and %d share the data folder %s on %s: give each its own", other, s.ID, s.Data, place[0])
		}
		users[place] = s.ID
	}
	return c.checkReplicasFolders()
}

func (c *Config) checkReplicasFolders() error {
	users := map[[2]string]Replica{}
	for _, r := range c.Replicas {
		s, folder := c.Server(r.Machine), c.DataOf(r.ID)
		if err := localpath.Check(r.Data); err != nil {
			return fmt.Errorf("the folder of server %d's replica of shard %d: %w", s.ID, r.Shard, err)
		}
		if err := s.checkSyncMarker(folder); err != nil {
			return err
		}
		place := [2]string{s.Peer, filepath.Clean(folder)}
		if filepath.IsAbs(folder) {
			place[0] = host(s.Peer)
		}
		if other, taken := users[place]; taken {
			return fmt.Errorf("replicas %d and %d share the data folder %s on %s: give each its own", other.ID, r.ID, folder, host(s.Peer))
		}
		users[place] = r
	}
	return nil
}

func (s Server) checkSyncMarker(data string) error {
	if within, err := filepath.Rel(data, s.SyncMarker); s.SyncMarker != "" && err == nil && filepath.IsLocal(within) {
		return fmt.Errorf("server %d's sync marker is in its data folder, where it could not tell an old copy: use /dev/shm", s.ID)
	}
	return nil
}
