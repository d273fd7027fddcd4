// Package layout has the rules by which servers come to one cluster file with none being copied. It has no sockets, disks or clocks.
//
// Seats and settings go through shard 0's log, in numbered editions, and servers pass the newest on.
// Addresses do not, since a new address may be what mends shard 0: a server's certificate vouches for its own.
// journal/published-layout.md has the reasons.
package layout

import (
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A Holding is all that one server knows of the cluster file. It never changes, and its files have their folders as they are written.
//
// Invariant (durability): the Config of a holding that Take or Hear returns Follows that of the one before.
type Holding struct {
	Saved
	// Config is the bundle's file, with all that has been saved.
	Config *clusterfile.Config

	self                     domain.MachineID
	filed, logged, overruled *clusterfile.Config // the last two may be nil
}

// Hold joins what a server has saved to its bundle's file.
func Hold(self domain.MachineID, filed *clusterfile.Config, saved Saved) (_ *Holding, err error) {
	h := &Holding{Saved: saved, self: self, filed: filed}
	if saved.Logged.Edition > 0 {
		h.logged, err = clusterfile.Parse(saved.Logged.File)
	}
	if err == nil && saved.Overruled != "" {
		h.overruled, err = clusterfile.Parse(saved.Overruled)
	}
	if err != nil {
		return nil, fmt.Errorf("edition %d of the layout: %w", saved.Logged.Edition, err)
	}
	return h.changed(func(*Holding) {})
}

func (h Holding) changed(change func(*Holding)) (*Holding, error) {
	change(&h)
	h.Config = h.merge()
	return &h, h.Config.Check()
}

func (h *Holding) merge() *clusterfile.Config {
	c := h.filed
	if h.logged != nil && h.Logged.Edition >= c.Published.Edition {
		c = c.WithSeats(h.logged)
	}
	if h.overruled != nil && h.logged.Published.Settings > c.Published.Settings {
		c = c.WithSettings(h.logged, h.overruled)
	}
	c = c.WithMachines(h.Learnt)
	if own := h.filed.Server(h.self); !own.Removed && !c.Server(h.self).Removed { // a later entry is its successor's
		c.Servers[h.self-1] = own
	}
	return c
}

// Filed returns the bundle's own file.
func (h *Holding) Filed() *clusterfile.Config { return h.filed }

// Refile returns the holding with its bundle's present file.
func (h *Holding) Refile(filed *clusterfile.Config) (*Holding, error) {
	switch {
	case filed == h.filed:
		return h, nil
	case filed.ID != h.filed.ID:
		return nil, clusterfile.ErrOtherCluster
	case int(h.self) > len(filed.Servers):
		return nil, filed.Known(h.self)
	}
	return h.changed(func(h *Holding) { h.filed = filed })
}

// Take returns the holding with an edition that shard 0 has logged, or itself if that is no news.
func (h *Holding) Take(logged call.Layout) (*Holding, error) {
	if logged.Cluster != h.filed.ID || logged.Edition <= h.Logged.Edition {
		return h, nil
	}
	file, err := clusterfile.Parse(logged.File)
	if err != nil {
		return nil, fmt.Errorf("edition %d of the layout: %w", logged.Edition, err)
	}
	overruled, text := h.overruled, h.Overruled
	if file.Published.Settings > h.loggedSettings() {
		overruled = h.filed
		text, err = h.filed.Text()
		if err != nil {
			return nil, err
		}
	}
	next, err := h.changed(func(h *Holding) {
		h.Logged = logged
		h.logged = file
		h.Overruled = text
		h.overruled = overruled
	})
	if err == nil && next.Config.Follows(h.Config) != nil {
		return nil, fork(logged.Edition)
	}
	return next, err
}

func fork(edition uint64) error {
	return fmt.Errorf("another server's edition %d of the layout contradicts the seats that this one follows: see \"Two layouts\" in the runbook", edition)
}

func (h *Holding) loggedSettings() uint64 {
	if h.logged == nil {
		return 0
	}
	return h.logged.Published.Settings
}

// learn returns the holding with some machines, or itself if they are no news.
func (h *Holding) learn(entries []clusterfile.Server) (*Holding, error) {
	learnt := h.Learnt
	for i, s := range h.Config.WithMachines(entries).Servers {
		if s.ID != h.self && (i >= len(h.Config.Servers) || s != h.Config.Servers[i]) {
			others := slices.DeleteFunc(slices.Clone(learnt), func(was clusterfile.Server) bool { return was.ID == s.ID })
			learnt = append(others, s)
		}
	}
	if slices.Equal(learnt, h.Learnt) {
		return h, nil
	}
	return h.changed(func(h *Holding) { h.Learnt = learnt })
}

// Problems says where the bundle's file contradicts what has been published.
func (h *Holding) Problems() (problems []string) {
	if h.logged == nil {
		return nil
	}
	if h.Config.Follows(h.filed) != nil {
		problems = append(problems, "its cluster file has seats that were never published, and it ignores those: make moves with tollgate move, machine or grow")
	}
	if edited := h.Config.SettingsUnlike(h.logged); edited != nil && h.loggedSettings() > 0 && h.loggedSettings() == h.Config.Published.Settings {
		problems = append(problems, fmt.Sprintf("its cluster file overrules the published settings %v: undo that there, or run tollgate publish", edited))
	}
	return problems
}
