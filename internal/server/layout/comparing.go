package layout

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Two servers compare layouts by swapping a Summary each, and then the News that the other lacks.
//
// Invariant (durability): they connect only if both have heard that news. So one whose disk has gone back, and its layout with it, acts with no server that knows better.
// Otherwise: a witness is moved; a replica's old disk forgets that; it rejoins on the word of the former witness, which lacks the later marks.

// A Summary says how much a server knows.
type Summary struct {
	Edition uint64
	Hash    []byte
	// Moves has each server's, in order.
	Moves []uint32
}

// News is what one server has that another lacks.
type News struct {
	Logged   call.Layout
	Machines []clusterfile.Server
	// Dismissed tells a server that it has been removed, and nothing else.
	Dismissed bool
}

// A Teller is the other server, as its certificate describes it.
type Teller struct {
	ID       domain.MachineID
	DoorOnly bool
	Moves    uint32
}

// Summary returns the holding's.
func (h *Holding) Summary() Summary {
	s := Summary{Edition: h.Logged.Edition, Hash: h.Logged.Hash()}
	for _, server := range h.Config.Servers {
		s.Moves = append(s.Moves, server.Moves)
	}
	return s
}

// Removed reports whether a server is known to have been.
func (h *Holding) Removed(id domain.MachineID) bool {
	return int(id) <= len(h.Config.Servers) && h.Config.Server(id).Removed
}

// Replaced reports whether a certificate is of a machine whose successor has told of itself.
// The bundle's file is no proof of that, since the first release counted a server's moves there and not in its certificate.
func (h *Holding) Replaced(id domain.MachineID, moves uint32) bool {
	return slices.ContainsFunc(h.Learnt, func(s clusterfile.Server) bool { return s.ID == id && s.Moves > moves })
}

// Tell returns the news for another server. Of its bundle's machines it tells only itself, and those
// with lower numbers that the other lacks. So a slip in one bundle's file does not spread.
func (h *Holding) Tell(to domain.MachineID, its Summary) (n News) {
	if h.Config.FromFiles {
		return n
	}
	if h.Removed(to) {
		return News{Dismissed: true}
	}
	if h.Logged.Edition > its.Edition {
		n.Logged = h.Logged
	}
	for i, s := range h.Config.Servers {
		vouched := s.ID == h.self || slices.Contains(h.Learnt, s)
		if i >= len(its.Moves) && (vouched || s.ID < h.self) || i < len(its.Moves) && vouched && s.Moves > its.Moves[i] && !s.Removed {
			n.Machines = append(n.Machines, s)
		}
	}
	return n
}

// Believe leaves out of some news whatever its teller cannot vouch for. A door speaks only of itself, and a server that has been removed of nothing.
func (h *Holding) Believe(from Teller, n News) News {
	if h.Removed(from.ID) {
		return News{}
	}
	if from.DoorOnly {
		n = News{Machines: n.Machines}
	}
	n.Machines = slices.DeleteFunc(slices.Clone(n.Machines), func(s clusterfile.Server) bool {
		return s.ID == from.ID && (s.Moves != from.Moves || s.DoorOnly != from.DoorOnly || s.Removed) || s.ID != from.ID && from.DoorOnly
	})
	return n
}

// Hear returns the holding with some news that is believed, or itself if that changes nothing.
func (h *Holding) Hear(n News) (*Holding, error) {
	next, err := h.Take(n.Logged)
	if err != nil {
		return nil, err
	}
	return next.learn(n.Machines)
}

// ErrBehind means that a server has not taken another's later edition.
var ErrBehind = errors.New("another server has a later layout")

// Agrees fails unless a server that has heard another's news may work with it.
func (h *Holding) Agrees(with Teller, its Summary) error {
	switch {
	case with.DoorOnly || h.Removed(with.ID):
	case its.Edition > h.Config.Published.Edition:
		return ErrBehind
	case its.Edition == h.Logged.Edition && !bytes.Equal(its.Hash, h.Logged.Hash()):
		return fork(its.Edition)
	}
	return nil
}
