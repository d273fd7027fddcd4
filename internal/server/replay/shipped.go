package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// readAhead is how many of a shard's logs are fetched at once. A bucket takes longer to give one than a shard does to apply it.
const readAhead = 16

// A DamagedLog is the error of one that will never be read.
type DamagedLog struct {
	error
	Log backup.Log
}

// Shipped returns the entries that take one of a Trail's runs from its base to its end.
func Shipped(ctx context.Context, place backup.Place, run backup.Run, keys []age.Identity) Entries {
	return func(yield func([]byte, error) bool) {
		at, rest := run.At.Entries, run.Logs
		for piece, err := range pieces(ctx, place, run.Logs, keys) {
			if err != nil {
				err = fmt.Errorf("%w: try again or, if that object is damaged, remove it to restore what comes before", err)
				yield(nil, blame(err, rest[0]))
				return
			}
			through := piece.To.Entries
			rest = rest[1:]
			if len(rest) > 0 { // what this one has beyond the next one's start may be of another history
				through = rest[0].From.Entries
			}
			for _, data := range piece.Entries[at-piece.From.Entries : through-piece.From.Entries] {
				if !yield(data, nil) {
					return
				}
			}
			at = through
		}
	}
}

// Onward is Shipped for a run of a Plan or of RunOf. It takes each log to its end, so no log that comes later can change what it has yielded.
func Onward(ctx context.Context, place backup.Place, run backup.Run, keys []age.Identity) Entries {
	return func(yield func([]byte, error) bool) {
		at, rest := run.At, run.Logs
		for piece, err := range pieces(ctx, place, run.Logs, keys) {
			if err == nil {
				err = checkPasses(piece, at)
			}
			if err != nil {
				yield(nil, blame(err, rest[0]))
				return
			}
			for _, data := range piece.Entries[at.Entries-piece.From.Entries:] {
				if !yield(data, nil) {
					return
				}
			}
			at = piece.To
			rest = rest[1:]
		}
	}
}

func checkPasses(piece *shipper.Piece, p shard.Point) error {
	if piece.From == p {
		return nil
	}
	e, err := Decode(piece.Entries[p.Entries-piece.From.Entries-1])
	if err == nil && e.Wall != p.Wall {
		return backup.ErrForked
	}
	return err
}

func blame(err error, l backup.Log) error {
	if isGone(err) || errors.Is(err, backup.ErrForked) {
		return DamagedLog{err, l}
	}
	return err
}

// pieces yields the content of each log in turn, or why it could not be read.
func pieces(ctx context.Context, place backup.Place, all []backup.Log, keys []age.Identity) iter.Seq2[*shipper.Piece, error] {
	return func(yield func(*shipper.Piece, error) bool) {
		for logs := range slices.Chunk(all, readAhead) {
			read, errs := make([]*shipper.Piece, len(logs)), make([]error, len(logs))
			var fetches sync.WaitGroup
			for i, l := range logs {
				fetches.Go(func() { read[i], errs[i] = place.ReadLog(ctx, l, keys) })
			}
			fetches.Wait()
			for i := range logs {
				if !yield(read[i], errs[i]) {
					return
				}
			}
		}
	}
}

// StopAt names a point for a cluster file.
func StopAt(life domain.Generation, p shard.Point) clusterfile.Stop {
	return clusterfile.Stop{Life: life, Entries: p.Entries, Clock: p.Clock, Wall: p.Wall}
}

// Filler returns what gives a new replica its rows and its segments, from a backup or a place. Every replica gets exactly the same.
// It makes and removes a scratch folder.
func Filler(ctx context.Context, from string, config *clusterfile.Config, id domain.ShardID, keys []age.Identity, scratch string) (func(rows.Writer, *history.Files) error, error) {
	r := config.Restore
	if r != nil {
		from = cmp.Or(from, r.From)
	}
	switch {
	case from == "":
		return nil, errors.New("the cluster file names no backup: make the cluster with tollgate init --restore, or give --from")
	case r != nil && len(r.Gaps) > 0 && len(r.Gaps) < config.Topology().Shards():
		return nil, fmt.Errorf("cluster %s has grown since it was restored, so only a new cluster can go back to that point: run tollgate recover, with its folder in --replaces", config.ID)
	case (r == nil || r.Replay == nil || isBackup(from, r.Backup)) && !backup.IsPlace(from):
		part, err := backup.PartFor(from, config, id, keys...)
		if err != nil {
			return nil, err
		}
		return func(w rows.Writer, files *history.Files) error { return backup.Fill(config, id, part, w, files) }, nil
	case r == nil || r.Replay == nil || len(r.Replay.Stops) != config.Topology().Shards():
		return nil, fmt.Errorf("the file of cluster %s names no point in %s: give the backup that tollgate init --restore was given", config.ID, from)
	}
	return func(w rows.Writer, files *history.Files) error {
		return InScratch(scratch, func(s Scratch) error {
			return s.lend(ctx, from, keys, config, id, func(part backup.Part) error { return backup.Fill(config, id, part, w, files) })
		})
	}, nil
}

func isBackup(dir, id string) bool {
	m, err := backup.ReadManifest(dir)
	return err == nil && m.ID == id
}

// lend brings a shard to the point that a cluster file names, and lends it.
func (s Scratch) lend(ctx context.Context, address string, keys []age.Identity, config *clusterfile.Config, id domain.ShardID, use func(backup.Part) error) error {
	place, err := backup.OpenPlace(address)
	if err != nil {
		return err
	}
	to := config.Restore.Replay
	stop := to.Stops[id]
	var m *Machine
	run, err := chooseRun(ctx, place, keys, config, id, func(b *backup.Base) (err error) {
		m, err = s.Load(id, b.Shards, place.Part(ctx, b, keys))
		return err
	})
	if err != nil {
		return err
	}
	err = m.Follow(ctx, Shipped(ctx, place, run, keys), func(e *shard.Entry) bool {
		m.Apply(e)
		return m.Progress.Entries < stop.Entries
	})
	if err == nil && StopAt(run.Life, m.Point()) != stop {
		err = fmt.Errorf("the logs in %s do not lead shard %d to the point in the cluster file: give every server the place that tollgate init was given", place, id)
	}
	if err == nil {
		m.Grow(len(to.Stops))
		err = use(m.Snapshot())
	}
	return errors.Join(err, m.Close())
}

// CheckHistory fails unless a place can give a new cluster's servers the segments that do not stay in the archive.
func CheckHistory(ctx context.Context, address string, keys []age.Identity, config *clusterfile.Config) (err error) {
	defer store.Recover(&err)
	place, err := backup.OpenPlace(address)
	if err != nil {
		return err
	}
	for id := range domain.ShardID(len(config.Restore.Replay.Stops)) {
		if _, err := chooseRun(ctx, place, keys, config, id, func(*backup.Base) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// chooseRun loads the newest sound base that leads to a shard's stop, and returns it with the logs that are needed from there.
// Those logs seal again any segment that is damaged in a later base.
func chooseRun(ctx context.Context, place backup.Place, keys []age.Identity, config *clusterfile.Config, id domain.ShardID, load func(*backup.Base) error) (backup.Run, error) {
	of, stop := backup.Source{Cluster: config.Restore.Replay.Cluster, Shard: id}, config.Restore.Replay.Stops[id]
	why := errors.New("give every server the place and the --key that tollgate init was given")
	bases, err := place.Bases(ctx, of.Cluster)
	if err != nil {
		return backup.Run{}, err
	}
	bases = slices.DeleteFunc(bases, func(b *backup.Base) bool { return b.Source != of || b.Life != stop.Life || b.At.Clock > stop.Clock })
	end := Moment{stop.Life, shard.Point{Entries: stop.Entries, Clock: stop.Clock, Wall: stop.Wall}}
	for _, b := range slices.Backward(bases) {
		if HasOtherKeys(ctx, place, b, keys) {
			continue
		}
		trail, err := ReadTrail(ctx, place, of, b.At.Clock, keys)
		if err != nil {
			return backup.Run{}, err
		}
		runs := trail.RunsTo(end, []*backup.Base{b})
		if len(runs) == 0 {
			continue
		}
		err = place.CheckHistory(ctx, b, config.LeftInArchive(id))
		if err == nil {
			err = load(b)
		}
		if _, damaged := errors.AsType[backup.DamagedBase](err); !damaged {
			return runs[0], err
		}
		why = err
	}
	return backup.Run{}, fmt.Errorf("%s has no sound backup that leads shard %d of cluster %s to the point in the cluster file: %w", place, id, of.Cluster, why)
}
