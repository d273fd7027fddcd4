// Package clusterfile reads the cluster file, which says what servers there are,
// which replicas and witnesses each holds, and what limits apply.
package clusterfile

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// DefaultPace suits servers that have machines to themselves.
const DefaultPace = 2 * time.Millisecond

// DefaultLogMegabytes is the bound on the log of a cluster whose file gives none.
const DefaultLogMegabytes = 2048

// A Config is the cluster file. Every server of a cluster has the same one,
// except that addresses and folders may differ and may change.
type Config struct {
	// ID is random, and ties certificates and data folders to this cluster.
	ID string `yaml:"id"`
	// Pace is the least length of the beat, which slows by itself under load. A longer one
	// saves processor time and adds to the wait. An idle leader does not wait for it.
	Pace time.Duration `yaml:"pace"`
	// NoTickets makes doors neither give nor honour TLS session tickets. Then a stolen ticket key lets nobody pose as a terminal,
	// which is a gain that has no measurement. It is off because a full handshake takes a door 343 µs where a resumed one takes 124, so
	// terminals come back from a blackout more slowly. Turn it on if every connection must prove its key afresh, or if a server's
	// ticket keys may have leaked. A change needs no restart. journal/handshakes.md has the runs.
	NoTickets bool `yaml:"no_tickets,omitempty"`
	// LeaderSites are the sites in which leaders should be, the best first. A change needs no restart.
	LeaderSites []string `yaml:"leader_sites,flow,omitempty"`
	// Names are further hosts for every server's certificate.
	Names []string `yaml:"names,flow,omitempty"`
	// Proxies are the IP addresses and networks whose connections to a door begin with a PROXY header. A change needs no restart.
	Proxies []string `yaml:"proxies,flow,omitempty"`
	// LogMegabytes bounds each replica's log. It is reached only while another replica catches up.
	LogMegabytes int `yaml:"log_megabytes,omitempty"`
	// ReserveMegabytes is the room on each disk that new payments may not take. A change needs no restart.
	ReserveMegabytes int64         `yaml:"reserve_megabytes,omitempty"`
	Limits           domain.Limits `yaml:"limits"`
	Archive          Archive       `yaml:"archive"`
	Backups          Backups       `yaml:"backups,omitempty"`
	Restore          *Restore      `yaml:"restore,omitempty"`
	// RepairAfter is how long a replica or witness must be down before it is rebuilt on another server. A change needs no restart.
	// With it, a shard is short for minutes, and not until someone wakes. The default is zero, which is never, since a server that returns during
	// the copy no longer counts: see journal/bugs/repair-loses-what-waiting-keeps.md. Set it where dead servers seldom return, and disks have room for their share.
	RepairAfter time.Duration `yaml:"repair_after,omitempty"`
	// FromFiles has commands change only the cluster's folder, and leave it to the operator to copy the file to every bundle. That keeps
	// every change in files that can be reviewed, and lets seats move while shard 0 is down. It is off because a stale copy has lost payments,
	// and a repair took 18 copies. Turn it on if another system must own the file, before anything is published. See journal/published-layout.md.
	FromFiles bool      `yaml:"from_files,omitempty"`
	Published Published `yaml:"published,flow,omitempty"`
	// Founded is how many shards the cluster began with, if it has grown since. It decides where every key is, and never changes.
	Founded int `yaml:"founded,omitempty"`
	// Unborn is how many of the last shards tollgate grow has listed, and has yet to see born.
	Unborn int `yaml:"unborn,omitempty"`

	// Invariant: server N is at index N-1, and so is replica N. No number is ever given to another.
	Servers  []Server  `yaml:"machines,omitempty"`
	Replicas []Replica `yaml:"replicas,omitempty"`
	// Witnesses has the servers that witnessed each shard when it was founded, and never changes. WitnessMoves only grows.
	Witnesses    map[domain.ShardID]Machines `yaml:"witnesses,omitempty"`
	WitnessMoves []WitnessMove               `yaml:"witness_moves,omitempty"`
}

// A Restore says that a cluster starts from a backup. It is in the cluster file
// because replicas that started from different rows would differ in silence.
type Restore struct {
	Backup string `yaml:"backup"`
	// From is where tollgate init found it.
	From string `yaml:"from,omitempty"`
	// Origin is the id of the cluster of generation 0 from which this one descends.
	Origin string `yaml:"origin"`
	// FirstGeneration is the one that its first activation gives it.
	FirstGeneration domain.Generation `yaml:"first_generation"`
	// A Rehearsal replaces no cluster. It is never activated, so it grants no leases.
	Rehearsal bool `yaml:"rehearsal,omitempty"`
	// Authority is the id of the earlier cluster whose authority it has kept, if it has.
	Authority string `yaml:"authority,omitempty"`
	// LongestLease is the longest that the clusters before it can have granted. It grants none for so long after its activation.
	LongestLease time.Duration `yaml:"longest_lease,omitempty"`
	// Replaced are the ids of the clusters before it, as far as they are known.
	Replaced []string `yaml:"replaced,flow,omitempty"`
	// Gaps are, by shard, those of this restore and of all before it. A backup cannot know of them all.
	Gaps []domain.Gaps `yaml:"gaps,flow,omitempty"`
	// Archived is, by shard, the segment through which history stays in the archive, and is not copied to the servers.
	Archived []uint64 `yaml:"archived,flow,omitempty"`
	// Replay is set if the backup is no folder, but a point in the place of a cluster's backups and logs.
	Replay *Replay `yaml:"replay,omitempty"`
}

// A Replay names the last entry that each shard is to apply. So every server gets the same point, even if the place goes on growing.
type Replay struct {
	Cluster string `yaml:"cluster"`
	Stops   []Stop `yaml:"stops,flow"`
}

// A Stop is a shard.Point, and the life that came to it.
type Stop struct {
	Life    domain.Generation `yaml:"life"`
	Entries uint64            `yaml:"entries"`
	Clock   domain.IDTime     `yaml:"clock"`
	Wall    domain.WallTime   `yaml:"wall"`
}

// LeftInArchive returns the last of a shard's segments that its restore left in the archive, or 0.
func (c *Config) LeftInArchive(shard domain.ShardID) uint64 {
	if c.Restore == nil || int(shard) >= len(c.Restore.Archived) {
		return 0
	}
	return c.Restore.Archived[shard]
}

// AuthorityID returns the id of the cluster for which its authority was made.
func (c *Config) AuthorityID() string {
	if c.Restore == nil || c.Restore.Authority == "" {
		return c.ID
	}
	return c.Restore.Authority
}

// Gaps returns a shard's, as far as the file knows them.
func (c *Config) Gaps(shard domain.ShardID) domain.Gaps {
	if c.Restore == nil || int(shard) >= len(c.Restore.Gaps) {
		return nil
	}
	return c.Restore.Gaps[shard]
}

// LogBytes returns the bound on each replica's log.
func (c *Config) LogBytes() int64 { return int64(cmp.Or(c.LogMegabytes, DefaultLogMegabytes)) << 20 }

// Origin returns the id that a cluster shares with all that it replaced, and all that replace it.
func (c *Config) Origin() string {
	if c.Restore == nil {
		return c.ID
	}
	return c.Restore.Origin
}

// IsOrFollows reports whether an id is the cluster's own, or that of one that it is known to have replaced.
func (c *Config) IsOrFollows(id string) bool {
	return id == c.ID || c.Restore != nil && slices.Contains(c.Restore.Replaced, id)
}

// DiskReserve returns the bytes that are reserved on a disk of a size: by default a tenth, and at most 1 GiB.
func (c *Config) DiskReserve(size int64) int64 {
	return cmp.Or(c.ReserveMegabytes<<20, min(size/10, 1<<30))
}

// Rehearsal reports whether the cluster is one.
func (c *Config) Rehearsal() bool { return c.Restore != nil && c.Restore.Rehearsal }

// FirstGeneration returns the lowest generation whose tokens the cluster may issue.
func (c *Config) FirstGeneration() domain.Generation {
	if c.Restore == nil {
		return 0
	}
	return c.Restore.FirstGeneration
}
