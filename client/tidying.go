package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A release is never cancelled by what it tidies: a context that has ended, the lease's own context, or Close.
// Those only bound how long their caller waits for it. If it fails, the lease or the place in the queue runs out.
const (
	// releaseMoment is how long a caller that has given up still waits, in case its program is about to exit.
	releaseMoment = 100 * time.Millisecond
	// releaseAlone is how long a release is tried once nobody waits for it.
	releaseAlone = 5 * time.Second
	// closeWithin is how long Close waits for releases.
	closeWithin = time.Second
)

// A claim is a place in a queue, or a lease, that Close must give back.
type claim struct {
	request *pb.ReleaseRequest
	stop    context.CancelCauseFunc // ends the wait or the lease, which must come first
}

// tidying has a client's claims, and its releases that are under way.
type tidying struct {
	mu       sync.Mutex
	closing  bool
	claims   map[*claim]bool
	releases map[*release]bool
}

// A release is one that is under way, on a goroutine of its own.
type release struct {
	stop context.CancelFunc
	done chan struct{}
	err  error // set before done is closed
}

// claim has Close stop something and then release it, unless drop is called first. drop reports whether it came first.
func (c *Client) claim(request *pb.ReleaseRequest, stop context.CancelCauseFunc) (drop func() bool) {
	t, made := &c.tidying, &claim{request, stop}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closing {
		stop(ErrClosed)
	} else {
		t.claims[made] = true
	}
	return func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.claims, made)
		return !t.closing
	}
}

func (c *Client) startRelease(request *pb.ReleaseRequest) *release {
	c.tidying.mu.Lock()
	defer c.tidying.mu.Unlock()
	return c.startReleaseLocked(request)
}

func (c *Client) startReleaseLocked(request *pb.ReleaseRequest) *release {
	ctx, stop := context.WithCancel(c.ctx)
	r := &release{stop: stop, done: make(chan struct{})}
	c.tidying.releases[r] = true
	go func() {
		defer stop()
		_, r.err = c.Do(ctx, &pb.Request{Body: &pb.Request_Release{Release: request}})
		close(r.done)
		c.tidying.mu.Lock()
		defer c.tidying.mu.Unlock()
		delete(c.tidying.releases, r)
	}()
	return r
}

// wait returns the release's result, unless ctx ends well before that.
func (r *release) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
	}
	patience := releaseMoment
	if errors.Is(context.Cause(ctx), ErrReleased) { // its caller has not given up: this very release ended the context
		patience = releaseAlone
	}
	if r.endsWithin(patience) {
		return r.err
	}
	return &Error{Code: Unavailable, Unknown: true, Message: "the release has no answer yet", cause: context.Cause(ctx)}
}

// endsWithin leaves the release to carry on alone if it does not.
func (r *release) endsWithin(patience time.Duration) bool {
	select {
	case <-r.done:
		return true
	case <-time.After(patience):
		time.AfterFunc(releaseAlone, r.stop)
		return false
	}
}

// releaseAll gives back every claim, and waits a little for every release.
func (c *Client) releaseAll() {
	t := &c.tidying
	t.mu.Lock()
	t.closing = true
	// Invariant (exclusion): all stop before any is released, since a lease can also be released by its ticket.
	for claim := range t.claims {
		claim.stop(ErrClosed)
	}
	for claim := range t.claims {
		c.startReleaseLocked(claim.request)
	}
	clear(t.claims)
	releases := slices.Collect(maps.Keys(t.releases))
	t.mu.Unlock()

	limit := time.After(closeWithin)
	for _, r := range releases {
		select {
		case <-r.done:
		case <-limit:
			return
		}
	}
}
