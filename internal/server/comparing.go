package server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
	"github.com/tollgate-clearing/tollgate/internal/server/transport"
)

// Two servers compare layouts before they connect. One also calls all the others when it starts or has a new edition, and one at random each second.

const (
	// In layoutProtocol each end sends a layout.Summary, then its layout.News, and then why it cannot work with the other, or nothing.
	layoutProtocol = "tollgate-layout/1"
	compareEvery   = time.Second
)

func (s *server) keepComparing(ctx context.Context) {
	for ticks := time.Tick(compareEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.everyoneDue:
			for _, other := range s.current().Present() {
				go s.compareQuietly(ctx, other.ID)
			}
		case <-ticks:
			present := s.current().Present()
			go s.compareQuietly(ctx, present[rand.N(len(present))].ID)
			s.readShard0(ctx)
		}
	}
}

func (s *server) compareWithEveryone() {
	select {
	case s.everyoneDue <- struct{}{}:
	default: // it is due already
	}
}

// readShard0 finds an edition whose publisher did not live to pass it on.
func (s *server) readShard0(ctx context.Context) {
	replicas := s.replicas()
	if len(replicas) == 0 || replicas[0].Shard != 0 {
		return
	}
	logged, err := onReplica(ctx, replicas[0], func(r *run) call.Layout { return r.Shard.Layout() })
	if held := s.Holding(); err == nil && logged.Cluster == held.Config.ID && logged.Edition > held.Logged.Edition && s.deliver(layout.News{Logged: logged}) == nil {
		s.compareWithEveryone()
	}
}

// compareQuietly spares an earlier release calls that it would log as refused.
func (s *server) compareQuietly(ctx context.Context, id domain.MachineID) {
	if v := s.node.Mesh.Version(); id == s.self.ID || v != 0 && v < version.Fourth {
		return
	}
	if err := s.compareWith(ctx, id); err != nil {
		s.Log.Debug("could not compare layouts", "with", id, "error", err)
	}
}

// compareWith passes an earlier release, since nothing can have been published while one runs.
func (s *server) compareWith(ctx context.Context, id domain.MachineID) error {
	err := s.transport.CallAside(ctx, id, layoutProtocol, s.compareLayouts)
	if transport.Unspoken(err) {
		return nil
	}
	return err
}

// compareLayouts is run at both ends of a call. The other may be a server that this one has yet to hear of.
func (s *server) compareLayouts(other *tls.Conn) error {
	handshake := other.ConnectionState()
	who, err := identity.Of(handshake)
	if err != nil {
		return err
	}
	certificate := handshake.PeerCertificates[0]
	wary := s.wary() // first, so that a server which is sure has checked the certificate against all that it knows
	if err := s.keeper.Trust().CheckStanding(certificate); err != nil {
		return err
	}
	post, held := identity.PostOf(certificate), s.Holding()
	teller := layout.Teller{ID: who.Server, DoorOnly: post.DoorOnly, Moves: post.Moves}
	in, out := json.NewDecoder(io.LimitReader(other, 4*call.MaxLayout)), json.NewEncoder(other)
	swap := func(ours, theirs any) error { return errors.Join(out.Encode(ours), in.Decode(theirs)) }

	var its layout.Summary
	var news layout.News
	if err := swap(held.Summary(), &its); err != nil {
		return err
	}
	if err := swap(held.Tell(teller.ID, its), &news); err != nil {
		return err
	}
	if !wary { // or a thief whose revocation it has missed could give it any layout, which it would pass on
		err = s.deliver(held.Believe(teller, news))
	}
	if err == nil {
		err = s.noteLayoutFailure(s.Holding().Agrees(teller, its))
	}
	var ours, theirs string
	if err != nil {
		ours = err.Error()
	}
	if failure := swap(ours, &theirs); failure != nil || theirs == "" {
		return errors.Join(err, failure)
	}
	return errors.New("it refuses this server's layout: " + theirs)
}
