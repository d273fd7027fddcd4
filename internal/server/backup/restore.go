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

// Filler verifies one shard of a backup, and returns what gives a new replica its
// rows and its segments. Every replica gets exactly the same.
func Filler(dir string, config *clusterfile.Config, id domain.ShardID, keys ...age.Identity) (func(rows.Writer, *history.Files) error, error) {
	m, err := readManifest(dir)
	switch {
	case err != nil:
		return nil, err
	case config.Restore == nil:
		return nil, fmt.Errorf("cluster %s was not made for a restore: make a new one with tollgate init --restore %s", config.ID, dir)
	case config.Restore.Backup != m.ID:
		return nil, fmt.Errorf("%s is backup %s, and cluster %s is to start from backup %s: give every server that one", dir, m.ID, config.ID, config.Restore.Backup)
	case len(m.Recipients) > 0 && len(keys) == 0:
		return nil, fmt.Errorf("the backup in %s is encrypted: name a file with its secret key in --key", dir)
	}
	if err := m.Fits(config); err != nil {
		return nil, err
	}
	if err := m.verify(dir, id); err != nil {
		return nil, err
	}
	r := restorer{m, config, dir, id, keys}
	if err := r.read(m.rowsPath(dir, id), func(io.Reader) error { return nil }); err != nil {
		return nil, err
	}
	return r.fill, nil
}

type restorer struct {
	*Manifest
	config *clusterfile.Config
	dir    string
	shard  domain.ShardID
	keys   []age.Identity
}

func (r restorer) fill(w rows.Writer, files *history.Files) error {
	var contents Contents
	leases := rows.Memory{}
	err := r.read(r.rowsPath(r.dir, r.shard), func(in io.Reader) error {
		return scan(in, func(key, value []byte) {
			if table := rows.Table(key[0]); table == rows.Claims || table == rows.Globals {
				leases.Set(key, value)
			}
			contents.Note(key, value)
			w.Set(key, value) // the old log position is among them, and Format leaves it out
		})
	})
	if err != nil {
		return err
	}
	sealed := contents.segments()
	for _, g := range sealed {
		_, err := files.Create(g.Number, func(to io.Writer) (segment.Hash, error) {
			return g.Hash, r.read(r.segmentPath(r.dir, r.shard, history.Name(g.Number, g.Hash)), func(in io.Reader) error {
				_, err := io.Copy(to, in)
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	store.SetCollected(w, uint64(len(sealed)))
	lease.Restore(leases, w)
	shard.RestoreHistory(contents.kept, w, r.config.FirstGeneration(), r.config.Gaps(r.shard), r.config.Rehearsal())
	return nil
}

// read lends one of the backup's files, decrypted if need be.
func (r restorer) read(path string, read func(io.Reader) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var in io.Reader = f
	if len(r.Recipients) > 0 {
		in, err = age.Decrypt(f, r.keys...)
		if err != nil {
			return fmt.Errorf("decrypt %s: %w", path, err)
		}
	}
	if err := read(in); err != nil {
		return fmt.Errorf("restore %s: %w", path, err)
	}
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
