package cut

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// BackUp copies the cut into a folder, which must be new or empty. If it fails, it
// leaves no file behind.
func (c *Cut) BackUp(ctx context.Context, dir string) (*backup.Manifest, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(dir); err != nil {
		return nil, err
	} else if len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: give each backup a folder of its own", dir)
	}
	m := &backup.Manifest{Layout: backup.Layout, Cluster: c.Cluster, Cut: c.Number, Origin: c.Origin,
		Taken: time.Now().UTC().Truncate(time.Second), Shards: make([]backup.File, c.Topology.Shards())}
	contents := make([]backup.Contents, len(m.Shards))
	group, ctx := errgroup.WithContext(ctx)
	for shard := range domain.ShardID(len(m.Shards)) {
		group.Go(func() (err error) {
			m.Shards[shard], err = save(ctx, c, shard, backup.ShardFile(dir, shard), &contents[shard])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		for shard := range domain.ShardID(len(m.Shards)) {
			_ = os.Remove(backup.ShardFile(dir, shard)) // tidying up
		}
		return nil, err
	}
	m.Describe(contents)
	return m, m.Write(dir)
}

func save(ctx context.Context, c *Cut, shard domain.ShardID, path string, contents *backup.Contents) (file backup.File, err error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return file, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	hash := sha256.New()
	out, err := zstd.NewWriter(io.MultiWriter(f, hash), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return file, err
	}
	file.Rows, err = fetch(ctx, c, shard, out, contents)
	if err := errors.Join(err, out.Close(), f.Sync()); err != nil {
		return file, err
	}
	file.SHA256 = fmt.Sprintf("%x", hash.Sum(nil))
	file.Bytes, err = f.Seek(0, io.SeekCurrent)
	return file, err
}

// fetch reads from one replica. Replicas hold the same rows, so if it fails the
// next goes on from the same key.
func fetch(ctx context.Context, c *Cut, shard domain.ShardID, out io.Writer, contents *backup.Contents) (rows int64, _ error) {
	request := &pb.ReadCutRequest{Cut: c.Number}
	var failures []error
	for replicas := c.Topology.Replicas(shard); len(replicas) > 0; {
		chunk, err := c.Server(replicas[0]).ReadCut(ctx, request)
		if err != nil {
			failures = append(failures, fmt.Errorf("server %d: %w", replicas[0], plain(err)))
			replicas = replicas[1:]
			continue
		}
		request.After = store.EachRow(chunk.Rows, func(key, value []byte) {
			rows++
			contents.Note(key, value)
		})
		length := binary.BigEndian.AppendUint32(nil, uint32(len(chunk.Rows)))
		if _, err := out.Write(slices.Concat(length, chunk.Rows)); err != nil || chunk.Last {
			return rows, err
		}
	}
	return 0, fmt.Errorf("no replica of shard %d can be read:\n%w", shard, errors.Join(failures...))
}
