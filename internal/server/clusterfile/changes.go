package clusterfile

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// takenAtOnce are the settings that a running server reads again. Any other waits for a restart, and so does a new one until it is listed here.
var takenAtOnce = []string{"limits", "published", "from_files", "repair_after", "no_tickets", "reserve_megabytes", "machines", "replicas", "witness_moves", "witnesses", "founded", "unborn", "its own moves", "its own advertise", "names", "proxies", "leader_sites"}

// NeedRestart returns those of some settings whose values in this file a running server does not take up.
func (c *Config) NeedRestart(settings []string) []string {
	return where(settings, func(name string) bool {
		if name == "backups.recipients" { // new keys count at once, but encryption does not end
			return len(c.Backups.Recipients) == 0
		}
		group, _, _ := strings.Cut(name, ".")
		return !slices.Contains(takenAtOnce, group)
	})
}

// ErrOtherCluster refuses a file in place of a cluster's own.
var ErrOtherCluster = errors.New("the cluster file has another cluster's id")

// ChangesSince compares the file with the one that a server started with, and names the settings that wait for its restart.
// It fails if the file differs in what may never change.
func (c *Config) ChangesSince(started *Config, self domain.MachineID) (waiting []string, _ error) {
	if c.ID != started.ID {
		return nil, ErrOtherCluster
	}
	if err := c.Follows(started); err != nil {
		return nil, err
	}
	waiting = c.NeedRestart(differences("", reflect.ValueOf(*c), reflect.ValueOf(*started)))
	if c.Server(self).Removed {
		return waiting, nil
	}
	for _, r := range c.ReplicasOn(self) {
		if int(r.ID) > len(started.Replicas) {
			continue
		}
		if was := started.Replica(r.ID); r.Moves == was.Moves && r.Data != was.Data {
			waiting = append(waiting, fmt.Sprint("the data of its replica of shard ", r.Shard))
		}
	}
	return append(waiting, differences("its own ", reflect.ValueOf(c.Server(self)), reflect.ValueOf(started.Server(self)))...), nil
}

// Follows fails unless an earlier file can have become this one, by moves, by growth, and by the adding and removing of servers.
func (c *Config) Follows(earlier *Config) error {
	sameKind := func(now, was Server) bool { return now.DoorOnly == was.DoorOnly && (now.Removed || !was.Removed) }
	sameReplica := func(now, was Replica) bool {
		return now.Shard == was.Shard && (now.Moves > was.Moves || now.Moves == was.Moves && now.Machine == was.Machine)
	}
	sameMove := func(now, was WitnessMove) bool { return now == was }
	if !beginsWith(c.Servers, earlier.Servers, sameKind) || !beginsWith(c.Replicas, earlier.Replicas, sameReplica) ||
		!c.grewFrom(earlier) || !beginsWith(c.WitnessMoves, earlier.WitnessMoves, sameMove) {
		return errors.New("the cluster file has other servers, shards or witnesses than it had, and only tollgate move, machine and grow may change those: copy the newest file")
	}
	return nil
}

func beginsWith[T any](now, was []T, same func(now, was T) bool) bool {
	return len(now) >= len(was) && slices.EqualFunc(now[:len(was)], was, same)
}

// differences names, as the file does, the fields in which two structs differ.
func differences(prefix string, a, b reflect.Value) (names []string) {
	for field, value := range a.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		other := b.FieldByIndex(field.Index)
		switch {
		case !field.IsExported() || slices.Contains(takenAtOnce, prefix+name):
		case value.Kind() == reflect.Struct:
			names = append(names, differences(prefix+name+".", value, other)...)
		case !reflect.DeepEqual(value.Interface(), other.Interface()):
			names = append(names, prefix+name)
		}
	}
	return names
}

// Edition rises with each move of a replica or witness, each server that is added or removed, and each shard that is listed or born.
func (c *Config) Edition() int64 {
	removed := len(c.Servers) - len(c.Present())
	edition := int64(len(c.Servers) + removed + len(c.WitnessMoves))
	edition += int64(2*(c.Shards()-c.founded()) - c.Unborn)
	for _, r := range c.Replicas {
		edition += int64(r.Moves)
	}
	return edition
}

// ServerMoves counts the moves of whole servers. Edition leaves them out, since it is compared with those of the second release.
func (c *Config) ServerMoves() (moves int64) {
	for _, s := range c.Servers {
		moves += int64(s.Moves)
	}
	return moves
}

// ArrangedLike reports whether a file that Follows another has the same servers, all on each that it had, and the same home for leaders.
func (c *Config) ArrangedLike(earlier *Config) bool {
	return len(c.Servers) == len(earlier.Servers) && len(c.Present()) == len(earlier.Present()) &&
		c.Unborn == earlier.Unborn && slices.Equal(c.Replicas, earlier.Replicas) && len(c.WitnessMoves) == len(earlier.WitnessMoves) && reflect.DeepEqual(c.home(), earlier.home())
}
