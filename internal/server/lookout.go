package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

const (
	// checkReplacedEvery is how often a server looks in the place of its backups for the mark of a restore.
	checkReplacedEvery = time.Second
	// missedPause is less than any restore takes from its mark to its activation.
	missedPause = 2 * time.Second
	// lookWithin is how long leaders wait for a place that does not answer, since a cluster serves without it.
	lookWithin = 3 * time.Second
)

// A lookout looks for that mark, and holds the server's leaders back while it may have missed a restore.
//
// Invariant (exclusion): after a start or a long pause they log nothing until a look that began since has ended, or lookWithin is over.
// Otherwise: every machine is suspended, and taken for lost; they wake; they pay while a slow bucket lists the mark.
type lookout struct {
	last   atomic.Pointer[vigil]
	doubts atomic.Pointer[[]string] // of the last look
}

// noteOutcome passes over any failure but a refusal, since the shipper reports a place that fails as a whole.
func (l *lookout) noteOutcome(warrants [][]byte, err error) {
	var doubts []string
	if errors.Is(err, fs.ErrPermission) {
		doubts = append(doubts, fmt.Sprintf("it may not read the marks of restores, so its cluster may have been replaced: let its user read them (%v)", err))
	}
	if slices.ContainsFunc(warrants, func(w []byte) bool { return bytes.Equal(w, backup.Damaged) }) {
		doubts = append(doubts, "the place of its backups has a damaged mark of a restore, so its cluster may have been replaced: if so, stop every server for good")
	}
	l.doubts.Store(&doubts)
}

func (l *lookout) healthProblems() []string {
	if doubts := l.doubts.Load(); doubts != nil {
		return *doubts
	}
	return nil
}

// A vigil is when the lookout was last seen to run, and until when it then held the leaders.
type vigil struct{ at, holdsUntil time.Time }

// paused goes by the date too, since the monotonic clock of a suspended machine may stand still.
func (v *vigil) paused(now time.Time) bool {
	return v == nil || max(now.Sub(v.at), now.Round(0).Sub(v.at)) > missedPause
}

// holds needs no word from the lookout's goroutine, which may be the last to wake.
func (l *lookout) holds() bool {
	v, now := l.last.Load(), time.Now()
	return v.paused(now) || now.Before(v.holdsUntil)
}

// run returns once a look finds the mark, or the context ends.
func (l *lookout) run(ctx context.Context, look func(context.Context) (marked bool)) {
	var answer chan bool // is nil between looks
	var holdsUntil, dueAt time.Time
	for pace := time.Tick(missedPause / 8); ctx.Err() == nil; {
		now := time.Now()
		if l.last.Load().paused(now) {
			holdsUntil = now.Add(lookWithin)
			answer = nil // it may be from before the pause
			dueAt = now
		}
		if answer == nil && !now.Before(dueAt) {
			answer = make(chan bool, 1)
			go func(answer chan<- bool) { answer <- look(ctx) }(answer)
		}
		l.last.Store(&vigil{now, holdsUntil})
		select {
		case marked := <-answer:
			if marked {
				return
			}
			answer = nil
			holdsUntil = time.Time{}
			dueAt = time.Now().Add(checkReplacedEvery)
		case <-pace:
		case <-ctx.Done():
		}
	}
}
