package backup

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-clearing/tollgate/internal/cluster"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/lease"
	"github.com/tollgate-clearing/tollgate/internal/rows"
	"github.com/tollgate-clearing/tollgate/internal/store"
)

// Adopt verifies a backup, and names it in the file of a new cluster.
//
// The cluster that is replaced must have stopped. Its tokens began at zero, or
// at the microsecond when it adopted a backup itself, and no shard grants a lease
// every microsecond. So they are all below the present time in microseconds.
func Adopt(dir string, config *cluster.Config) error {
	m, err := Verify(dir)
	if err != nil {
		return err
	}
	if err := m.fits(config); err != nil {
		return err
	}
	now := uint64(time.Now().UnixMicro())
	if now < m.Cut {
		return fmt.Errorf("the backup was taken at %v, which by this machine's clock is yet to come: set the clock, since fencing tokens start from it",
			time.UnixMicro(int64(m.Cut)).UTC())
	}
	config.Restore = &cluster.Restore{Backup: m.ID, TokenFloor: domain.Token(now)}
	return nil
}

func (m *Manifest) fits(config *cluster.Config) error {
	if shards := config.Topology().Shards(); shards != len(m.Shards) {
		return fmt.Errorf("the backup has %d shards and the new cluster %d: make it with --shards %d", len(m.Shards), shards, len(m.Shards))
	}
	return nil
}

// Filler verifies one shard of a backup, and returns what store.Format needs to
// make a replica of it. Every replica gets exactly the same rows.
func Filler(dir string, config *cluster.Config, shard domain.ShardID) (func(rows.Writer) error, error) {
	m, err := readManifest(dir)
	switch {
	case err != nil:
		return nil, err
	case config.Restore == nil:
		return nil, fmt.Errorf("cluster %s was not made for a restore: make a new one with tollgate init --restore %s", config.ID, dir)
	case config.Restore.Backup != m.ID:
		return nil, fmt.Errorf("%s is backup %s, and cluster %s is to start from backup %s: give every server that one", dir, m.ID, config.ID, config.Restore.Backup)
	}
	if err := m.fits(config); err != nil {
		return nil, err
	}
	if err := m.verify(dir, shard); err != nil {
		return nil, err
	}
	return func(w rows.Writer) error {
		leases := rows.Memory{}
		err := scan(shardFile(dir, shard), func(key, value []byte) {
			if table := rows.Table(key[0]); table == rows.Claims || table == rows.Globals {
				leases.Set(key, value)
			}
			w.Set(key, value) // the old log position is among them, and Format replaces it
		})
		lease.Restore(leases, w, config.Restore.TokenFloor)
		return err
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
