package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Layout is the version of the folder and its files. The entries and rows in them carry their own.
const Layout = 8

// oldestLayout is the first that can be opened. Opening a folder raises its layout, and rewrites nothing else.
const oldestLayout = 7

// A Label says whose a data folder is.
type Label struct {
	Cluster string           `json:"cluster"`
	Server  domain.ReplicaID `json:"server"`
	Shard   domain.ShardID   `json:"shard"`
	// Keys would belong to other shards, and majorities be others, if these changed. Shards is how many the cluster was founded with.
	Shards   int                `json:"shards"`
	Replicas []domain.ReplicaID `json:"replicas"`
	// Witnesses are those that it was founded with, or nil if they are the default ones.
	Witnesses []domain.MachineID `json:"witnesses,omitempty"`
}

// LabelOf returns the label of a replica's folder.
func LabelOf(cluster string, topology *domain.Topology, server domain.ReplicaID) Label {
	shard := topology.ShardOf(server)
	return Label{cluster, server, shard, topology.Sharding().Founded, topology.Replicas(shard), topology.ChosenWitnesses(shard)}
}

func (l Label) String() string {
	witnesses := ""
	if l.Witnesses != nil {
		witnesses = fmt.Sprintf(", witnesses %v", l.Witnesses)
	}
	return fmt.Sprintf("server %d of cluster %s (shard %d of %d, replicas %v%s)", l.Server, l.Cluster, l.Shard, l.Shards, l.Replicas, witnesses)
}

type labelOnDisk struct {
	Version int `json:"version"`
	Label
	// Checksum keeps a flipped bit from making the folder look like another server's, which nothing would ever mend.
	Checksum uint32 `json:"checksum"`
}

// checksum is different in each layout, so that a changed digit of the version can be told from another release's work.
func (l Label) checksum(layout int) uint32 {
	text, _ := json.Marshal(l)
	return crc32.Update(uint32(layout-2), castagnoli, text)
}

// damaged reports whether a label has been changed since it was written. One of an unknown layout is taken as it is.
func (l labelOnDisk) damaged() bool {
	for layout := oldestLayout; layout <= Layout; layout++ {
		says, written := l.Version == layout, l.Checksum == l.checksum(layout)
		if says != written && l.Version < 10 { // no flipped bit adds a digit
			return true
		}
	}
	return l.Version == 0
}

func (s *Store) writeLabel() {
	text, _ := json.Marshal(labelOnDisk{Layout, s.Label, s.Label.checksum(Layout)})
	draft := s.path(draftLabel)
	f, err := s.FS.Create(draft, vfs.WriteCategoryUnspecified)
	s.check("write the label", err)
	_, err = f.Write(append(text, '\n'))
	s.check("write the label", errors.Join(err, f.Sync(), f.Close()))
	s.check("write the label", s.FS.Rename(draft, s.path(labelFile)))
	s.syncDir(s.Dir)
}

// ReadLabel returns the label of a data folder, which may be in use.
func ReadLabel(dir string) (Label, error) {
	path := filepath.Join(dir, labelFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return Label{}, err
	}
	var found labelOnDisk
	if json.Unmarshal(text, &found) != nil || found.damaged() {
		return Label{}, fmt.Errorf("%s is damaged", path)
	}
	return found.Label, nil
}

// checkLabel returns the folder's layout, if this server may open it.
func (s *Store) checkLabel() (layout int, _ error) {
	f, err := s.FS.Open(s.path(labelFile))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	text, err := io.ReadAll(f)
	if err != nil {
		return 0, err
	}
	var found labelOnDisk
	switch err := json.Unmarshal(text, &found); {
	case err != nil:
		return 0, fmt.Errorf("%w: %s: %w", errDamaged, labelFile, err)
	case found.damaged():
		return 0, fmt.Errorf("%w: %s has a bad checksum", errDamaged, labelFile)
	case found.Version < oldestLayout || found.Version > Layout:
		return 0, fmt.Errorf("%s has folder layout %d and this release reads layouts %d to %d: run the release that wrote it", s.Dir, found.Version, oldestLayout, Layout)
	case found.Label.String() != s.Label.String():
		return 0, fmt.Errorf("%s belongs to %s, not to %s: give this server its own folder and the cluster file that it was formatted with", s.Dir, found.Label, s.Label)
	}
	return found.Version, nil
}
