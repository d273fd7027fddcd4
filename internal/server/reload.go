package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

const reloadEvery = 2 * time.Second

// A reading is what a server last made of its cluster file.
type reading struct {
	config  *clusterfile.Config // the last that could be used
	of      *layout.Holding     // which that was made from, unless the server has yet to read it again
	problem string              // for an operator to see to, or empty
	// earlierKeys are the recipients of backups that were in force before this file, if any.
	earlierKeys []string

	// These follow from the file, and are needed for each welcome.
	doors, standbys            []domain.MachineID
	forTerminals, forOperators []string
	withoutDoors               []string // for terminals, while no server that is only a door is alive
	proxies                    clusterfile.ProxyList
}

func newReading(config *clusterfile.Config, self domain.MachineID) *reading {
	terminals := config.Serving(false)
	r := &reading{config: config, standbys: config.Standbys(self), forTerminals: config.Listed(terminals, false), forOperators: config.Listed(config.Serving(true), true),
		withoutDoors: config.Listed(config.Holders(), false), proxies: config.ProxyList()}
	for _, s := range terminals {
		if s.DoorOnly {
			r.doors = append(r.doors, s.ID)
		}
	}
	return r
}

// readingOf returns the one that is to follow the present reading.
func (b *bundle) readingOf(config *clusterfile.Config) *reading {
	r := newReading(config, b.self.ID)
	r.of = b.Holding()
	r.earlierKeys = b.backupSettings().Recipients
	return r
}

// current returns the cluster file as it is now, since servers may move. It never touches the disk.
func (b *bundle) current() *clusterfile.Config { return b.read.Load().config }

func (b *bundle) fileProblems() []string {
	if problem := b.read.Load().problem; problem != "" {
		return []string{problem}
	}
	return nil
}

// keepReloading reads the cluster file again every so often, and when it is told to, until ctx ends. Replicas that it starts run until running does.
func (s *server) keepReloading(ctx, running context.Context) {
	for ticks := time.Tick(reloadEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			s.reload(running, false)
			s.mendBundle()
		case d := <-s.deliveries:
			d.followed <- s.receiveNews(running, d.News)
		case <-s.Reload:
			s.reload(running, true)
			for _, h := range s.replicas() {
				h.retrySoon()
			}
		}
	}
}

// reload logs what it found if that is news, or if someone asked.
func (s *server) reload(running context.Context, asked bool) {
	b, before := s.bundle, s.read.Load()
	config, waiting, err := b.readChanges()
	if err == nil && config.Server(s.self.ID).Removed {
		s.leaveAsRemoved()
		return
	}
	now := new(*before)
	var awaited []domain.MachineID
	if err == nil {
		awaited = s.awaitedFor(running, config)
	}
	if err == nil && awaited == nil && config != before.config {
		now = b.readingOf(config)
		b.read.Store(new(*now)) // first, since the transport asks it for the addresses of new servers
		if !config.ArrangedLike(before.config) {
			if err := s.arrange(running, config); err != nil { // readChanges has ruled out all that is known to fail
				s.fail(err)
			}
			for _, added := range config.Servers[len(before.config.Servers):] { // it may have been refused the keys of tickets
				go s.keepCalling(running, added.ID)
			}
		}
		if config.Limits != before.config.Limits {
			s.door.SetLimits(config.Limits)
			s.node.SetLimits(config.Limits)
		}
		s.published.Store(int64(config.Published.Edition))
	}
	switch {
	case err != nil:
		now.problem = "it keeps its old settings, and could not start again until its bundle is mended: " + strings.Join(strings.Fields(err.Error()), " ")
	case awaited != nil:
		now.problem = fmt.Sprintf("its cluster file adds witnesses, so it waits until servers %v have that too: copy it to their bundles", awaited)
	case len(waiting) > 0:
		now.problem = fmt.Sprintf("its cluster file has changes that wait for a restart (%s): restart the servers one at a time, or undo the changes", strings.Join(waiting, ", "))
	default:
		now.problem = ""
	}
	b.read.Store(now)
	switch {
	case now.problem == before.problem && !asked:
	case now.problem == "":
		b.Log.Info("read the cluster file again, and all of it is in force")
	default:
		b.Log.Warn("read the cluster file again", "problem", now.problem)
	}
}

func (s *server) leaveAsRemoved() {
	s.Log.Info("this server has been removed from the cluster")
	s.fail(nil)
}

// readChanges fails wherever a start would, so that a mistake shows while the server still runs.
func (b *bundle) readChanges() (_ *clusterfile.Config, waiting []string, _ error) {
	filed, _, err := b.readBundle()
	if err != nil {
		return nil, nil, err
	}
	held, err := b.Holding().Refile(filed)
	if err != nil {
		return nil, nil, err
	}
	config := b.current()
	if held != b.read.Load().of {
		config = held.Config.From(b.base)
	}
	if err := b.checkPlaces(config); err != nil {
		return nil, nil, err
	}
	inForce := *b.config
	inForce.Backups = b.backupSettings()
	waiting, err = config.ChangesSince(&inForce, b.self.ID)
	if err == nil {
		err = config.Follows(b.current())
	}
	if err == nil {
		_, err = shareFiles(netpoll.MaxFiles(), len(config.Present()), len(config.ReplicasOn(b.self.ID)))
	}
	if err == nil {
		b.holding.Store(held)
	}
	return config, waiting, err
}

// checkPlaces fails unless a server could start with a file's archive and backups.
func (b *bundle) checkPlaces(config *clusterfile.Config) error {
	for _, place := range config.Archive.Places {
		if slices.Contains(b.current().Archive.Places, place) {
			continue
		}
		if _, err := archive.Open(place.Address); err != nil {
			return err
		}
	}
	return backup.CheckSettings(config.Backups)
}
