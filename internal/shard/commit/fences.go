package commit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// This is the participant as the leases see it.

// maxTies bounds the pins and blocked debits, and is shared out by proposing
// member. One entry recalls or unblocks all that are tied to a lease, so this also
// bounds how long that entry takes.
const maxTies = 32_768

// Pinned reports whether a payment fenced by the token may yet land somewhere.
func (s *Participant) Pinned(token domain.Token) bool { return len(s.pins[token]) > 0 }

// Recall asks the coordinators to abort the payments fenced by a token whose lease has ended.
func (s *Participant) Recall(token domain.Token) {
	for _, p := range s.pins[token] {
		s.reject(p, domain.Recalled, 0)
	}
}

// Blocked returns how many debits wait for an account's lease to end.
func (s *Participant) Blocked(account domain.AccountID) int { return len(s.blocked[account]) }

// Unblock prepares the debits that waited for an account's lease to end, in order.
//
// A shard that recalls cannot tell whether they are still allowed, so they wait on. Nor may it reject
// them: its lost disks may have prepared them, and their payments may have committed.
func (s *Participant) Unblock(account domain.AccountID) {
	if s.Recalling() {
		return
	}
	for _, p := range s.blocked[account] {
		i := p.leg(account)
		p.waiting &^= 1 << i
		s.ties.Add(p.ID.Member(), -1)
		s.dirty.Touch(p)
		if s.hold(p, i) {
			s.answerIfPrepared(p)
		}
	}
	delete(s.blocked, account)
}

// UnblockUnleased prepares the debits whose leases ended while the shard recalled. Those of an account that has been leased again wait for that lease.
func (s *Participant) UnblockUnleased() {
	for _, account := range slices.Sorted(maps.Keys(s.blocked)) {
		if !s.Leases.Leased(account) {
			s.Unblock(account)
		}
	}
}

// mayTie rejects a part whose member has its share of ties.
func (s *Participant) mayTie(p *part) bool {
	admitted := s.ties.Admits(p.ID.Member(), maxTies)
	if !admitted {
		s.reject(p, domain.Overloaded, 0)
	}
	return admitted
}

// tie puts a part on a list of pins or of blocked debits.
func tie[K comparable](s *Participant, lists map[K][]*part, key K, p *part) {
	s.ties.Add(p.ID.Member(), 1)
	lists[key] = append(lists[key], p)
}

// untie takes a part off its list, and reports whether that emptied it.
func untie[K comparable](s *Participant, lists map[K][]*part, key K, p *part) (emptied bool) {
	s.ties.Add(p.ID.Member(), -1)
	list := lists[key]
	if len(list) == 1 {
		delete(lists, key)
		return true
	}
	i, _ := slices.BinarySearchFunc(list, p, func(a, b *part) int { return cmp.Compare(a.arrival, b.arrival) })
	if i == 0 { // the usual case, which must not cost the list's length
		list[0] = nil
		lists[key] = list[1:]
	} else {
		lists[key] = slices.Delete(list, i, i+1)
	}
	return false
}
