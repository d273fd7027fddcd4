// Package changes makes the stream of whole payments that tollgate changes prints. It reads only the place of a cluster's backups.
//
// It applies each shard's shipped log to a backup, and merges what the entries did in the order of the id clock. So the lines
// below any time are a consistent cut, and a cursor needs no place for each shard. Where the logs do not lead on, as at a restore,
// it goes to the next cut from which they do, and prints how the two cuts differ. That is a restatement.
//
// journal/changes.md has the designs that lost.
package changes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

// Options say what to read, and where to begin and end.
type Options struct {
	From string
	Keys []age.Identity
	// Scratch is a folder in which it makes one of its own. It needs room for twice the live state, and for whatever is restated.
	Scratch string

	// After is a cursor. Without one it begins at Since or, if that is zero, with a restatement of all that has ever happened.
	After string
	Since time.Time
	// Cluster chooses among several, if there is no cursor.
	Cluster string

	// Follow waits for more logs for ever, and Through until the stream has passed that date. With neither, it ends when it has caught up.
	Follow  bool
	Through time.Time

	// Note is told why the stream stands still, whenever that changes.
	Note func(string)
}

func (o Options) waits() bool { return o.Follow || !o.Through.IsZero() }

// Run writes whole lines. It returns the context's error if that ends first.
func Run(ctx context.Context, o Options, out io.Writer) (err error) {
	s := &stream{Options: o, out: out}
	if o.After != "" {
		s.after, err = parseCursor(o.After)
		if err != nil {
			return err
		}
	}
	s.place, err = backup.OpenPlace(o.From)
	if err != nil {
		return err
	}
	return inScratch(o.Scratch, func(scratch replay.Scratch) error {
		s.scratch = scratch
		return s.run(ctx)
	})
}

type stream struct {
	Options
	place   backup.Place
	scratch replay.Scratch
	// damaged are the bases that could not be loaded.
	damaged []backup.Object

	out io.Writer
	// after is the cursor of the line through which nothing is printed. It is zero once that line has been met.
	after cursor
	noted string
}

func (s *stream) run(ctx context.Context) error {
	at, err := s.begin(ctx)
	for err == nil && at != nil {
		var end point
		end, at, err = s.readOn(ctx, at)
		if err == nil && at != nil {
			at, err = s.restate(ctx, end, at)
		}
	}
	if err == nil && s.after != (cursor{}) {
		return s.noSuchLine()
	}
	return err
}

// begin returns the cut from which the logs are first read, once it has printed whatever comes before them.
func (s *stream) begin(ctx context.Context) (*cut, error) {
	if s.After == "" {
		at, err := s.openFirst(ctx)
		if err != nil || !s.Since.IsZero() {
			return at, err
		}
		return s.restate(ctx, point{}, at)
	}
	if s.Cluster != "" && s.Cluster != s.after.cluster {
		if err := s.checkRelated(ctx, s.Cluster, s.after.cluster); err != nil {
			return nil, err
		}
	}
	at, err := s.open(ctx, s.after.point)
	switch {
	case err != nil:
		return nil, err
	case s.after.restates():
		return s.restate(ctx, s.after.from, at)
	case s.after.lane == 0:
		s.after = cursor{}
	}
	return at, nil
}

// print takes whole lines.
//
// Invariant: nothing is printed unless the line of the cursor that was given has come again. So the stream is the one that gave it out.
func (s *stream) print(lines []byte) error {
	for s.after != (cursor{}) && len(lines) > 0 {
		var line []byte
		line, lines, _ = bytes.Cut(lines, []byte("\n"))
		switch bytes.Compare(cursorIn(line), []byte(s.After)) {
		case 0:
			s.after = cursor{}
		case 1:
			return s.noSuchLine()
		}
	}
	if len(lines) == 0 {
		return nil
	}
	if _, err := s.out.Write(lines); err != nil {
		return PrintError{err}
	}
	return nil
}

// A PrintError is that of the writer.
type PrintError struct{ error }

func (e PrintError) Unwrap() error { return e.error }

func (s *stream) noSuchLine() error {
	return fmt.Errorf("no line that %s gives has the cursor %s: give that of the last whole line that you have, unchanged", s.place, s.After)
}

// await notes why it must, and fails with that reason unless it may wait.
func (s *stream) await(ctx context.Context, why error) error {
	if !s.waits() || errors.Is(why, ctx.Err()) {
		return why
	}
	s.note(why.Error())
	return pause(ctx)
}

func (s *stream) note(why string) {
	if why != s.noted && s.Note != nil {
		s.Note(why)
	}
	s.noted = why
}

// lookEvery is half the time between a shard's logs.
const lookEvery = 500 * time.Millisecond

func pause(ctx context.Context) error {
	select {
	case <-time.After(lookEvery):
	case <-ctx.Done():
	}
	return ctx.Err()
}
