// Package witness keeps a small synced record for each other shard that a server witnesses: its term, a vote, a floor
// and its replicas' incarnations. Most of a shard's witnesses count as one more replica in its quorums: see package quorum.
//
// A witness only answers. It has no clock and waits for nothing but its own file, so no wait is circular.
package witness

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/syncmarker"
)

// Network is the mesh as a witness uses it.
type Network interface {
	Send(to domain.ServerID, m peer.Message)
	Hurry(to domain.ServerID)
}

// Config is what a witness needs.
type Config struct {
	Self     domain.ServerID
	Topology *domain.Topology
	FS       vfs.FS
	Dir      string // the data folder, which the caller has locked
	// SyncMarker gives the file and the boot. Each record has a slot of its own there.
	SyncMarker syncmarker.Marker
	Network    Network
	Log        *slog.Logger
	// Wake asks for Work to be called soon. It must not block.
	Wake func()
}

// A Witness is one server's records. Work and Close belong to one goroutine, and any may call the other methods.
type Witness struct {
	Config
	shards []*witnessed
	host   atomic.Uint64
	// Syncs counts the times that a record has been written.
	Syncs atomic.Int64

	mu sync.Mutex
	// waiting has at most one question of each kind from each replica. A later one replaces it.
	waiting []question
}

// witnessed is one shard's record, and where it is kept.
type witnessed struct {
	page
	file   file
	marker syncmarker.Marker
	rand   *rand.Rand
	synced []byte                         // the record as this process last wrote it
	shown  atomic.Pointer[peer.Testimony] // to other goroutines
}

type question struct {
	subject
	message peer.Message
}

type subject struct {
	shard   *witnessed
	from    domain.ServerID
	purpose peer.Purpose
	rejoin  bool
}

// Open reads the records. It writes nothing until the first Work, and does not keep seeds.
func Open(cfg Config, seeds *rand.Rand) (*Witness, error) {
	w := &Witness{Config: cfg}
	for _, shard := range w.Topology.Witnessed(w.Self) {
		s := &witnessed{file: file{fs: w.FS, dir: w.Dir, shard: shard}, marker: w.SyncMarker}
		s.rand = rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))
		s.marker.Slot = 1 + int64(shard)
		var err error
		s.page, err = s.file.read()
		if err != nil {
			return nil, err
		}
		w.checkDisk(s)
		s.shown.Store(new(s.Record.testimony()))
		w.shards = append(w.shards, s)
	}
	return w, nil
}

// checkDisk lowers a record's standing, unless the sync marker shows that it is the one that was last synced.
func (w *Witness) checkDisk(s *witnessed) {
	var nonce, serial uint64
	marked := s.marker.Read(&nonce, &serial) && nonce != 0
	switch {
	case marked && nonce == s.Record.Nonce && serial <= s.Serial:
		return
	case len(s.Record.Known) != len(w.Topology.Replicas(s.file.shard)):
		w.erase(s)
	case marked:
		s.Record.Standing = peer.Blank
	default:
		s.Record.Standing = min(s.Record.Standing, peer.Unproven)
	}
	s.Record.Nonce = s.newNonce()
	w.Log.Info("the witness's record awaits proof", "of_shard", s.file.shard, "standing", s.Record.Standing)
}

func (s *witnessed) newNonce() uint64 { return s.rand.Uint64() | 1 }

func (w *Witness) erase(s *witnessed) {
	s.Record = blankRecord(len(w.Topology.Replicas(s.file.shard)), s.newNonce())
}

// NoteHost takes the life of the replica that shares the folder, or 0. If that changes, the folder
// was from an abandoned life of the cluster, and so are the records.
func (w *Witness) NoteHost(life domain.LifeID) {
	if life != 0 && w.host.Load() != uint64(life) {
		w.host.Store(uint64(life))
		w.Wake()
	}
}

// Testimony returns what it last synced about a shard. That is blank if it is no witness of the shard.
func (w *Witness) Testimony(shard domain.ShardID) peer.Testimony {
	for _, s := range w.shards {
		if s.file.shard == shard {
			return *s.shown.Load()
		}
	}
	return peer.Testimony{}
}

// Receive takes a message, and reports whether it was one for a witness.
func (w *Witness) Receive(from domain.ServerID, message peer.Message) bool {
	q := question{subject{from: from}, message}
	switch m := message.(type) {
	case *peer.WitnessRequest:
		q.shard = w.find(m.Shard, from)
		q.purpose = m.Purpose
	case *peer.WitnessRejoin:
		q.shard = w.find(m.Shard, from)
		q.rejoin = true
	default:
		return false
	}
	if q.shard != nil {
		w.mu.Lock()
		w.waiting = append(slices.DeleteFunc(w.waiting, func(older question) bool { return older.subject == q.subject }), q)
		w.mu.Unlock()
		w.Wake()
	}
	return true
}

// find returns nil unless this server witnesses the shard, and the asker is a replica of it.
func (w *Witness) find(shard domain.ShardID, asker domain.ServerID) *witnessed {
	for _, s := range w.shards {
		if s.file.shard == shard && slices.Contains(w.Topology.Replicas(shard), asker) {
			return s
		}
	}
	return nil
}

// Work answers the questions that have come. After an error the witness can only be closed.
//
// Invariant (durability): an answer leaves only when the record that it shows is synced, and the sync marker says so.
func (w *Witness) Work() error {
	w.mu.Lock()
	questions := w.waiting
	w.waiting = nil
	w.mu.Unlock()

	w.followHost()
	answers := make([]peer.Message, len(questions))
	for i, q := range questions {
		answers[i] = w.answer(q)
	}
	for _, s := range w.shards {
		if err := w.save(s); err != nil {
			return err
		}
	}
	for i, q := range questions {
		w.Network.Send(q.from, answers[i])
		w.Network.Hurry(q.from)
	}
	return nil
}

func (w *Witness) followHost() {
	host := domain.LifeID(w.host.Load())
	if host == 0 {
		return
	}
	for _, s := range w.shards {
		if s.Record.Host.Differs(host) {
			w.Log.Warn("the witness's record is from an abandoned life of this folder; beginning a blank one", "of_shard", s.file.shard)
			w.erase(s)
		}
		s.Record.Host = host
	}
}

func (w *Witness) answer(q question) peer.Message {
	r, shard := &q.shard.Record, q.shard.file.shard
	if m, rejoins := q.message.(*peer.WitnessRejoin); rejoins {
		accepted := r.accept(slices.Index(w.Topology.Replicas(shard), q.from), m)
		return &peer.WitnessRejoinAnswer{Shard: shard, Incarnation: m.Incarnation, Accepted: accepted, Testimony: r.testimony()}
	}
	m := q.message.(*peer.WitnessRequest)
	granted := r.grant(q.from, m)
	return &peer.WitnessAnswer{Shard: shard, Tag: m.Tag, Granted: granted, Testimony: r.testimony()}
}

func (w *Witness) save(s *witnessed) error {
	encoded := codec.Append(nil, &s.Record)
	if bytes.Equal(encoded, s.synced) {
		return nil
	}
	s.Serial++
	if err := s.file.write(&s.page); err != nil {
		return fmt.Errorf("write the witness's record in %s: %w", w.Dir, err)
	}
	s.synced = encoded
	s.shown.Store(new(s.Record.testimony()))
	w.Syncs.Add(1)
	return s.marker.Write(s.Record.Nonce, s.Serial)
}

// Close closes the files.
func (w *Witness) Close() (err error) {
	for _, s := range w.shards {
		err = errors.Join(err, s.file.close())
	}
	return err
}
