package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"
)

// How long a place is waited for. A call ends once the place has been silent for its timeout, and never because it is slow.

const (
	// maxCalls bounds the calls in progress at one place, and likewise its listings. It
	// counts those that have been given up on but are stuck in the kernel. Further ones wait.
	maxCalls = 64
	// An upload looks silent while its bytes leave the kernel's buffers. It has time for this many, at this rate.
	bufferedBytes, drainedPerSecond = 4 << 20, 32 << 10
	// The link may be slower, or shared. So after an upload has timed out, the next has so many times as long, up to longestDrain.
	drainGrowth, longestDrain = 8, 10 * time.Minute
	// firstPause comes before the first repeat, and doubles for each further one.
	firstPause = 50 * time.Millisecond
)

// A watch ends its context when a call has been silent for too long.
type watch struct {
	place *Place
	timer *time.Timer
}

// heard gives the call the place's timeout again, and some more.
func (w watch) heard(more time.Duration) {
	w.place.progress.Add(1)
	w.timer.Reset(w.place.timeout + more)
}

// Write notes that bytes have come.
func (w watch) Write(b []byte) (int, error) {
	w.heard(0)
	return len(b), nil
}

// A watchedUpload notes that bytes have gone.
type watchedUpload struct {
	place   *Place
	watch   watch
	content io.Reader
	taken   atomic.Int64
}

func (u *watchedUpload) Read(b []byte) (int, error) {
	n, err := u.content.Read(b)
	u.taken.Add(int64(n))
	u.watch.heard(u.drainTime())
	return n, err
}

func (u *watchedUpload) drainTime() time.Duration {
	usual := time.Duration(min(u.taken.Load(), bufferedBytes)) * time.Second / drainedPerSecond
	return max(usual, time.Duration(u.place.leastDrain.Load()))
}

// ended sets how long the next upload has.
func (u *watchedUpload) ended(err error, took time.Duration) {
	switch p := u.place; {
	case u.taken.Load() == 0: // so it never reached the place
	case errors.Is(err, context.DeadlineExceeded):
		p.leastDrain.Store(int64(min(drainGrowth*u.drainTime(), longestDrain)))
	case err == nil && took < p.timeout:
		p.leastDrain.Store(0)
	}
}

// A watchedTransport tells the watch in a request's context of the answer's bytes. The S3 client yields nothing of a listing until it has a whole page.
type watchedTransport struct{ http.RoundTripper }

type watchKey struct{}

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if w, watched := request.Context().Value(watchKey{}).(watch); watched {
		answer.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(answer.Body, w), answer.Body}
	}
	return checkForm(request, answer)
}

func (p *Place) silence() error {
	return fmt.Errorf("no answer for %v: %w", p.timeout, context.DeadlineExceeded)
}

// enter waits for one of some slots, for as long as the place is answering others.
func (p *Place) enter(ctx context.Context, slots chan struct{}) error {
	for {
		progress := p.progress.Load()
		select {
		case slots <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(p.timeout):
		}
		if p.progress.Load() == progress {
			return fmt.Errorf("waiting behind %d other calls: %w", maxCalls, p.silence())
		}
	}
}

// call does some work on an object. The work has a goroutine of its own, since nothing can interrupt a read of a
// network folder that has hung. Its output comes through a pipe, so none reaches the caller after call has returned.
func (p *Place) call(ctx context.Context, name string, size int64, output io.Writer, work func(context.Context, watch, io.Writer) error) error {
	if !fs.ValidPath(name) || name == "." {
		return errBadName
	}
	if err := p.enter(ctx, p.calls); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w := watch{p, time.AfterFunc(p.timeout, func() { cancel(p.silence()) })}
	defer w.timer.Stop()
	from, to := io.Pipe()
	context.AfterFunc(ctx, func() { to.CloseWithError(ctx.Err()) })
	go func() {
		err := work(ctx, w, to)
		if err == io.EOF { // which a pipe would pass on as success
			err = io.ErrUnexpectedEOF
		}
		to.CloseWithError(err)
		<-p.calls
	}()
	_, err := io.CopyBuffer(io.MultiWriter(output, w), from, make([]byte, min(size+1, 32<<10)))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

var errBadName = errors.New("the name is not a plain relative path")

// list is call for a listing. The time that visit takes is not the place's silence.
func (p *Place) list(ctx context.Context, folder, after string, visit func(Object) bool) error {
	if err := p.enter(ctx, p.listings); err != nil {
		return err
	}
	silent := time.NewTimer(p.timeout)
	defer silent.Stop()
	ctx, cancel := context.WithCancel(context.WithValue(ctx, watchKey{}, watch{p, silent}))
	defer cancel()
	objects, ended := make(chan Object), make(chan error, 1)
	go func() {
		err := p.store.list(ctx, folder, after, func(o Object) bool {
			select {
			case objects <- o:
				return true
			case <-ctx.Done():
				return false
			}
		})
		<-p.listings
		ended <- err
	}()
	for {
		select {
		case o := <-objects:
			p.progress.Add(1)
			if !visit(o) {
				return nil
			}
			silent.Reset(p.timeout)
		case err := <-ended:
			if ctx.Err() != nil { // so the listing may have been cut short
				return ctx.Err()
			}
			return err
		case <-silent.C:
			return p.silence()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Repeat makes an attempt to use the place until it succeeds or is refused for good, since a bucket fails a few requests in normal use.
// It gives up once the place has been failing for its timeout. Each attempt to upload needs a FreshName.
func (p *Place) Repeat(ctx context.Context, attempt func() error) error {
	err := attempt()
	giveUp := time.Now().Add(p.timeout)
	for pause := firstPause; err != nil && p.store.mayPass(err) && time.Until(giveUp) > pause; pause *= 2 {
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
			return err
		}
		err = attempt()
	}
	return err
}
