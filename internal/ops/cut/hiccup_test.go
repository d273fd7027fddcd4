package cut_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A watchedLine asks before each read of a segment.
type watchedLine struct {
	pb.OperatorClient
	reading func(segment uint64) error
}

func (l watchedLine) ReadSegment(ctx context.Context, in *pb.ReadSegmentRequest, options ...grpc.CallOption) (*pb.SegmentPiece, error) {
	if err := l.reading(in.Segment); err != nil {
		return nil, err
	}
	return l.OperatorClient.ReadSegment(ctx, in, options...)
}

// For a moment the earlier backup's first segment cannot be looked at. Then the later backup fails for another reason.
func TestAPassingErrorCostsTheEarlierBackupNothing(t *testing.T) {
	s, dir := sealedTwice(t), t.TempDir()
	c, _ := s.cut()
	_, err := c.BackUp(t.Context(), dir)
	check(t, err)
	files, _ := filepath.Glob(filepath.Join(dir, "history-0", "*"))
	first, aside := files[0], filepath.Join(t.TempDir(), "aside")
	check(t, errors.Join(os.Rename(first, aside), os.Symlink(first, first)))

	s.age()
	c, _ = s.cut()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pass := sync.OnceValue(func() error { return os.Rename(aside, first) })
	replica := c.Replica
	c.Replica = func(id domain.MachineID, shard domain.ShardID) pb.OperatorClient {
		if shard != 0 {
			return replica(id, shard)
		}
		return watchedLine{replica(id, shard), func(segment uint64) error {
			if segment == 1 {
				return pass()
			}
			cancel()
			return errors.New("it is down")
		}}
	}
	_, err = c.BackUp(ctx, dir)
	refuses(t, err, "can give segment 3")
	_, err = backup.Verify(dir)
	check(t, err)
}
