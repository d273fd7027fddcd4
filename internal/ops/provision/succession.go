package provision

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A folder may be an old copy, and a server may have been only cut off. So what a restore does is recorded in the place too.

// fenceFile has a fence, until that is in its place.
const fenceFile = "FENCE"

// earlierPlacesFile has the places of the clusters before this one, as fences with no warrants.
const earlierPlacesFile = "PLACES"

// askWithin is how long each of these questions may hold up a takeover whose first place hangs.
const askWithin = 10 * time.Second

// A fence stops those of a replaced cluster's servers that can still read the place of its backups.
type fence struct {
	Place   string `json:"place"`
	Cluster string `json:"cluster"`
	Warrant []byte `json:"warrant,omitempty"`
}

// prepareFence signs the old cluster's end, for its successor's folder to deliver to that cluster's place, and to any other address of it.
func (f *Folder) prepareFence(old *Folder, others ...string) error {
	var fences, earlier []fence
	last, err := old.LastLife()
	if err := errors.Join(err, old.readNote(fenceFile, &fences), old.readNote(earlierPlacesFile, &earlier)); err != nil {
		return err
	}
	if err := f.writeNote(earlierPlacesFile, earlier); err != nil {
		return err
	}
	if old.Config.Backups.Address == "" || last.Cluster != old.Config.ID { // one that was never activated serves nothing
		if fences == nil {
			return nil
		}
		return f.writeNote(fenceFile, fences)
	}
	return f.addFences(fences, old.Authority, old.Config.ID, append(others, old.BackupsAddress()))
}

func (f *Folder) addFences(fences []fence, signer *identity.Authority, cluster string, addresses []string) error {
	var earlier []fence
	warrants, err := signer.Warrants([]byte(backup.Replaced))
	if err := errors.Join(err, f.readNote(earlierPlacesFile, &earlier)); err != nil {
		return err
	}
	for _, address := range addresses {
		place, err := clusterfile.Absolute(address)
		if err != nil {
			return err
		}
		earlier = append(earlier, fence{Place: place, Cluster: cluster})
		for _, warrant := range warrants {
			fences = append(fences, fence{place, cluster, warrant})
		}
	}
	return errors.Join(f.writeNote(earlierPlacesFile, earlier), f.writeNote(fenceFile, fences))
}

// lastCluster returns the one that a restore must watch and mark. With no folder of it, only the place can show that it is later than the point's.
func (r Restore) lastCluster(ctx context.Context, old *Folder, point *backup.Manifest) string {
	if old != nil {
		return old.Config.ID
	}
	cluster, generation := point.Cluster, point.Generation
	if place, err := backup.OpenPlace(r.place()); err == nil && r.otherAddresses(nil) != nil {
		bases, _ := place.Bases(ctx, "") // it has just been read
		for _, b := range bases {
			if b.Origin == point.Origin && !b.Rehearsal && b.Generation > generation {
				cluster = b.Cluster
				generation = b.Generation
			}
		}
	}
	return cluster
}

// otherAddresses returns the place that the operator named, unless it is the one in the old cluster's file. That folder may be nil.
func (r Restore) otherAddresses(old *Folder) []string {
	named, _ := clusterfile.Absolute(r.place()) // it has been read
	if r.Rehearsal || !backup.IsPlace(named) {
		return nil
	}
	if old != nil {
		if own, _ := clusterfile.Absolute(old.BackupsAddress()); old.Config.Backups.Address == "" || named == own {
			return nil
		}
	}
	return []string{named}
}

// recordInEarlierPlaces is for a cluster that has left one, where an old copy of a folder would look. Those that are away go without.
func (f *Folder) recordInEarlierPlaces(ctx context.Context, generation domain.Generation) error {
	var earlier []fence
	if err := f.readNote(earlierPlacesFile, &earlier); err != nil {
		return err
	}
	return each(earlier, func(one fence) error {
		place, err := backup.OpenPlace(one.Place)
		if err != nil || one.Place == f.Config.Backups.Address {
			return err
		}
		register, err := backup.OpenRegister(one.Place, f.Config.Origin())
		if err := errors.Join(err, place.CheckHas(ctx, one.Cluster)); err != nil {
			return err
		}
		return register.AddGeneration(ctx, f.Config.Origin(), generation)
	})
}

// deliverFences leaves the file if a place cannot be written, as when it is lost. Each activation tries again.
func (f *Folder) deliverFences(ctx context.Context) error {
	var fences []fence
	if err := f.readNote(fenceFile, &fences); err != nil || fences == nil {
		return err
	}
	ctx, cancel := askPlace(ctx, askWithin)
	defer cancel()
	undelivered := each(fences, func(one fence) error {
		place, err := backup.OpenPlace(one.Place)
		if err != nil {
			return err
		}
		if err := place.MarkReplaced(ctx, one.Cluster, one.Warrant); err != nil {
			return err
		}
		return place.CheckHas(ctx, one.Cluster)
	})
	if undelivered != nil {
		return nil
	}
	return os.Remove(filepath.Join(f.Dir, fenceFile))
}

// askPlace bounds the wait for a place that may have been lost, and leaves most of a command's time for the rest.
func askPlace(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/3)
	}
	return context.WithTimeout(ctx, limit)
}

// CheckNotShipping fails if the cluster goes on sending logs to its place. One that cannot be read shows nothing.
func (f *Folder) CheckNotShipping(ctx context.Context) error {
	if f.Config.Backups.Address == "" {
		return nil
	}
	return checkNotShipping(ctx, f.Config.ID, f.BackupsAddress())
}

func checkNotShipping(ctx context.Context, cluster, address string) error {
	place, err := backup.OpenPlace(address)
	if err != nil {
		return err
	}
	watching, cancel := askPlace(ctx, askWithin)
	defer cancel()
	if ships, _ := place.Ships(watching, cluster); ships {
		return fmt.Errorf("some of the old servers still run, since their logs keep arriving in %s: stop them all, for good, and any mirror, and run this again. To practise, use tollgate up --restore", place)
	}
	return ctx.Err()
}

// lastRecorded returns the highest generation that those of some registers have which can be read.
func lastRecorded(ctx context.Context, registers []backup.Register, origin string) (last domain.Generation, unread error) {
	for _, r := range registers {
		reading, cancel := askPlace(ctx, askWithin)
		found, err := r.LastGeneration(reading, origin)
		cancel()
		last = max(last, found)
		unread = errors.Join(unread, err)
	}
	return last, unread
}

// checkUnused fails if any place that a restore knows of shows its generation to have been given already.
func (r Restore) checkUnused(ctx context.Context, config *clusterfile.Config, old *Folder) (unread, err error) {
	var registers []backup.Register
	known := map[string]bool{"": true}
	if old != nil {
		registers, err = backup.Registers(old.Config, old.Bundle(1))
		if err != nil {
			return nil, err
		}
		known[old.Config.Backups.Address] = true
	}
	last, unread := lastRecorded(ctx, registers, config.Origin())
	if old != nil && len(registers) == 0 {
		unread = errors.New("the cluster has none, so be sure that --replaces names no older copy of its folder")
	}
	for _, address := range []string{r.place(), config.Backups.Address} {
		if known[address] || address != config.Backups.Address && !backup.IsPlace(address) {
			continue
		}
		known[address] = true
		register, err := backup.OpenRegister(address, config.Origin())
		if err != nil {
			return nil, err
		}
		found, why := lastRecorded(ctx, []backup.Register{register}, config.Origin())
		last = max(last, found)
		if !errors.Is(why, backup.ErrBare) { // as a new place is
			unread = errors.Join(unread, why)
		}
	}
	if last >= config.FirstGeneration() {
		return nil, fmt.Errorf("generation %d has been used already: give --replaces the folder of the cluster that ran last, and no older copy or, if that is lost, %s", last, backup.GenerationAdvice)
	}
	return unread, ctx.Err()
}

// takeRecorded is takeGeneration, and has the cluster's registers refuse an old copy of its folder. Those that are away cannot.
func (f *Folder) takeRecorded(ctx context.Context, note string) (domain.Generation, error) {
	registers, err := backup.Registers(f.Config, f.Bundle(1))
	if err != nil {
		return 0, err
	}
	taken, err := f.lastTaken("")
	if err != nil {
		return 0, err
	}
	if last, _ := lastRecorded(ctx, registers, f.Config.Origin()); last > taken && last >= f.Config.FirstGeneration() {
		return 0, fmt.Errorf("generation %d has been used already, and %s does not know that: activate from the folder of the cluster that ran last, not from an older copy", last, f.Dir)
	}
	generation, err := f.takeGeneration(note)
	if err != nil {
		return 0, err
	}
	ctx, cancel := askPlace(ctx, askWithin)
	defer cancel()
	_ = each(registers, func(r backup.Register) error { return r.AddGeneration(ctx, f.Config.Origin(), generation) }) // the next backups will name it
	_ = f.recordInEarlierPlaces(ctx, generation)                                                                      // they may have been lost
	return generation, nil
}
