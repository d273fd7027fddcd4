package workload

import (
	"math"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Every account is opened alike, with more than any run can spend.
const (
	Currency       = "EUR"
	OpeningBalance = 1_000_000_000_000_000
)

// A Party numbers a gateway or a terminal, from 0. Gateways come first.
type Party int32

// Parties returns the number of gateways and terminals.
func (s *Size) Parties() int { return s.Gateways + s.Terminals }

// IsGateway reports whether the party is a gateway.
func (s *Size) IsGateway(p Party) bool { return int(p) < s.Gateways }

// Terminal returns a party's identity. Parties are dealt to the members in turn.
func (s *Size) Terminal(p Party) domain.TerminalID {
	return domain.Terminal(domain.MemberID(int(p)%s.Members+1), uint32(int(p)/s.Members+1))
}

// Party returns the party with an identity, if the workload has it.
func (s *Size) Party(t domain.TerminalID) (Party, bool) {
	member, number := int(t.Member()), int(t.Number())
	p := (number-1)*s.Members + member - 1
	return Party(p), member >= 1 && member <= s.Members && number >= 1 && p < s.Parties()
}

// partyOf draws one of a member's gateways or terminals. Members count from 0 here.
func (s *Size) partyOf(member int, gateway bool, d *rng) Party {
	from, to := s.Gateways, s.Parties()
	if gateway {
		from, to = 0, s.Gateways
	}
	first := from + (member-from%s.Members+s.Members)%s.Members
	return Party(first + s.Members*d.below((to-first+s.Members-1)/s.Members))
}

// A Run is one member's accounts, which are numbered consecutively.
type Run struct {
	Owner domain.MemberID
	First domain.AccountID
	Count int
}

// Runs returns every account, in one run for each member.
func (s *Size) Runs() []Run {
	runs := make([]Run, s.Members)
	for m := range runs {
		runs[m] = Run{domain.MemberID(m + 1), s.firstAccount(m), int(s.firstAccount(m+1) - s.firstAccount(m))}
	}
	return runs
}

func (s *Size) firstAccount(member int) domain.AccountID {
	return domain.AccountID(s.FirstAccount + member*(s.Accounts/s.Members) + min(member, s.Accounts%s.Members))
}

// A place is an account's position in the order: fees, merchants from the
// busiest, businesses from the busiest, personal accounts. Places are dealt to
// the members in turn, so that no member has all the busy accounts.
type place int

const feePlace place = 0

func (s *Size) merchant(rank int) place { return place(1 + rank) }
func (s *Size) business(rank int) place { return place(1 + s.Merchants + rank) }
func (s *Size) personal(rank int) place { return place(1 + s.Merchants + s.Businesses + rank) }
func (s *Size) personals() int          { return s.Accounts - int(s.personal(0)) }
func (s *Size) owner(p place) int       { return int(p) % s.Members }

func (s *Size) account(p place) domain.AccountID {
	return s.firstAccount(s.owner(p)) + domain.AccountID(int(p)/s.Members)
}

// Lie returns how a party behaves until it is told otherwise.
//
// The parties are cut into stretches with one liar each, at a random spot, and
// the stretches take the lies in turn. So even a small workload has its share of each.
func (w *Workload) Lie(p Party) Lie {
	i, share := int(p), w.Liars.Gateways
	if !w.Size.IsGateway(p) {
		i -= w.Size.Gateways
		share = w.Liars.Terminals
	}
	if share == 0 {
		return Honest
	}
	start := func(stretch int) int { return int(math.Ceil(float64(stretch)/share - 1e-9)) }
	stretch := int(float64(i)*share + 1e-9*share)
	d := rng(w.Seed).with(liars).with(uint64(stretch))
	if i != start(stretch)+d.below(start(stretch+1)-start(stretch)) {
		return Honest
	}
	return w.Liars.Lies[stretch%len(w.Liars.Lies)]
}

// IsImpolite reports whether a party ignores the window and every retry hint.
func (w *Workload) IsImpolite(p Party) bool {
	d := rng(w.Seed).with(manners).with(uint64(p))
	return d.chance(w.Impolite)
}
