// Package backup is the format of a backup, and fills a new replica from one.
// Package cut takes them.
//
// A backup is a folder:
//
//	manifest.json              written last, so a folder without one is not a backup
//	shard-N.cut-C.rows.zst     shard N's live state
//	history-N/                 the segments that this names, as a server keeps them
//
// If it is encrypted, every file but the manifest is in the format of age, and ends in .age.
package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

const (
	// Layout is the version of the files. The rows in them carry their own.
	Layout       = 6
	manifestFile = "manifest.json"
)

// A Manifest says what a backup holds. A release calls one damaged if its id covers a field that the release does not know.
type Manifest struct {
	Layout int `json:"layout"`
	// Version is the highest that any shard had reached.
	Version version.Number `json:"version"`
	// OldestVersion is the lowest of any shard, or of any message that was on its way.
	// The two differ if an upgrade was being finished. A release needs both to restore the backup.
	OldestVersion version.Number `json:"oldest_version"`

	Cluster string      `json:"cluster"`
	Cut     uint64      `json:"cut"`
	Taken   time.Time   `json:"taken"`
	Shards  []File      `json:"shards"`
	History [][]Segment `json:"history"` // by shard
	// Founded is how many shards the cluster began with, if it has grown since.
	Founded int `json:"founded,omitempty"`
	// Recipients are the public keys to which it is encrypted, if it is.
	Recipients []string `json:"recipients,omitempty"`

	// The cluster's place among those that replace one another.
	Origin     string            `json:"origin"`
	Generation domain.Generation `json:"generation"`
	MaxLease   time.Duration     `json:"max_lease_ns,omitempty"`
	// Rehearsal means that the cluster was one, so what it committed was not in earnest.
	Rehearsal bool `json:"rehearsal,omitempty"`
	// By shard: its floor, from which a restore's gap starts, and the gaps of earlier restores.
	Floors []domain.IDTime `json:"floors"`
	Gaps   []domain.Gaps   `json:"gaps"`
	// Ends has each shard's life and the number of its last posting, as a cursor.
	Ends []uint64 `json:"ends,omitempty"`
	// EndHashes tell those postings from others with their numbers.
	EndHashes []string `json:"end_hashes,omitempty"`
	// FirstEndHashes take their place at version 1. The id leaves them out, since the first release computes it without.
	FirstEndHashes []string `json:"first_end_hashes,omitempty"`
	// Salvage is nil unless the backup was made from logs or disks.
	Salvage *Salvage `json:"salvage,omitempty"`

	// ID is the checksum of all the above, and so of the whole backup.
	ID string `json:"id"`
}

// A Salvage is what those logs and disks knew beyond the backup's rows.
type Salvage struct {
	Revoked []domain.TerminalID `json:"revoked"`
	// AllRevoked means nothing now. The ids of earlier releases' manifests cover it.
	AllRevoked bool `json:"all_revoked"`
	// LaterActs counts those that an operator has to repeat.
	LaterActs int `json:"later_acts"`
}

// A File is described as it is stored, so checking it needs no key. One of a shard's live state has
// its rows in order: chunks as a server sent them, each after its length in four bytes, all in one Zstandard stream.
type File struct {
	Rows   int64  `json:"rows,omitempty"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// A Segment is the file of one.
type Segment struct {
	Name string `json:"name"`
	File
	// Archived says that the backup has no such file, since the archive has the segment.
	Archived bool `json:"archived,omitempty"`
}

// Sharding says which of its shards has each key.
func (m *Manifest) Sharding() domain.Sharding {
	return domain.Sharding{Founded: cmp.Or(m.Founded, len(m.Shards)), Count: len(m.Shards)}
}

func (m *Manifest) endHashes() []string { return slices.Concat(m.EndHashes, m.FirstEndHashes) }

// Bytes returns the size of the shards' files together.
func (m *Manifest) Bytes() (n int64) {
	for shard, f := range m.Shards {
		n += f.Bytes
		for _, g := range m.History[shard] {
			n += g.Bytes
		}
	}
	return n
}

func (m *Manifest) rowsPath(dir string, shard domain.ShardID) string {
	return filepath.Join(dir, fmt.Sprintf("shard-%d.cut-%d.rows.zst%s", shard, m.Cut, m.suffix()))
}

func historyDir(dir string, shard domain.ShardID) string {
	return filepath.Join(dir, fmt.Sprint("history-", shard))
}

func (m *Manifest) segmentPath(dir string, shard domain.ShardID, name string) string {
	return filepath.Join(historyDir(dir, shard), filepath.Base(name)+m.suffix())
}

func (m *Manifest) suffix() string {
	if len(m.Recipients) > 0 {
		return ".age"
	}
	return ""
}

func (m Manifest) checksum() string {
	m.ID = ""
	m.FirstEndHashes = nil
	text, _ := json.Marshal(m)
	return fmt.Sprintf("%.16x", sha256.Sum256(text))
}

// SetID comes once all the rest is set.
func (m *Manifest) SetID() { m.ID = m.checksum() }

// write sets the ID and makes the backup durable. The shards' files must be synced already.
func (m *Manifest) write(dir string) error {
	if m.Version <= version.First {
		m.FirstEndHashes = m.EndHashes
		m.EndHashes = nil
	}
	m.SetID()
	text, _ := json.MarshalIndent(m, "", "  ")
	if err := atomicfile.Write(filepath.Join(dir, manifestFile), append(text, '\n'), 0o600); err != nil {
		return err
	}
	return syncDir(dir)
}

func syncDir(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// ReadManifest reads none of the other files.
func ReadManifest(dir string) (*Manifest, error) {
	path := filepath.Join(dir, manifestFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a backup or was never finished: use another", dir, manifestFile)
	} else if err != nil {
		return nil, err
	}
	m := new(Manifest)
	switch err := json.Unmarshal(text, m); {
	case err == nil && m.Layout != Layout:
		return nil, fmt.Errorf("%s has backup layout %d, and this release reads layout %d: run the release that wrote it", dir, m.Layout, Layout)
	case err == nil && m.Version > version.This.Newest: // whose id may cover fields that this release lacks
	case err != nil || m.ID != m.checksum():
		return nil, fmt.Errorf("%s is damaged: copy it again, or use another backup", path)
	}
	return m, cmp.Or(version.This.Check("the backup in "+dir, m.Version), version.This.Check("part of the backup in "+dir, m.OldestVersion))
}

// Verify reads a whole backup and checks it against its checksums.
func Verify(dir string) (*Manifest, error) {
	m, err := ReadManifest(dir)
	if err != nil {
		return nil, err
	}
	for shard := range domain.ShardID(len(m.Shards)) {
		if err := m.VerifyShard(dir, shard, m.LeftInArchive(shard)); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// LeftInArchive returns the segment through which the backup leaves a shard's history to the archive.
func (m *Manifest) LeftInArchive(shard domain.ShardID) (n uint64) {
	for _, g := range m.History[shard] {
		if g.Archived {
			n++
		}
	}
	return n
}

// VerifyShard checks a shard's rows, and its segments after one.
func (m *Manifest) VerifyShard(dir string, shard domain.ShardID, after uint64) error {
	history := m.History[shard]
	for _, g := range history[min(after, uint64(len(history))):] {
		if err := g.verify(m.segmentPath(dir, shard, g.Name)); err != nil {
			return err
		}
	}
	return m.Shards[shard].verify(m.rowsPath(dir, shard))
}

func (want File) verify(path string) error {
	switch n, sum, err := checksumOf(path); {
	case err != nil:
		return fmt.Errorf("the backup is not complete: %w", err)
	case n != want.Bytes:
		return fmt.Errorf("%s has %d bytes and should have %d: copy it again, or use another backup", path, n, want.Bytes)
	case sum != want.SHA256:
		return fmt.Errorf("%s is damaged: copy it again, or use another backup", path)
	}
	return nil
}

func checksumOf(path string) (size int64, sum string, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, "", err
	}
	defer f.Close()
	hash := sha256.New()
	size, err = io.Copy(hash, f)
	return size, fmt.Sprintf("%x", hash.Sum(nil)), err
}
