package door

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// takeOverEvery is how often one stream may be told to take over. Otherwise: two overloaded doors each find
// the other dark; their terminals swap, and repeat every open call, at each tick; so the doors are overloaded.
const takeOverEvery = time.Second

// Terminals are told to take over a slice at a time: leastSlice of them, or enough to finish in mostSlices. Otherwise: a site
// is lost; each door does nothing but write to thousands; its gateways and its machine's elections wait behind that.
const sliceEvery, leastSlice, mostSlices = 4 * time.Millisecond, 64, 32

// Standbys give way when files run short. These are shares of Config.Files.
const (
	refuseStandbysAt = 0.85
	dropStandbysAt   = 0.9
)

// A session ticket lasts six days, and comes only with a handshake. So each standby is told to leave, at random between
// renewStandbyAfter and twice that. Its replacement brings the ticket that its terminal will need after a blackout.
const renewStandbyAfter = 48 * time.Hour

// standbys are the sessions that wait for another server to fall silent. No
// leader knows of them, and no invitation is sent on them until then.
type standbys struct {
	mu      sync.Mutex
	waiting map[domain.MachineID]map[*session]time.Duration // by the server that they stand by for, with when each is renewed
	// untold are yet to be told to take over, slice of them at a time. While there are any, tellSlice is due.
	untold []*session
	slice  int
}

func (d *Door) filesOver(share float64) bool {
	files := d.files.Load()
	return files > 0 && float64(d.counts.connections.Load()) > share*float64(files)
}

func (d *Door) checkStandby(hello *pb.Hello) *domain.Problem {
	switch server := hello.StandbyFor; {
	case hello.StandbyAt == uint32(d.Server) || hello.StandbyAt > uint32(d.Topology.LastMachine()):
		return domain.Refuse(domain.Malformed, "the standby cannot be at server %d: name another server of the cluster", hello.StandbyAt)
	case server == 0:
	case hello.Listen || server == uint32(d.Server) || server > uint32(d.Topology.LastMachine()):
		return domain.Refuse(domain.Malformed, "cannot stand by for server %d: name another server of the cluster, and do not listen yet", server)
	case d.filesOver(refuseStandbysAt):
		return domain.Refuse(domain.Overloaded, "server %d has no room for a standby: try another", d.Server)
	}
	return nil
}

// standBy files a session as a standby for a server, unless that is zero.
func (d *Door) standBy(s *session, server domain.MachineID) {
	s.standbyFor = server
	if server == 0 {
		return
	}
	d.counts.standbys.Add(1)
	b := &d.standbys
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = map[domain.MachineID]map[*session]time.Duration{}
	}
	if b.waiting[server] == nil {
		b.waiting[server] = map[*session]time.Duration{}
	}
	b.waiting[server][s] = d.now() + renewStandbyAfter + rand.N(renewStandbyAfter)
}

func (d *Door) renewStandbys(now time.Duration) {
	for _, s := range d.standbys.due(now) {
		s.out.post(func(m *mail) { m.leave = true })
	}
}

// due returns each session once.
func (b *standbys) due(now time.Duration) (due []*session) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, sessions := range b.waiting {
		for s, at := range sessions {
			if at <= now {
				due = append(due, s)
				sessions[s] = math.MaxInt64
			}
		}
	}
	return due
}

// standDown reports whether the session was a standby until now.
func (d *Door) standDown(s *session) bool {
	if s.standbyFor == 0 {
		return false
	}
	d.counts.standbys.Add(-1)
	d.standbys.mu.Lock()
	defer d.standbys.mu.Unlock()
	delete(d.standbys.waiting[s.standbyFor], s)
	s.standbyFor = 0
	return true
}

// TakeOver tells those who stand by for a server that it has fallen silent. It does not block.
//
// A terminal is present here only once it has answered. Otherwise a standby left
// by one that has since moved would draw its invitations into a dead connection.
func (d *Door) TakeOver(silent domain.MachineID) {
	if d.Leaving() {
		return
	}
	sessions := d.standbys.takeFor(silent, d.now())
	if len(sessions) == 0 {
		return
	}
	d.Log.Warn("a server has fallen silent; taking its terminals over", "from", silent, "terminals", len(sessions))
	d.counts.takeOvers.Add(int64(len(sessions)))
	d.after(0, func() {
		slices.SortStableFunc(sessions, byCaller)
		var terminals []*session
		for _, s := range sessions {
			if s.conn.gateway() {
				s.sayTakeOver()
			} else {
				terminals = append(terminals, s)
			}
		}
		first := d.standbys.addUntold(terminals)
		if first {
			d.tellSlice()
		}
	})
}

func (s *session) sayTakeOver() { s.out.post(func(m *mail) { m.takeOver = true }) }

func (d *Door) tellSlice() {
	slice, more := d.standbys.takeSlice()
	if more {
		d.after(sliceEvery, d.tellSlice)
	}
	for _, s := range slice {
		s.sayTakeOver()
	}
}

// addUntold reports whether there were none.
func (b *standbys) addUntold(sessions []*session) (first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	first = len(b.untold) == 0
	b.untold = append(b.untold, sessions...)
	b.slice = max(leastSlice, len(b.untold)/mostSlices)
	return first
}

func (b *standbys) takeSlice() (slice []*session, more bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	slice = slices.Clone(b.untold[:min(b.slice, len(b.untold))])
	b.untold = slices.Delete(b.untold, 0, len(slice))
	return slice, len(b.untold) > 0
}

func (b *standbys) takeFor(server domain.MachineID, now time.Duration) (taken []*session) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for s := range b.waiting[server] {
		if now >= s.mayTakeOverAt {
			s.mayTakeOverAt = now + takeOverEvery
			taken = append(taken, s)
			delete(b.waiting[server], s)
		}
	}
	if len(b.waiting[server]) == 0 {
		delete(b.waiting, server)
	}
	return taken
}

// makeRoom closes a standby if files are short.
func (d *Door) makeRoom() {
	if !d.filesOver(dropStandbysAt) {
		return
	}
	if s := d.standbys.takeAny(); s != nil {
		d.counts.connectionsDropped.Add(1)
		s.conn.drop()
	}
}

func (b *standbys) takeAny() *session {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, sessions := range b.waiting {
		for s := range sessions {
			delete(sessions, s)
			return s
		}
	}
	return nil
}
