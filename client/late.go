package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// An attempt that was abandoned at a frozen server can arrive minutes later. This file has
// the client's part in making it harmless: serials for leases, and versions for settings.

// serials number the attempts to acquire. They follow the clock, so that a terminal
// that restarts goes on above its old ones. If the clock is wrong, a refusal says so.
type serials struct {
	mu   sync.Mutex
	last uint64
}

// next returns a serial that is higher than all before it, and than above.
func (s *serials) next(above uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = max(s.last+1, above+1, uint64(max(time.Now().UnixMicro(), 0)))
	return s.last
}

func lacksSerial(r *pb.Request) bool {
	acquire, release := r.GetAcquire(), r.GetRelease()
	return acquire != nil && acquire.Serial == 0 || release.GetTicket() != 0 && release.Serial == 0
}

func withSerial(r *pb.Request, serial uint64) *pb.Request {
	r = proto.CloneOf(r)
	if acquire := r.GetAcquire(); acquire != nil {
		acquire.Serial = serial
	} else {
		r.GetRelease().Serial = serial
	}
	return r
}

// numberedAttempt makes an attempt, with a serial if it needs one. While that is
// refused as stale it tries higher ones, by growing steps, since another process with
// the same identity and a faster clock may keep raising the mark.
func (c *Client) numberedAttempt(ctx context.Context, conn *Conn, request *pb.Request) (*Attempt, error) {
	if !lacksSerial(request) {
		return conn.attempt(ctx, request)
	}
	var steps backoff
	for above := uint64(0); ; {
		a, err := conn.attempt(ctx, withSerial(request, c.serials.next(above)))
		if !errors.Is(err, StaleSerial) {
			return a, err
		}
		if asError(err).Unknown { // its door sent it twice, and the first copy's acquisition is over
			return nil, unanswered(conn.address, nil)
		}
		above = asError(err).current + uint64(steps.next().Microseconds())
	}
}

// replace changes a setting, naming the version that it has just read. If somebody else
// gets there first it starts again, unless one of its own attempts may have had effect.
func replace[T any](read func() (T, error), change func(present T) (T, error)) (T, error) {
	for {
		present, err := read()
		if err != nil {
			e := *asError(err)
			e.Unknown = false // only a read was sent
			return present, &e
		}
		changed, err := change(present)
		if !errors.Is(err, VersionConflict) || errors.Is(err, ErrUnknown) {
			return changed, err
		}
	}
}
