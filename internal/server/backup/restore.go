package backup

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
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
	if config.FirstGeneration() <= m.Generation {
		return fmt.Errorf("generation %d has been used already: give %s", config.FirstGeneration(), GenerationAdvice)
	}
	return nil
}

// Filler verifies one shard of a backup, and returns what store.Format needs to
// make a replica of it. Every replica gets exactly the same rows.
func Filler(dir string, config *clusterfile.Config, shard domain.ShardID) (func(rows.Writer) error, error) {
	m, err := readManifest(dir)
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
	if err := m.verify(dir, shard); err != nil {
		return nil, err
	}
	return func(w rows.Writer) error {
		leases := rows.Memory{}
		err := scan(ShardFile(dir, shard), func(key, value []byte) {
			if table := rows.Table(key[0]); table == rows.Claims || table == rows.Globals {
				leases.Set(key, value)
			}
			w.Set(key, value) // the old log position is among them, and Format replaces it
		})
		if err != nil {
			return err
		}
		lease.Restore(leases, w)
		return nil
	}, nil
}

func scan(path string, visit func(key, value []byte)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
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
			return fmt.Errorf("read %s: %w", path, err)
		}
		chunk := make([]byte, length)
		if _, err := io.ReadFull(in, chunk); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		store.EachRow(chunk, visit)
	}
}
