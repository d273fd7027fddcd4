package rearrange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
)

// From version 4 the cluster keeps its layout. A command takes the seats from there, and writes its folder only once shard 0 has logged the change.

// publishWithin outlasts an election in shard 0.
const publishWithin = 20 * time.Second

// Fetch brings the Config's seats up to date, and returns the cluster's own file.
// That is nil if files must be copied: before version 4, with from_files, or if no server answers and nothing is known to have been published.
func (s *Servers) Fetch(ctx context.Context) (*clusterfile.Config, error) { return s.fetch(ctx, retry) }

// CatchUp is for a change of machines, which must work while the cluster is down. So it asks once, and leaves the Config as it is if none answers.
// Otherwise: another copy of the folder adds a server; this one gives its number again; both servers take up its replicas.
func (s *Servers) CatchUp(ctx context.Context) {
	once := func(_ context.Context, call func() error) error { return call() }
	if published, err := s.fetch(ctx, once); err == nil && published != nil {
		s.Config = s.Config.WithMachines(published.Servers)
	}
}

func (s *Servers) fetch(ctx context.Context, try func(context.Context, func() error) error) (published *clusterfile.Config, _ error) {
	s.publisher = 0
	if s.Config.FromFiles || s.Operator == nil && s.Config.Published.Edition == 0 {
		return nil, nil
	}
	var file string
	err := try(ctx, func() (err error) {
		v := s.survey(ctx)
		if s.Config.Published.Edition == 0 && !v.hasReached(version.Fourth) {
			return v.knowsVersion()
		}
		s.publisher, err = v.bestInformed()
		if err != nil {
			return err
		}
		return s.ask(ctx, s.publisher, func(ctx context.Context, server *client.Server) (err error) {
			file, err = server.Layout(ctx)
			return err
		})
	})
	if err != nil || s.publisher == 0 {
		return nil, err
	}
	published, err = clusterfile.Parse(file)
	if err != nil {
		return nil, err
	}
	if published.Published.Edition > 0 {
		s.Config = s.Config.WithSeats(published)
	}
	if s.Config.SettingsUnlike(published) == nil {
		s.Config.Published.Settings = published.Published.Settings
	}
	return published, nil
}

// Publishes reports whether the last Fetch found a cluster that keeps its layout.
func (s Servers) Publishes() bool { return s.publisher != 0 }

// bestInformed returns a server that takes operators' calls, and has the newest layout of those that answer.
func (v survey) bestInformed() (best domain.MachineID, _ error) {
	rank := func(id domain.MachineID) []int64 {
		m := v.answers[id].Metrics
		return []int64{m["layout_published"], m["leaders_in_reach"], m["layout_edition"]}
	}
	var failure error
	for _, server := range v.config.Holders() {
		if err := v.answers[server.ID].err; err != nil {
			failure = err
		} else if best == 0 || slices.Compare(rank(server.ID), rank(best)) > 0 {
			best = server.ID
		}
	}
	switch edition := v.config.Published.Edition; {
	case best == 0:
		return 0, fmt.Errorf("the cluster keeps its layout, and no server answers: %w", failure)
	case rank(best)[0] < int64(edition):
		return 0, fmt.Errorf("this folder has edition %d of the layout, and no server that answers has: start the others, or copy %s to the bundles", edition, clusterfile.FileName)
	}
	return best, nil
}

// submit has shard 0 log a folder's file, and notes the edition in that.
func (s Servers) submit(ctx context.Context, folder *provision.Folder, signed bool) error {
	file, err := folder.Config.Text()
	var warrants [][]byte
	if err == nil && signed {
		warrants, err = folder.Authority.Warrants(layout.Statement(file))
	}
	if err != nil {
		return err
	}
	var logged string
	err = retry(ctx, func() (err error) {
		err = s.ask(ctx, s.publisher, func(ctx context.Context, server *client.Server) (err error) {
			logged, err = server.PublishLayout(ctx, file, warrants...)
			return err
		})
		if errors.Is(err, client.Unavailable) {
			if other, failure := s.survey(ctx).bestInformed(); failure == nil {
				s.publisher = other
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the folder is unchanged, since shard 0 is not known to have logged the change: %w", err)
	}
	published, err := clusterfile.Parse(logged)
	if err != nil {
		return err
	}
	folder.Config = folder.Config.WithSeats(published)
	if signed {
		folder.Config.Published.Settings = published.Published.Settings
	}
	return nil
}

// retry repeats a call for a while, unless it is refused for good.
func retry(ctx context.Context, call func() error) error {
	for began := time.Now(); ; time.Sleep(lookEvery) {
		err := call()
		refusal, refused := errors.AsType[*client.Error](err)
		if err == nil || refused && !slices.Contains([]client.Code{client.Unavailable, client.Overloaded}, refusal.Code) || ctx.Err() != nil || time.Since(began) > publishWithin {
			return err
		}
	}
}

// Change makes one change of seats in a folder whose turn it is. If the cluster keeps its layout, shard 0 logs that first.
func (s *Servers) Change(ctx context.Context, folder *provision.Folder, change func(*provision.Folder) error) error {
	s.Config = folder.Config
	if _, err := s.Fetch(ctx); err != nil {
		return err
	}
	behind := folder.Config.Published.Edition < s.Config.Published.Edition
	folder.Config = s.Config
	if behind { // even if the change is then refused, as one is that was logged just before its command was killed
		if err := folder.Publish(); err != nil {
			return err
		}
	}
	if s.Publishes() {
		folder.Submit = func() error { return s.submit(ctx, folder, false) }
	}
	defer func() { s.Config = folder.Config }()
	return change(folder)
}

// PublishSettings has every server take a folder's settings and machines, and returns the names of the settings that have changed.
// Unless it may overwrite them, it refuses to undo settings that another copy of the folder has published.
func (s *Servers) PublishSettings(ctx context.Context, folder *provision.Folder, overwrite bool) (changed []string, _ error) {
	was, err := s.Fetch(ctx)
	switch {
	case err != nil:
		return nil, err
	case was == nil:
		return nil, fmt.Errorf("only a running cluster at version 4, without from_files, keeps its layout: see tollgate status, or copy %s to every bundle", clusterfile.FileName)
	}
	changed = s.Config.SettingsUnlike(was)
	if was.Published.Settings > s.Config.Published.Settings && !overwrite {
		return nil, fmt.Errorf("another copy of this folder has published settings since, and this one differs in %v: use that copy, or give --overwrite", changed)
	}
	folder.Config = s.Config
	folder.Submit = func() error { return s.submit(ctx, folder, true) }
	defer func() { s.Config = folder.Config }()
	return changed, folder.Publish()
}
