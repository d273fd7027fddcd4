package cut

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// hungAfter is how long a replica may take to read nothing. It is longer than a server waits for one that lags.
	hungAfter = 90 * time.Second
	// A read of a segment may keep the replica's turn while a slow archive answers, so it has so many times as long.
	segmentsPatience = 10
)

// A pulse follows the reads of nothing that hold one replica's cut.
type pulse struct {
	patience time.Duration
	askedAt  atomic.Pointer[time.Time] // nil unless one is under way
}

func (p *pulse) check(patience time.Duration) error {
	if at := p.askedAt.Load(); at != nil && time.Since(*at) > patience {
		return status.Errorf(codes.Unavailable, "it has read nothing for %v, as if its disk hung", patience)
	}
	return nil
}

// unlessHung makes a call that has no deadline of its own.
func (p *pulse) unlessHung(ctx context.Context, ofSegment bool, call func(context.Context) error) error {
	patience := p.patience
	if err := p.check(patience); err != nil {
		return err
	}
	if ofSegment {
		patience *= segmentsPatience
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- call(ctx) }()
	for ticks := time.Tick(time.Second); ; {
		select {
		case err := <-ended:
			return err
		case <-ticks:
		}
		if err := p.check(patience); err != nil {
			cancel()
			return cmp.Or(err, <-ended) // it waits, so that nothing writes to the reply afterwards
		}
	}
}
