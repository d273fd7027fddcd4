package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Chunks returns the next of a shard's live rows, each time that it is called.
type Chunks func() (chunk []byte, last bool, err error)

// copyRows writes a shard's rows as a backup has them, and notes each.
func (c *Contents) copyRows(to io.Writer, next Chunks) (err error) {
	out, err := zstd.NewWriter(to, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	for {
		chunk, last, err := next()
		if err != nil {
			return err
		}
		store.EachRow(chunk, c.Note)
		length := binary.BigEndian.AppendUint32(nil, uint32(len(chunk)))
		if _, err := out.Write(slices.Concat(length, chunk)); err != nil || last {
			return err
		}
	}
}

// checkedSegments returns the segments that a shard's rows name, unless the rows are unfit for a backup.
func (c *Contents) checkedSegments(id domain.ShardID) ([]shard.Segment, error) {
	// Before any row is relied on. Otherwise a backup that this release cannot read would replace one that it can.
	if err := version.This.Check(fmt.Sprintf("shard %d", id), shard.VersionOf(c.kept)); err != nil {
		return nil, fmt.Errorf("no backup was taken, and any earlier one is kept, since %w", err)
	}
	sealed := c.segments()
	if len(sealed) > 0 && sealed[len(sealed)-1].Number != uint64(len(sealed)) {
		return nil, fmt.Errorf("shard %d lists only %d of its %d segments: run tollgate audit", id, len(sealed), sealed[len(sealed)-1].Number)
	}
	return sealed, nil
}

// GatherSegment joins the pieces of a segment's file, as a server gives them, and checks it.
// It also returns the archive's places that have a copy, if the server has said, even when it fails.
func GatherSegment(g *shard.Segment, pieceAt func(offset uint64) (*pb.SegmentPiece, error)) (content []byte, places []string, _ error) {
	for {
		piece, err := pieceAt(uint64(len(content)))
		if err != nil {
			return nil, places, err
		}
		content = append(content, piece.Content...)
		places = piece.Places
		if piece.Last {
			return content, places, CheckSegment(g, content)
		}
	}
}

// Recipients are the keys to which a backup is encrypted. With none, it is not.
type Recipients []age.Recipient

// ParseRecipients takes public keys of age.
func ParseRecipients(keys []string) (Recipients, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	recipients, err := age.ParseRecipients(strings.NewReader(strings.Join(keys, "\n")))
	if err != nil {
		return nil, fmt.Errorf("%w: give public keys as age-keygen prints them", err)
	}
	if _, err := Recipients(recipients).seal(nil); err != nil {
		return nil, fmt.Errorf("the keys cannot be used together: %w", err)
	}
	return recipients, nil
}

func (r Recipients) encrypt(to io.Writer, write func(io.Writer) error) error {
	if r == nil {
		return write(to)
	}
	plain, err := age.Encrypt(to, r...)
	if err != nil {
		return err
	}
	return errors.Join(write(plain), plain.Close())
}
