package server

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// An act on a server may be done while no shard has a leader to record it. So it has a file in that server's data folder
// until one has, and before that a file on another machine, whose server is the act's second. Both offer it to the shards.
//
// Invariant: a second forgets an act only once it is recorded, or known not to have been done. So a server that
// falls silent halfway may leave the record of an act that it never did, but never an act with no record.

const (
	unrecordedFolder = "unrecorded"
	// maxUnrecorded bounds a server's own acts that wait for a shard to have a leader, and likewise those that it seconds.
	maxUnrecorded = 256

	// In secondProtocol the caller sends an act, the second answers once it is durable, and the caller says whether it was done.
	secondProtocol = "tollgate-second/1"
	// A further server is asked after each askAgainAfter, until one has answered or secondWithin has passed.
	secondWithin = 1500 * time.Millisecond
	// outcomeWithin is how long a second waits to hear whether the act was done.
	outcomeWithin = 30 * time.Second
)

// An unrecordedAct has a file in the data folder, unless that could not be written.
type unrecordedAct struct {
	operator domain.TerminalID
	act      call.ServerAct
	file     string
}

func (u *unrecordedAct) encode() []byte {
	return codec.Append(nil, &call.Call{Caller: u.operator, Request: u.act})
}

func decodeAct(data []byte) (*unrecordedAct, error) {
	var c call.Call
	if err := codec.Decode(data, &c); err != nil {
		return nil, err
	}
	act, ok := c.Request.(call.ServerAct)
	if !ok || !c.Caller.Operator() {
		return nil, fmt.Errorf("a %T by %s is no operator's act on a server", c.Request, c.Caller)
	}
	return &unrecordedAct{operator: c.Caller, act: act}, nil
}

func (s *server) keepUnrecorded(u *unrecordedAct) error {
	u.file = filepath.Join(s.Data, unrecordedFolder, rand.Text()+".act")
	err := atomicfile.MakeFolder(filepath.Dir(u.file))
	if err == nil {
		err = atomicfile.Write(u.file, u.encode(), 0o600)
	}
	if err != nil {
		s.Log.Error("could not keep an operator's act until a shard records it", "error", err)
	}
	return err
}

func (s *server) dropUnrecorded(u *unrecordedAct) {
	err := os.Remove(u.file)
	if err == nil {
		err = atomicfile.SyncFolder(filepath.Dir(u.file))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Log.Warn("could not remove the file of an operator's act", "error", err)
	}
}

// needsSecond is false if shards have sole replicas, since payments then have only one disk too.
func (s *server) needsSecond() bool {
	shard := domain.ShardID(0)
	if own := s.replicas(); len(own) > 0 {
		shard = own[0].Shard
	}
	return len(s.topology.Replicas(shard)) > 1
}

// seconds lists the servers that may second this one's acts, with those that it hears first.
func (s *server) seconds() []domain.MachineID {
	var alive, silent []domain.MachineID
	for _, id := range s.current().Apart(s.self.ID) {
		if s.node.Mesh.Alive(id) {
			alive = append(alive, id)
		} else {
			silent = append(silent, id)
		}
	}
	return slices.Concat(alive, silent)
}

// findSecond returns once another server has an act on its disk. Each that was asked then waits for wasDone.
func (s *server) findSecond(ctx context.Context, act []byte, wasDone func() bool) *domain.Problem {
	ctx, cancel := context.WithTimeout(ctx, secondWithin)
	defer cancel()
	found := make(chan struct{})
	noteFound := sync.OnceFunc(func() { close(found) })
	ask := func(second *tls.Conn) error {
		if _, err := second.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(act))), act...)); err != nil {
			return err
		}
		var kept bool
		if binary.Read(second, binary.BigEndian, &kept) == nil && kept {
			noteFound()
		}
		done := wasDone()
		return errors.Join(second.SetDeadline(time.Now().Add(outcomeWithin)), binary.Write(second, binary.BigEndian, done))
	}
	for unasked := s.seconds(); ctx.Err() == nil; {
		if len(unasked) > 0 {
			id := unasked[0]
			unasked = unasked[1:]
			go func() { _ = s.transport.CallAside(ctx, id, secondProtocol, ask) }() // the next is asked
		}
		select {
		case <-found:
			return nil
		case <-time.After(askAgainAfter):
		}
	}
	return domain.Refuse(domain.Unavailable, "server %d did nothing, since no server on another machine would keep the record of it: one must be within its reach, and have room on its disk", s.self.ID)
}

// second is the other end of findSecond.
func (s *server) second(caller *tls.Conn) error {
	var size uint16
	if err := binary.Read(caller, binary.BigEndian, &size); err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(caller, int64(size)))
	if err != nil {
		return err
	}
	u, err := decodeAct(data)
	if err != nil {
		return err
	}
	defer s.seconded.Add(-1)
	if s.seconded.Add(1) > maxUnrecorded {
		return errors.New("too many acts wait to be recorded")
	}
	if err := s.keepUnrecorded(u); err != nil {
		return err
	}
	mayBeDone := true
	err = errors.Join(caller.SetDeadline(time.Now().Add(outcomeWithin)), binary.Write(caller, binary.BigEndian, true), binary.Read(caller, binary.BigEndian, &mayBeDone))
	caller.Close()
	if mayBeDone {
		s.record(u, func() {})
	} else {
		s.dropUnrecorded(u)
	}
	return err
}

// record offers an act to each shard in turn, until one has it, and calls tried after each attempt. A server and its
// second begin with the same shard, which keeps one record. If two shards have one each, tollgate acts shows them as one.
func (s *server) record(u *unrecordedAct, tried func()) {
	where := u.act.Where()
	if act, ok := u.act.(interface{ About(domain.ShardID) }); ok {
		act.About(where.To)
	}
	kind, details := call.Describe(u.act)
	s.Log.Info("an operator has acted", "operator", u.operator, "act", kind, "details", details)

	first := where.To
	for attempt := 0; ; attempt++ {
		where.To = domain.ShardID((int(first) + attempt) % s.topology.Shards())
		answer := make(chan call.Answer, 1)
		s.Submit(router.Submission{Call: call.Call{Caller: u.operator, Request: u.act, Resumptions: s.Resumptions()},
			Done: func(a call.Answer, _ bool) { answer <- a }})
		s.Flush()
		_, recorded := (<-answer).(*domain.Done)
		tried()
		if recorded {
			s.dropUnrecorded(u)
			return
		}
		time.Sleep(askAgainAfter)
	}
}

// recordOwn does that in the background, and counts the act against this server's bound meanwhile.
func (s *server) recordOwn(u *unrecordedAct, tried func()) {
	s.unrecorded.Add(1)
	go func() {
		defer s.unrecorded.Add(-1)
		s.record(u, tried)
	}()
}

// resumeRecording offers the acts that earlier processes left.
func (s *server) resumeRecording() {
	folder := filepath.Join(s.Data, unrecordedFolder)
	names, _ := fs.Glob(os.DirFS(folder), "*.act") // it fails only on a bad pattern
	for _, name := range names {
		var u *unrecordedAct
		file := filepath.Join(folder, name)
		data, err := os.ReadFile(file)
		if err == nil {
			u, err = decodeAct(data)
		}
		if err != nil {
			s.Log.Error("could not read an operator's act that is yet to be recorded", "file", file, "error", err)
			continue
		}
		u.file = file
		s.recordOwn(u, func() {})
	}
}
