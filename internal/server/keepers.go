package server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
)

// Invariant (durability): a server follows no move in its own shards that its bundle would not have after a reboot.
// Otherwise: C dies, and its replica moves to D; A and B boot from old data folders; C returns; the three serve without what D has.
//
// A server that refuses an edition falls out of its shards. So before one is logged, its layout.Keepers are asked whether they could follow it.

const (
	// In keeperProtocol a server says why it cannot write to its bundle, or nothing.
	keeperProtocol = "tollgate-layout-keeper/1"
	// keepersAnswerWithin leaves most of an operator's call for logging the edition.
	keepersAnswerWithin = time.Second
	longestKeeperAnswer = 16 << 10
)

// errUnkept means that a bundle lacks a move which its server must keep there.
var errUnkept = errors.New("its bundle lacks a move in one of its shards, so an old data folder could undo that and lose payments: " +
	"let the server write to the bundle's folder " + layout.InBundle + ", or copy the newest " + clusterfile.FileName + " to the bundle")

func (b *bundle) learntFolder() string { return filepath.Join(b.Bundle, layout.InBundle) }

func (b *bundle) isKeeper(before, after *layout.Holding) bool {
	return slices.Contains(layout.Keepers(before.Config, after.Config), b.self.ID)
}

// saveInBundle wraps a failure in errUnkept, unless the bundle has every move of the server's shards already.
func (b *bundle) saveInBundle(held *layout.Holding) error {
	path := layout.FileIn(b.learntFolder(), b.config.ID)
	failure := writeSaved(path, held.Saved)
	if failure == nil {
		return nil
	}
	saved, _ := readSaved(path) // what cannot be read counts for nothing, as at a start
	if kept, err := layout.Hold(b.self.ID, held.Filed(), saved); err == nil && !b.isKeeper(kept, held) {
		return failure
	}
	return fmt.Errorf("%w (%w)", errUnkept, failure)
}

// noteUnkept takes what saveInBundle said of the holding that the server follows.
func (b *bundle) noteUnkept(err error) {
	if errors.Is(err, errUnkept) {
		b.unkept.Store(new(err.Error()))
	} else {
		b.unkept.Store(nil)
	}
}

// mendBundle is for a bundle that has lost a move since the server followed it.
func (b *bundle) mendBundle() {
	if b.unkept.Load() != nil {
		b.noteUnkept(b.saveInBundle(b.Holding()))
	}
}

// tryBundle returns why the layout could not be saved in the bundle now, or nothing.
func (b *bundle) tryBundle() string {
	trial := filepath.Join(b.learntFolder(), "trial")
	err := atomicfile.MakeFolder(b.learntFolder())
	if err == nil {
		err = atomicfile.WriteUnsynced(trial, b.Holding().Encode(), 0o600)
	}
	if err != nil {
		return err.Error()
	}
	_ = os.Remove(trial) // tidying up, which another trial may have done
	return ""
}

func (s *server) answerAsKeeper(caller *tls.Conn) error {
	return json.NewEncoder(caller).Encode(s.tryBundle())
}

// CheckKeepers fails if a server says that it could not follow an edition, for want of a place to keep it.
func (s *server) CheckKeepers(ctx context.Context, proposed call.Layout) error {
	held := s.Holding()
	next, err := held.Take(proposed)
	if err != nil {
		return err
	}
	return askKeepers(layout.Keepers(held.Config, next.Config), func(id domain.MachineID) (whyNot string) {
		if id == s.self.ID {
			return s.tryBundle()
		}
		s.answers(ctx, id, keeperProtocol, func(other *tls.Conn) error {
			return json.NewDecoder(io.LimitReader(other, longestKeeperAnswer)).Decode(&whyNot)
		})
		return whyNot
	})
}

// askKeepers passes over a server that does not answer, since a move may be what replaces it. It still follows nothing that it cannot keep.
func askKeepers(keepers []domain.MachineID, ask func(domain.MachineID) (whyNot string)) error {
	answers, late := make(chan error, len(keepers)), time.After(keepersAnswerWithin)
	for _, id := range keepers {
		go func() {
			var refusal error
			if whyNot := ask(id); whyNot != "" {
				refusal = fmt.Errorf("server %d could not keep the move outside its data folder (%s): let each server write to its bundle's folder %s", id, whyNot, layout.InBundle)
			}
			answers <- refusal
		}()
	}
	for range keepers {
		select {
		case refusal := <-answers:
			if refusal != nil {
				return refusal
			}
		case <-late:
			return nil
		}
	}
	return nil
}
