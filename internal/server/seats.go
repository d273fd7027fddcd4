package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/syncmarker"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A restart is no way round the rules of a reload. A server notes the seats of each cluster file before it follows it, and starts from there.
// A log would tell it too late or not at all: a consent is replicated afterwards, and never to a witness or to a replica that has left.

func (b *bundle) seatsFile() string { return filepath.Join(b.Data, "seats-"+b.config.ID+".json") }

// movedSeats returns those of each shard that has had a move.
func movedSeats(config *clusterfile.Config) (moved []domain.Seats) {
	t := config.Topology()
	for shard := range domain.ShardID(t.ListedShards()) {
		if seats := t.Seats(shard); seats.Moved() {
			moved = append(moved, seats)
		}
	}
	return moved
}

// resumeSeats refuses a cluster file that would undo a move. It puts off first witnesses as a reload would.
func (b *bundle) resumeSeats() error {
	if err := b.readSeats(); err != nil {
		b.Log.Warn("cannot read which seats this server last followed, so only the shards' logs can tell", "error", err)
		return nil
	}
	for _, was := range b.followed {
		if int(was.Shard) >= b.topology.ListedShards() { // its replicas wait for a file that lists it
			continue
		}
		now := b.topology.Seats(was.Shard)
		if !now.Follows(was) && (was.Has(b.self.ID) || now.Has(b.self.ID)) {
			return fmt.Errorf("the cluster file in %s lacks moves of shard %d's replicas or witnesses that this server has followed: copy the newest file there", b.Bundle, was.Shard)
		}
	}
	if earlier := b.beforeFirstWitnesses(); earlier != nil {
		b.config = earlier
		b.topology = earlier.Topology()
		b.read.Store(newReading(earlier, b.self.ID))
	}
	return nil
}

func (b *bundle) readSeats() error {
	text, err := os.ReadFile(b.seatsFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(text, &b.followed)
}

// beforeFirstWitnesses returns the file with the seats that this server last followed, if no replica has moved since, and the next move gives first witnesses.
// It takes only the sync marker's word for that. After a reboot the folder may be from before witnesses that are in use.
func (b *bundle) beforeFirstWitnesses() *clusterfile.Config {
	var replicas, moves uint64
	known := false
	err := b.withSeatsMarker(func(m *syncmarker.Marker) error {
		known = m.Read(&replicas, &moves)
		return nil
	})
	all := b.config.WitnessMoves
	if err != nil || !known || moves >= uint64(len(all)) || all[moves].From != 0 {
		return nil
	}
	earlier := new(*b.config)
	earlier.WitnessMoves = all[:moves]
	if _, err := domain.TopologyOf(earlier.Layout()); err != nil || replicaMoves(earlier) != replicas || b.hasTakenUp(all[moves].Shard) {
		return nil
	}
	return earlier
}

func replicaMoves(config *clusterfile.Config) (moves uint64) {
	for _, r := range config.Replicas {
		moves += uint64(r.Moves)
	}
	return moves
}

// hasTakenUp reports whether the folder shows a shard's first witnesses in use. The third release notes nothing else.
func (b *bundle) hasTakenUp(shard domain.ShardID) bool {
	return clusterfile.Marked(b.Data, dutyFile(domain.Duty{Shard: shard, Move: 1}))
}

func (b *bundle) withSeatsMarker(use func(*syncmarker.Marker) error) error {
	f, err := b.openSyncMarker(fmt.Sprint("seats-", b.self.ID))
	if err != nil {
		return err
	}
	return errors.Join(use(&syncmarker.Marker{File: f, Boot: b.bootID()}), f.Close())
}

// noteSeats comes before a file is followed. A full disk does not prevent that, since a move may be its remedy.
func (b *bundle) noteSeats(config *clusterfile.Config) error {
	if err := b.saveSeats(movedSeats(config)); err != nil {
		b.Log.Warn("cannot note a move in the data folder", "error", err)
	}
	return b.withSeatsMarker(func(m *syncmarker.Marker) error {
		return m.Write(replicaMoves(config), uint64(len(config.WitnessMoves)))
	})
}

// saveSeats keeps the later seats of each shard, since a file may be behind on those that are no concern of this server's.
func (b *bundle) saveSeats(filed []domain.Seats) error {
	later, changed := slices.Clone(b.followed), false
	for _, seats := range filed {
		switch i := slices.IndexFunc(later, func(s domain.Seats) bool { return s.Shard == seats.Shard }); {
		case i < 0:
			later = append(later, seats)
			changed = true
		case seats.Supersedes(later[i]):
			later[i] = seats
			changed = true
		}
	}
	if !changed {
		return nil
	}
	text, _ := json.Marshal(later) // which has only numbers
	if err := atomicfile.MakeFolder(b.Data); err != nil {
		return err
	}
	if err := atomicfile.Write(b.seatsFile(), text, 0o600); err != nil {
		return err
	}
	b.followed = later
	return nil
}
