package archive

import (
	"context"
	"fmt"
	"io"
	"sync"
)

// A heldFile reads an object in a folder through one open file, until a context ends. A page of a
// feed takes hundreds of reads, and opening the file for each would cost far more than they do.
//
// As in Place.call, a goroutine of its own does the reading, into its own memory, since that may hang.
type heldFile struct {
	ctx   context.Context
	place *Place
	name  string

	mu      sync.Mutex // for one read at a time
	asked   chan extent
	answers chan fileAnswer
}

type extent struct {
	offset int64
	length int
}

// The bytes of a fileAnswer are good until the next read is asked for.
type fileAnswer struct {
	bytes []byte
	err   error
}

func (p *Place) hold(ctx context.Context, f folder, name string) *heldFile {
	h := &heldFile{ctx: ctx, place: p, name: name, asked: make(chan extent, 1), answers: make(chan fileAnswer, 1)}
	go h.serve(f)
	return h
}

// serve counts as a call only while it reads, so that files which are merely held keep nobody waiting.
func (h *heldFile) serve(f folder) {
	var file io.ReaderAt
	var buffer []byte
	for {
		var e extent
		select {
		case e = <-h.asked:
		case <-h.ctx.Done():
			return
		}
		select {
		case h.place.calls <- struct{}{}:
		case <-h.ctx.Done():
			return
		}
		if file == nil {
			opened, err := f.open(h.name)
			if err != nil {
				<-h.place.calls
				h.answers <- fileAnswer{err: err}
				continue
			}
			defer opened.Close()
			file = opened
		}
		buffer = append(buffer[:0], make([]byte, e.length)...)
		_, err := file.ReadAt(buffer, e.offset)
		if err == io.EOF {
			err = ErrCorrupt
		}
		<-h.place.calls
		h.answers <- fileAnswer{buffer, err}
	}
}

func (h *heldFile) ReadAt(b []byte, offset int64) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ctx.Err() == nil { // otherwise an earlier read may have been given up, and its answer be on the way
		h.asked <- extent{offset, len(b)}
		select {
		case answer := <-h.answers:
			if answer.err != nil {
				return 0, h.place.failed("reading", h.name, answer.err)
			}
			return copy(b, answer.bytes), nil
		case <-h.ctx.Done():
		}
	}
	return 0, h.place.failed("reading", h.name, fmt.Errorf("waiting for the file: %w", h.ctx.Err()))
}
