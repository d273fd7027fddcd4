// Package localcluster runs a cluster of real processes on this machine, and injects
// faults into it. It needs no root, and its children never outlive it.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A Spread says how many processes a cluster has. Each is a machine, and fails as one. The zero value gives each replica its own.
type Spread struct {
	// Machines is how many share the replicas, and Doors how many further ones hold nothing.
	Machines, Doors int
}

// Options say what cluster to start. The zero value is one shard of three replicas.
type Options struct {
	Shards, Replicas int
	Spread
	Pace   time.Duration  // 0 for the default
	Limits *domain.Limits // nil for the defaults
	// RepairAfter is zero for a cluster that does not repair itself.
	RepairAfter time.Duration
	// Archive, if set, replaces the default settings. Without places it keeps the default one, a folder in the cluster's.
	Archive *clusterfile.Archive
	// Backups, if it has an address, is where a new cluster keeps its backups and ships its logs. A folder must exist.
	Backups clusterfile.Backups

	// Dir is a lasting folder. If it holds a cluster already, that one restarts,
	// whatever the size asked for. If empty, the folder is temporary.
	Dir string
	// Config, if set, is the new cluster's file, but for its ports, in place of one made from the options above.
	Config *clusterfile.Config
	// Fill, if set, makes a new cluster's data folders, in place of formatting them.
	Fill func(*Cluster) error
	// Restore, if set, has a new cluster start from a backup. Unless it is a rehearsal, it is activated too.
	Restore provision.Restore
	// Admits has that restore let the earlier terminals in, if nothing is known to wait for an operator.
	Admits bool
	// Port is the first of the servers' ports; zero for any that are free.
	Port int
	// Binary is the tollgate program; empty for the one that is running.
	Binary string
	// Env is added to each server's environment.
	Env []string
	// EnvOf, if set, adds to one server's.
	EnvOf func(domain.MachineID) []string
	// OneCore keeps each server to one core.
	OneCore bool
	// OwnSessions starts each server in a session of its own, as a service is. Linux may share the processors out by session.
	OwnSessions bool
	// Partitionable sends traffic between servers through proxies, which Partition needs.
	Partitionable bool
	// Apart is added to each round trip between servers of different sites, by such proxies. Terminals are near every server.
	Apart time.Duration
	// NewDisk, if set, makes one for each server.
	NewDisk func() Disk
}

// A Cluster is a running local cluster. Its methods may be called concurrently.
type Cluster struct {
	*provision.Folder
	Topology *domain.Topology
	Operator *identity.Credentials
	Binary   string

	options     Options
	syncMarkers string
	servers     []*server
	crashes     sync.Map                       // by id, the last crash of each server that has been ended or restarted since
	proxies     map[[2]domain.MachineID]*proxy // by lower and higher id
	held        []io.Closer                    // ports, proxies and connections
	rotating    sync.Mutex
	close       func() error
}

// Start starts a cluster and waits until it is ready. The context bounds only that.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options, Binary: options.Binary}
	c.close = sync.OnceValue(c.shutDown)
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("start a local cluster: %w", err), c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.Binary == "" {
		c.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	first := true
	switch {
	case c.options.Dir == "":
		err = c.create(ctx)
	case !provision.Exists(c.options.Dir):
		err = c.createLasting(ctx)
	default:
		first, err = c.resumeFirstRun()
		err = errors.Join(err, c.reopen(ctx))
	}
	if err != nil {
		return err
	}
	c.Topology = c.Config.Topology()
	c.Authority = c.Authority.Following(c.AuthorityDir())
	operator, err := c.SpareOperator()
	if err != nil {
		return err
	}
	c.Operator, err = c.Authority.Issue(operator)
	if err != nil {
		return err
	}
	c.syncMarkers, err = newSyncMarkerFolder()
	if err != nil {
		return err
	}
	if err := c.addServers(); err != nil {
		return err
	}
	if c.options.Partitionable || c.options.Apart > 0 {
		if err := c.addProxies(); err != nil {
			return err
		}
	}
	if first {
		if err := c.fill(); err != nil {
			return err
		}
	}
	if err := c.Restart(c.Servers()...); err != nil {
		return err
	}
	if first && c.Config.Restore != nil {
		operator, err = c.avoidRevoked(ctx, operator)
		if err != nil {
			return err
		}
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	if !first {
		return nil
	}
	if err := c.waitWitnesses(ctx); err != nil {
		return err
	}
	if c.Config.Restore != nil && !c.Config.Rehearsal() {
		if err := c.activateAs(ctx, operator); err != nil {
			return err
		}
	}
	return c.endFirstRun()
}

// avoidRevoked chooses the operator again, once a restored server has listed whom its backup has as revoked.
func (c *Cluster) avoidRevoked(ctx context.Context, was identity.Identity) (identity.Identity, error) {
	if err := Poll(ctx, func() error {
		if c.down(c.Topology.MachineOf(1)) != nil {
			return nil // WaitReady says why
		}
		_, err := os.Stat(filepath.Join(c.ReplicaDir(1), backup.RevokedFile))
		return err
	}); err != nil {
		return was, err
	}
	operator, err := c.SpareOperator()
	if err != nil || operator == was {
		return was, err
	}
	c.Operator, err = c.Authority.Issue(operator)
	if err != nil {
		return was, err
	}
	c.HangUp()
	for i, s := range c.servers {
		s.conn, err = c.dial(c.Config.Servers[i].Door)
		if err != nil {
			return was, err
		}
		c.held = append(c.held, s.conn)
	}
	return operator, nil
}

func (c *Cluster) activateAs(ctx context.Context, operator identity.Identity) error {
	return provision.Change(ctx, c.Dir, func(folder *provision.Folder) error {
		if operator != identity.Operator(1) {
			if err := folder.Enrol(operator); err != nil {
				return err
			}
		}
		if _, err := folder.Activate(ctx, operator.Terminal); err != nil || !c.options.Admits {
			return err
		}
		return folder.AdmitIfNothingWaits(ctx, operator.Terminal)
	})
}

func (c *Cluster) fill() error {
	if c.options.Fill != nil {
		return c.options.Fill(c)
	}
	return each(c.Servers(), c.format)
}

func (c *Cluster) newConfig() (*clusterfile.Config, error) {
	if c.options.Config != nil {
		return c.options.Config, nil
	}
	config, err := clusterfile.New(clusterfile.Layout{
		Shards:   cmp.Or(c.options.Shards, 1),
		Replicas: cmp.Or(c.options.Replicas, 3),
		Machines: c.options.Machines,
		Doors:    c.options.Doors,
		Hosts:    []clusterfile.Host{{Name: loopback}},
		Port:     cmp.Or(c.options.Port, clusterfile.DefaultPort),
	})
	if err != nil {
		return nil, err
	}
	for i := range config.Servers { // a site is one replica of every shard
		config.Servers[i].Site = fmt.Sprint("site", i%cmp.Or(c.options.Replicas, 3)+1)
	}
	config.Pace = cmp.Or(c.options.Pace, config.Pace)
	config.Backups = c.options.Backups
	config.RepairAfter = c.options.RepairAfter
	if c.options.Limits != nil {
		config.Limits = *c.options.Limits
	}
	if c.options.Archive != nil {
		places := config.Archive.Places
		config.Archive = *c.options.Archive
		if len(config.Archive.Places) == 0 {
			config.Archive.Places = places
		}
	}
	return config, nil
}

func (c *Cluster) create(ctx context.Context) error {
	config, err := c.newConfig()
	if err != nil {
		return err
	}
	if c.options.Port != 0 {
		err = checkPorts(config)
	} else {
		err = c.reservePorts(config)
	}
	if err != nil {
		return err
	}
	dir := c.options.Dir
	if dir == "" {
		dir, err = os.MkdirTemp("", "tollgate-")
		if err != nil {
			return err
		}
	}
	dir, err = filepath.Abs(dir)
	if err != nil {
		return err
	}
	if c.options.Restore == (provision.Restore{}) {
		c.Folder, err = provision.Init(dir, config)
	} else {
		c.Folder, err = provision.InitFromBackup(ctx, dir, config, c.options.Restore)
	}
	if err != nil && c.options.Dir == "" {
		_ = os.RemoveAll(dir) // tidying up
	}
	return err
}

func (c *Cluster) reopen(ctx context.Context) error {
	dir, err := filepath.Abs(c.options.Dir)
	if err != nil {
		return err
	}
	return provision.Change(ctx, dir, func(folder *provision.Folder) error {
		c.Folder = folder
		if err := checkPorts(c.Config); err != nil {
			return err
		}
		return c.Publish()
	})
}

// Servers returns every server's id.
func (c *Cluster) Servers() []domain.MachineID {
	ids := make([]domain.MachineID, len(c.Config.Servers))
	for i, s := range c.Config.Servers {
		ids[i] = s.ID
	}
	return ids
}

// Holders returns the ids of the servers that are not only doors. They take operators' calls.
func (c *Cluster) Holders() []domain.MachineID { return slices.DeleteFunc(c.Servers(), c.isDoor) }

// Doors returns the ids of the rest.
func (c *Cluster) Doors() []domain.MachineID {
	return slices.DeleteFunc(c.Servers(), func(id domain.MachineID) bool { return !c.isDoor(id) })
}

func (c *Cluster) isDoor(id domain.MachineID) bool { return c.Config.Server(id).DoorOnly }

// Close ends every server. It stops a lasting cluster gracefully, and removes a
// temporary one. It may be called more than once.
func (c *Cluster) Close() error { return c.close() }

func (c *Cluster) shutDown() (err error) {
	if len(c.servers) > 0 {
		if c.options.Dir != "" {
			err = c.Stop(c.Servers()...)
		}
		c.Kill(c.Servers()...)
	}
	for _, closer := range c.held {
		closer.Close()
	}
	if c.Folder != nil && c.options.Dir == "" {
		err = errors.Join(err, os.RemoveAll(c.Dir))
	}
	return errors.Join(err, os.RemoveAll(c.syncMarkers))
}

// each acts on the servers at once.
func each(ids []domain.MachineID, do func(domain.MachineID) error) error {
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error { return do(id) })
	}
	return group.Wait()
}
