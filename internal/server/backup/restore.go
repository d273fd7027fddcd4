package backup

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// GenerationAdvice names no number, since no file that is at hand can know a safe one.
const GenerationAdvice = "--generation with a number above that of every cluster restored so far, from any backup (skipping some is harmless)"

// Fits checks that a cluster whose file has a Restore may start from the backup.
func (m *Manifest) Fits(config *clusterfile.Config) error {
	if shards := config.Topology().Shards(); shards != len(m.Shards) {
		return fmt.Errorf("the backup has %d shards and the new cluster %d: make it with --shards %d", len(m.Shards), shards, len(m.Shards))
	}
	if config.Topology().Sharding().Founded != m.Sharding().Founded {
		return fmt.Errorf("the backup's cluster was founded with %d shards, and the file says otherwise: use the file that tollgate init --restore wrote", m.Sharding().Founded)
	}
	if config.FirstGeneration() <= m.Generation {
		return fmt.Errorf("generation %d has been used already: give %s", config.FirstGeneration(), GenerationAdvice)
	}
	return nil
}

// ReadKeys reads a file of secret keys, as age-keygen writes it. With no path there are none.
func ReadKeys(path string) ([]age.Identity, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	keys, err := age.ParseIdentities(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// PartFor verifies and returns one shard of the backup from which a cluster is to start.
func PartFor(dir string, config *clusterfile.Config, id domain.ShardID, keys ...age.Identity) (Part, error) {
	m, err := ReadManifest(dir)
	switch {
	case err != nil:
		return nil, err
	case config.Restore == nil:
		return nil, fmt.Errorf("cluster %s was not made for a restore: make a new one with tollgate init --restore %s", config.ID, dir)
	case config.Restore.Backup != m.ID:
		return nil, fmt.Errorf("%s is backup %s, and cluster %s is to start from backup %s: give every server that one", dir, m.ID, config.ID, config.Restore.Backup)
	}
	if err := m.Fits(config); err != nil {
		return nil, err
	}
	if err := m.VerifyShard(dir, id, config.LeftInArchive(id)); err != nil {
		return nil, err
	}
	part := folderPart{m, dir, id, keys}
	if err := part.read(m.rowsPath(dir, id), func(io.Reader) error { return nil }); err != nil {
		return nil, err
	}
	return part, nil
}

// Fill gives a new replica of a restored cluster a part's rows, and those of its segments that do not stay in the archive.
func Fill(config *clusterfile.Config, id domain.ShardID, part Part, w rows.Writer, files *history.Files) error {
	var contents Contents
	live := rows.Memory{}
	err := part.Rows(func(key, value []byte) {
		if table := rows.Table(key[0]); table == rows.Claims || table == rows.Parts || table == rows.Globals {
			live.Set(key, value)
		}
		contents.Note(key, value)
		w.Set(key, value) // the old log position is among them, and Format leaves it out
	})
	if err != nil {
		return err
	}
	sealed := contents.segments()
	archived := min(config.LeftInArchive(id), contents.Catalogue().Archived)
	for _, g := range sealed[archived:] {
		content, err := part.Segment(&g)
		if err != nil {
			return err
		}
		_, err = files.Create(g.Number, func(to io.Writer) (segment.Hash, error) {
			_, err := to.Write(content)
			return g.Hash, err
		})
		if err != nil {
			return err
		}
	}
	store.SetCollected(w, uint64(len(sealed)))
	lease.Restore(live, w)
	shard.RestoreHistory(live, w, shard.Restoration{First: config.FirstGeneration(), Gaps: config.Gaps(id), Rehearsal: config.Rehearsal(), Archived: archived})
	return nil
}

func scan(f io.Reader, visit func(key, value []byte)) error {
	in, err := zstd.NewReader(f, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer in.Close()
	for {
		var length uint32
		if err := binary.Read(in, binary.BigEndian, &length); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		chunk := make([]byte, length)
		if _, err := io.ReadFull(in, chunk); err != nil {
			return err
		}
		store.EachRow(chunk, visit)
	}
}
