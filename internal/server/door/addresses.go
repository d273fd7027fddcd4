package door

import (
	"hash/maphash"
	"strings"
)

var addressSeed = maphash.MakeSeed()

// hashAddresses lets a session remember a list without keeping it.
func hashAddresses(addresses []string) uint64 {
	return maphash.String(addressSeed, strings.Join(addresses, " "))
}

// tellAddresses sends another welcome on each stream whose last had other addresses. Otherwise: every
// server is moved in turn; a terminal stays at the last until that stops; it knows only dead addresses.
func (d *Door) tellAddresses() {
	current := hashAddresses(d.Addresses())
	for _, c := range d.allCallers() {
		for _, s := range c.allSessions() {
			if s.addressesTold.Load() != current {
				s.welcomeAgain()
			}
		}
	}
}

func (s *session) welcomeAgain() {
	w := s.door.welcome(s.conn.caller().id)
	s.out.post(func(m *mail) {
		if m.welcome == nil {
			m.welcome = w
		}
		m.welcome.Servers = w.Servers // a first welcome that is still unsent keeps the rest
		s.addressesTold.Store(hashAddresses(w.Servers))
	})
}
