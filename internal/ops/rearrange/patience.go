package rearrange

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

const (
	// passesWithin is enough for several rounds of an election.
	passesWithin = 5 * time.Second
	// leastTries is for a host so busy that one try takes all that time.
	leastTries = 4
)

// passing is a refusal that a healthy cluster gives for a moment: a lead is changing hands, or the only replica that could take it has just been late.
type passing struct{ error }

func (p passing) Unwrap() error { return p.error }

// Patiently repeats Prepare, or a handover, for a while, if it is refused for a reason that may pass by itself.
// Otherwise: the host is busy; a replica's last answer came late; the operator is told that none is answering, and status shows them all well.
func Patiently(ctx context.Context, try func() error) error {
	for began, tries := time.Now(), 1; ; tries++ {
		err := try()
		if _, passes := errors.AsType[passing](err); !passes || tries >= leastTries && time.Since(began) >= passesWithin {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(lookEvery):
		}
	}
}

// HandOver has a replica pass its lead on. If it led when its state was read, it is enough that it has stopped since.
// Otherwise: its disk is slow to keep the record of this act; the others elect meanwhile; the operator is refused, though the lead has moved.
func HandOver(ctx context.Context, replica *client.Server, was client.ServerState, to uint32) error {
	err := Patiently(ctx, func() error { return passingIf(replica.HandOver(ctx, to), client.Unavailable) })
	if errors.Is(err, client.NotFound) && was.Leader == was.Server {
		return nil
	}
	return err
}

// passingIf leaves alone a call whose outcome is unknown, since another try would be refused if it had been done.
func passingIf(err error, codes ...client.Code) error {
	if refusal, is := errors.AsType[*client.Error](err); is && slices.Contains(codes, refusal.Code) && !refusal.Unknown {
		return passing{err}
	}
	return err
}
