package door

import (
	"hash/crc32"
	"net"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// An idle voter whose own path has gone dark misses nothing that it knows of. So a door notices when a
// terminal has said nothing since an invitation, and has its standby's door tell it to check its stream.

const (
	// checkAfter is how long a terminal with a standby may say nothing after an invitation. One that is still thinking pings sooner.
	checkAfter = 200 * time.Millisecond
	// It has slowCheckAfter while many at its address speak later than that. Otherwise: thousands
	// share a full line; each invitation brings a check, and each check two pings; so the line stays full.
	slowCheckAfter = 1500 * time.Millisecond
	// Each that speaks late costs its address lateWordCost. The address is slow while it owes over slowAt, and it owes at most mostOwed.
	lateWordCost, slowAt, mostOwed = 250 * time.Millisecond, time.Second, 3 * time.Second
	// Addresses are hashed to so many lines. Two that share one only share their patience.
	lines = 4096
)

// checks are the listeners with a standby elsewhere that have lately been invited.
type checks struct {
	mu           sync.Mutex
	prompt, slow []invitedSession    // each in order
	owesUntil    [lines]atomic.Int64 // by line
}

type invitedSession struct {
	session *session
	at      time.Duration
}

// lineOf returns 0 for a stream that has no address.
func lineOf(address net.Addr) uint32 {
	if tcp, ok := address.(*net.TCPAddr); ok {
		return crc32.ChecksumIEEE(tcp.IP) % lines
	}
	return 0
}

func (d *Door) noteInvited(s *session) {
	if s.standbyAt.Load() == 0 || s.invitedAt.Load() != 0 {
		return
	}
	c := &d.checks
	c.mu.Lock()
	defer c.mu.Unlock()
	now, queue := d.now(), &c.prompt
	if time.Duration(c.owesUntil[lineOf(s.conn.under.from)].Load()) > now+slowAt {
		queue = &c.slow
	}
	s.invitedAt.Store(int64(now))
	*queue = append(*queue, invitedSession{s, now})
}

// noteWord is for each batch that a stream sends. Readers that race may forget a late word.
func (d *Door) noteWord(s *session) {
	invitedAt, checked := time.Duration(s.invitedAt.Swap(0)), s.checked.Swap(false)
	if invitedAt == 0 && !checked {
		return
	}
	if now := d.now(); checked || now-invitedAt > checkAfter {
		until := &d.checks.owesUntil[lineOf(s.conn.under.from)]
		until.Store(int64(min(max(time.Duration(until.Load()), now)+lateWordCost, now+mostOwed)))
	}
}

// Unheard visits the terminals that have said nothing since an invitation, each once, with the server of its standby.
func (d *Door) Unheard(visit func(terminal domain.TerminalID, standby domain.MachineID)) {
	c, now := &d.checks, d.now()
	c.mu.Lock()
	due := append(takeInvited(&c.prompt, now-checkAfter), takeInvited(&c.slow, now-slowCheckAfter)...)
	c.mu.Unlock()
	for _, i := range due {
		// At a door that is behind, it has most likely spoken, and lies unread.
		unheard := i.session.invitedAt.CompareAndSwap(int64(i.at), 0) && i.session.conn.caller().member.lag.Behind(now) == 0
		if standby := i.session.standbyAt.Load(); unheard && standby != 0 {
			i.session.checked.Store(true)
			visit(i.session.conn.caller().id, domain.MachineID(standby))
		}
	}
}

// takeInvited removes and returns those that were invited by a time.
func takeInvited(queue *[]invitedSession, by time.Duration) []invitedSession {
	n := sort.Search(len(*queue), func(i int) bool { return (*queue)[i].at > by })
	taken := slices.Clone((*queue)[:n])
	*queue = slices.Delete(*queue, 0, n)
	return taken
}

// Check asks a terminal that stands by here to ping its stream at another server.
func (d *Door) Check(terminal domain.TerminalID, at domain.MachineID) {
	c := d.caller(terminal)
	if c == nil {
		return
	}
	for _, s := range c.allSessions() {
		d.standbys.mu.Lock()
		_, standsBy := d.standbys.waiting[at][s]
		d.standbys.mu.Unlock()
		if standsBy {
			d.counts.checks.Add(1)
			s.out.post(func(m *mail) { m.check = true })
		}
	}
}
