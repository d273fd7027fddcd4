package provision

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

// This is what a restored cluster starts from: its backup, and the settings and the archive of the cluster before it.

// History says what a restore does with the history that the last cluster had archived.
type History int

const (
	// KeepOrCopy leaves it in the archive if that can be listed, and otherwise copies it to the servers. It always copies from a plain
	// backup's folder, since whoever restores one by hand expects to name an archive afterwards, and may delete the old one.
	KeepOrCopy History = iota
	// Keep fails if the archive cannot be listed.
	Keep
	// Copy needs nothing of the archive.
	Copy
)

// A source is a backup that has been read.
type source struct {
	*backup.Manifest
	replay *clusterfile.Replay
	// contents is nil if the backup is encrypted, and no key was given.
	contents []backup.Contents
	// notes is a folder that may have a salvage's report, and what it exported.
	notes string
	// warnings are lines for the end of that report.
	warnings string
	// record is the new folder's first.
	record record
}

// Inform tells a salvage what a cluster's folder knows, if one is named.
func Inform(o *salvage.Options, dir string) error {
	if dir == "" {
		return nil
	}
	f, err := Open(dir)
	if err != nil {
		return err
	}
	o.Last = salvage.Last{Cluster: f.Config.ID, Topology: f.Config.Topology(), Origin: f.Config.Origin(), Archive: f.Config.Archive, Bundle: f.Bundle(1)}
	life, err := f.LastLife()
	o.Last.Restored = life.Restored
	return err
}

// read replays a place once, to check it and to store the point for every server. It works in a folder that it may fill.
func (r Restore) read(ctx context.Context, work string) (s source, _ error) {
	keys, err := backup.ReadKeys(r.Key)
	if err != nil {
		return s, err
	}
	if !backup.IsPlace(r.Backup) {
		return r.readFolder(keys)
	}
	o := salvage.Options{From: r.Backup, Keys: keys, Until: r.Until, Cluster: r.Cluster, Scratch: filepath.Join(work, "scratch"), To: work, Cut: salvage.InPlace}
	if r.Rehearsal {
		o.Cut = salvage.Nowhere
	}
	if err := Inform(&o, r.Replaces); err != nil {
		return s, fmt.Errorf("--replaces: %w", err)
	}
	report, err := salvage.Run(ctx, o)
	if err != nil {
		return s, err
	}
	return source{Manifest: report.Manifest, replay: report.Replay, contents: report.Contents, notes: work}, nil
}

func (r Restore) readFolder(keys []age.Identity) (s source, err error) {
	if !r.Until.IsZero() || r.Cluster != "" {
		return s, fmt.Errorf("%s is one backup, with no logs: leave out --until and --cluster-id, or name the place of the cluster's backups", r.Backup)
	}
	s.notes = r.Backup
	s.Manifest, err = backup.ReadManifest(r.Backup)
	if err != nil || len(s.Recipients) > 0 && len(keys) == 0 {
		return s, err
	}
	for id := range domain.ShardID(len(s.Shards)) {
		if err := s.VerifyShard(r.Backup, id, uint64(len(s.History[id]))); err != nil {
			return s, err
		}
		contents, err := backup.ContentsOf(s.Part(r.Backup, id, keys))
		if err != nil {
			return s, err
		}
		s.contents = append(s.contents, contents)
	}
	return s, nil
}

// inheritSettings fills in those that a new cluster's file leaves at their defaults.
func (r Restore) inheritSettings(config *clusterfile.Config, old *Folder) (err error) {
	was := old.Config
	if reflect.DeepEqual(config.Limits, domain.DefaultLimits()) {
		config.Limits = was.Limits
	}
	config.RepairAfter = was.RepairAfter
	config.FromFiles = was.FromFiles
	backups := &config.Backups
	if address := was.Backups.Address; address != "" && cmp.Or(backups.Address, address) == address {
		backups.Address, err = clusterfile.Absolute(old.BackupsAddress())
	}
	backups.Every = cmp.Or(backups.Every, was.Backups.Every)
	backups.KeepFor = cmp.Or(backups.KeepFor, was.Backups.KeepFor)
	if len(backups.Recipients) == 0 {
		backups.Recipients = was.Backups.Recipients
	}
	if len(config.Archive.Lasting()) == 0 && len(was.Archive.Places) > 0 && len(was.Archive.Lasting()) == len(was.Archive.Places) && r.History != Copy {
		config.Archive = was.Archive
	}
	return err
}

// place returns the address that the operator named.
func (r Restore) place() string { return cmp.Or(r.SalvagedFrom, r.Backup) }

// mirror returns nil unless the restore takes over from a cluster's.
func (r Restore) mirror(ctx context.Context, cluster string) (*backup.Place, error) {
	if r.Rehearsal || !backup.IsPlace(r.place()) {
		return nil, nil
	}
	place, err := backup.OpenPlace(r.place())
	if err != nil {
		return nil, err
	}
	if mirrors, err := place.Mirrors(ctx, cluster); !mirrors {
		return nil, err
	}
	return &place, nil
}

// leaveLostPlace gives a cluster that takes over from a mirror that place for its own backups, unless it has been given a new one.
// The old one may be lost with its region.
func (r Restore) leaveLostPlace(config *clusterfile.Config, old *Folder) error {
	if old.Config.Backups.Address == "" {
		return nil
	}
	inherited, err := clusterfile.Absolute(old.BackupsAddress())
	if err == nil && config.Backups.Address == inherited {
		config.Backups.Address, err = clusterfile.Absolute(r.place())
	}
	return err
}

// BackupsAddress returns that of the place of the cluster's backups, as a server would find it from its bundle here. There must be one.
func (f *Folder) BackupsAddress() string {
	return clusterfile.Place{Address: f.Config.Backups.Address}.From(f.Bundle(1))
}

// leaveHistory decides how much of each shard's history stays in the archive, and checks that the backup has the rest.
func (r Restore) leaveHistory(ctx context.Context, config *clusterfile.Config, s source) error {
	var listing backup.Listing
	if r.History != Copy {
		var err error
		listing, err = backup.ListArchive(ctx, config.Archive)
		if err != nil && r.History == Keep {
			return fmt.Errorf("%w: make the archive reachable from here or, if it is lost, give --copy-history", err)
		}
	}
	archived := make([]uint64, len(s.Shards))
	for id := range domain.ShardID(len(s.Shards)) {
		if s.contents != nil {
			archived[id] = s.contents[id].ArchivedIn(listing)
		}
		if s.replay != nil {
			continue
		}
		if left := s.LeftInArchive(id); left > archived[id] {
			return fmt.Errorf("%s leaves %d segments of shard %d to the archive, where only %d are found: "+
				"give --replaces, and --key if it is encrypted, or salvage again without --dir", r.Backup, left, id, archived[id])
		}
		if err := s.VerifyShard(r.Backup, id, archived[id]); err != nil {
			return err
		}
	}
	if slices.Max(archived) > 0 {
		config.Restore.Archived = archived
	}
	if s.replay == nil {
		return nil
	}
	keys, err := backup.ReadKeys(r.Key)
	if err != nil {
		return err
	}
	return replay.CheckHistory(ctx, r.Backup, keys, config)
}
