package door

import (
	"hash/maphash"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var addressSeed = maphash.MakeSeed()

// hashAddresses lets a session remember a list without keeping it.
func hashAddresses(addresses []string) uint64 {
	return maphash.String(addressSeed, strings.Join(addresses, " "))
}

// tellAddresses sends another welcome on each stream whose last had other addresses. Otherwise: every
// server is moved in turn; a terminal stays at the last until that stops; it knows only dead addresses.
// It also sends one to each terminal that has yet to hear of a withdrawal.
func (d *Door) tellAddresses(callers []*caller) {
	forTerminals, forOperators, trust := hashAddresses(d.Addresses(false)), hashAddresses(d.Addresses(true)), d.Keys.Trust()
	for _, c := range callers {
		current := forTerminals
		if c.id.Operator() {
			current = forOperators
		}
		for _, s := range c.allSessions() {
			if s.addressesTold.Load() != current || s.withdrawalsKnown.Load() < trust.Withdrawals() {
				s.welcomeAgain(trust)
			}
		}
	}
}

func (s *session) welcomeAgain(trust *identity.Trust) {
	w := s.door.welcome(s.conn.caller().id)
	s.out.post(func(m *mail) {
		if m.welcome == nil {
			m.welcome = w
		}
		m.welcome.Servers = w.Servers // a first welcome that is still unsent keeps the rest
		m.welcome.Standbys = w.Standbys
		s.addressesTold.Store(hashAddresses(w.Servers))
		s.addWithdrawals(m.welcome, trust)
	})
}

func (s *session) addWithdrawals(w *pb.Welcome, trust *identity.Trust) {
	if s.withdrawalsKnown.Load() < trust.Withdrawals() {
		s.withdrawalsKnown.Store(trust.Withdrawals())
		text, signatures := trust.Proof()
		w.Withdrawals = &pb.Withdrawals{Text: text, Signatures: signatures}
	}
}
