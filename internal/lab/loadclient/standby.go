package loadclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/clientcore/throttle"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// These are the Go client's.
const (
	// A standby is replaced after a random time between these.
	standbyFrom, standbyUntil = 10 * time.Second, time.Minute
	// Meanwhile the session is pinged once it has been quiet for nudgeAfter.
	nudgeAfter, nudgePatience = 4 * time.Second, 2 * time.Second
	// While there is a standby, keepalives are this many times further apart.
	calmSession, calmStandby = 2, 12
)

var listen, _ = proto.Marshal(&pb.ClientBatch{Hello: &pb.Hello{Listen: true}})

// A standby is a line's second connection. The line's lock guards it.
type standby struct {
	session *session      // for the line's present session, or nil
	planned bool          // an attempt to connect is due, or under way
	vigil   bool          // keepVigil is due
	tried   chan struct{} // closed after the first
}

// planStandby makes the first attempt at once, and any other after a long pause.
// The caller holds l.mu.
func (l *Line) planStandby(first bool) {
	b := &l.standby
	if !l.config.Standby || l.config.Invited == nil || l.closed || b.planned {
		return
	}
	if !b.vigil {
		b.vigil = true
		l.config.Agenda.After(rand.N(nudgeAfter), l.keepVigil)
	}
	if b.planned = true; !first {
		l.config.Agenda.After(standbyFrom+rand.N(standbyUntil-standbyFrom), func() { go l.connectStandby() })
		return
	}
	b.tried = make(chan struct{})
	go func() {
		defer close(b.tried)
		l.connectStandby()
	}()
}

// keepVigil does a standby's work until there is one.
func (l *Line) keepVigil() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.standby.vigil = l.standby.planned && !l.closed; !l.standby.vigil {
		return
	}
	next := nudgeAfter
	switch s, now := l.session, l.config.Agenda.now(); {
	case s == nil || s.owes():
	case now-s.heard < nudgeAfter:
		next = s.heard + nudgeAfter - now
	case !s.nudged:
		s.nudged, next = true, nudgePatience
		s.stream.send(nil)
	default:
		s.watch(now)
		s.unproven = true
	}
	l.config.Agenda.After(next, l.keepVigil)
}

// AwaitStandby returns once a line from Dial has tried to get its standby, if it wants one.
func (l *Line) AwaitStandby(ctx context.Context) {
	if tried := l.standby.tried; tried != nil {
		select {
		case <-tried:
		case <-ctx.Done():
		}
	}
}

func (l *Line) connectStandby() {
	l.mu.Lock()
	main := l.session
	if main == nil || len(main.standbys.servers) == 0 {
		l.standby.planned = false // the next session will plan again
		l.mu.Unlock()
		return
	}
	l.mu.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), throttle.MaxConnectTime)
	defer cancel()
	s, first, err := openSession(ctx, l, main.standbys.any(), &pb.Hello{StandbyFor: main.server})

	l.mu.Lock()
	defer l.mu.Unlock()
	l.standby.planned = false
	if err == nil && l.session == main && slices.Contains(s.standbys.servers, main.server) {
		l.standby.session = s
		main.stream.keepAlive(calmSession * l.config.KeepAlive)
		s.stream.keepAlive(calmStandby * l.config.KeepAlive)
		go s.read(first)
		return
	}
	if err == nil {
		s.stream.close()
	}
	l.planStandby(false)
}

// hearStandby acts on what a standby's server says. The caller holds l.mu.
func (l *Line) hearStandby(batch []byte) {
	if find(batch, serverLeave).number != 0 {
		l.dropStandby()
	} else if find(batch, serverTakeOver).number != 0 {
		l.session.end()
	}
}

// promote puts the standby in place of a lost session. The caller holds l.mu.
func (l *Line) promote() {
	s := l.standby.session
	l.session, l.standby.session = s, nil
	if door := slices.Index(l.config.Doors, s.standbys.addresses[s.server-1]); door >= 0 {
		l.door = door
	}
	s.stream.send(listen)
	s.stream.keepAlive(l.config.KeepAlive)
	s.watch(l.config.Agenda.now())
	s.unproven = true
	l.planStandby(false)
}

func (l *Line) dropStandby() {
	if s := l.standby.session; s != nil {
		s.end()
	}
}

func (l *Line) lostStandby(s *session) {
	if l.standby.session == s {
		l.standby.session = nil
		l.session.stream.keepAlive(l.config.KeepAlive)
		l.planStandby(false)
	}
}

// doors are where one server's terminals may keep their standbys.
type doors struct {
	servers   []uint32
	addresses []string // of every server
}

func (d *doors) any() string { return d.addresses[d.servers[rand.N(len(d.servers))]-1] }

// lastDoors holds each server's latest, since thousands of lines hear the same.
var lastDoors sync.Map

func readWelcome(encoded []byte) (server uint32, standbys *doors) {
	w := new(pb.Welcome)
	_ = proto.Unmarshal(encoded, w) // one that makes no sense offers no standby
	if last, ok := lastDoors.Load(w.Server); ok {
		if d := last.(*doors); slices.Equal(d.servers, w.Standbys) && slices.Equal(d.addresses, w.Servers) {
			return w.Server, d
		}
	}
	standbys = &doors{w.Standbys, w.Servers}
	lastDoors.Store(w.Server, standbys)
	return w.Server, standbys
}
