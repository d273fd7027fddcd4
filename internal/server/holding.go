package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// This is how a server keeps what has been published. Package layout has the rules.

// followWithin is how long whoever brings news waits for the server to follow it. It is less than a call between servers may last.
const followWithin = 2 * time.Second

func (b *bundle) Holding() *layout.Holding { return b.holding.Load() }

// layoutFiles returns where the server keeps its layout.Saved: in its data folder, and in its bundle.
// So a data folder that goes back does not take the layout with it.
func (b *bundle) layoutFiles() []string {
	return []string{layout.FileIn(b.Data, b.config.ID), layout.FileIn(b.learntFolder(), b.config.ID)}
}

// readLayout returns all that the two have, and the files that could be read.
func (b *bundle) readLayout() (all layout.Saved, from []string) {
	for _, path := range b.layoutFiles() {
		switch saved, err := readSaved(path); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			b.Log.Warn("cannot read the published layout: if the server then refuses to start, run tollgate publish, and copy the folder's cluster file to its bundle", "file", path, "error", err)
		default:
			all, from = all.With(saved), append(from, path)
		}
	}
	return all, from
}

// resumeLayout takes up what has been saved. If that is damaged it is fetched again, unless resumeSeats finds that the cluster file alone would undo a move.
func (b *bundle) resumeLayout() error {
	saved, from := b.readLayout()
	if from == nil {
		return nil
	}
	held, err := layout.Hold(b.self.ID, b.Holding().Filed(), saved)
	if err != nil {
		return fmt.Errorf("the cluster file in %s does not fit the layout in %s: %w. Copy the cluster's newest file there, or remove that layout", b.Bundle, strings.Join(from, " and "), err)
	}
	return b.startFrom(held)
}

// saveLayout comes before a holding is followed. It fails, and saves nothing, if that has a move which the server must keep in its bundle and cannot.
// No other failure stops it, since a move may be the remedy for a full disk.
func (b *bundle) saveLayout(held *layout.Holding) error {
	inBundle := b.saveInBundle(held)
	if errors.Is(inBundle, errUnkept) && b.isKeeper(b.Holding(), held) {
		return inBundle
	}
	b.noteUnkept(inBundle)
	if err := errors.Join(inBundle, writeSaved(layout.FileIn(b.Data, b.config.ID), held.Saved)); err != nil {
		b.Log.Warn("cannot save the published layout: let the server write there", "error", err)
	}
	return nil
}

func readSaved(path string) (layout.Saved, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return layout.Saved{}, err
	}
	return layout.Decode(text)
}

func writeSaved(path string, saved layout.Saved) error {
	text := saved.Encode()
	if was, err := os.ReadFile(path); err == nil && bytes.Equal(was, text) {
		return nil
	}
	return atomicfile.Copy(path, bytes.NewReader(text))
}

// A delivery is news for the goroutine that follows the cluster file.
type delivery struct {
	layout.News
	followed chan error
}

// deliver returns once the server has followed some news, as far as it can.
func (s *server) deliver(news layout.News) error {
	if held := s.Holding(); !news.Dismissed {
		if next, err := held.Hear(news); err != nil || next == held {
			return s.noteLayoutFailure(err)
		}
	}
	d, late := delivery{news, make(chan error, 1)}, time.After(followWithin)
	select {
	case s.deliveries <- d:
		select {
		case err := <-d.followed:
			return s.noteLayoutFailure(err)
		case <-late:
		}
	case <-late:
	}
	return errors.New("the server has yet to follow the layout")
}

// receiveNews belongs to the goroutine that follows the cluster file.
func (s *server) receiveNews(running context.Context, news layout.News) error {
	if news.Dismissed {
		s.leaveAsRemoved()
		return nil
	}
	held := s.Holding()
	next, err := held.Hear(news)
	if err != nil || next == held {
		return err
	}
	if err := s.saveLayout(next); err != nil {
		return err
	}
	s.holding.Store(next)
	s.Log.Info("heard of a later layout", "edition", next.Logged.Edition, "servers", len(next.Config.Present()))
	s.reload(running, false)
	return nil
}

func (s *server) CheckLayout(proposed call.Layout) error {
	next, err := s.Holding().Take(proposed)
	if err != nil {
		return err
	}
	config := next.Config.From(s.base)
	if _, err := shareFiles(netpoll.MaxFiles(), len(config.Present()), len(config.ReplicasOn(s.self.ID))); err != nil {
		return err
	}
	return s.checkPlaces(config)
}

func (s *server) SpreadLayout(logged call.Layout) error {
	err := s.deliver(layout.News{Logged: logged})
	s.compareWithEveryone()
	return err
}

// A layoutFailure is a health problem until it has not recurred for failureShownFor.
type layoutFailure struct {
	error
	at time.Time
}

const failureShownFor = 10 * time.Second

func (s *server) noteLayoutFailure(err error) error {
	if err == nil {
		return nil
	}
	if was := s.layoutFailure.Swap(&layoutFailure{err, time.Now()}); errors.Is(err, errUnkept) && (was == nil || !errors.Is(was.error, errUnkept)) {
		s.Log.Warn("cannot follow the published layout", "error", err)
	}
	return err
}

func (s *server) layoutProblems() []string {
	problems := s.Holding().Problems()
	if unkept := s.unkept.Load(); unkept != nil {
		problems = append(problems, *unkept)
	}
	switch failure := s.layoutFailure.Load(); {
	case failure == nil || time.Since(failure.at) > failureShownFor:
	case !errors.Is(failure.error, layout.ErrBehind):
		problems = append(problems, "it cannot follow the published layout: "+failure.Error())
	case s.wary():
		problems = append(problems, "others have a later layout, which it takes only once it reaches most replicas of a shard: start those, or copy the newest cluster file to its bundle")
	}
	return problems
}
