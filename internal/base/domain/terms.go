package domain

import (
	"crypto/sha256"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/printable"
)

// Terms are what a payment does and who must agree. They never change.
type Terms struct {
	Proposer    TerminalID // the caller, which Check fills in
	Legs        []Leg
	Fences      []Fence
	Voters      []TerminalID // besides signers and holders
	VoteTimeout time.Duration
	Memo        string
	// Details are any bytes. Unlike the remittance, no posting has them.
	Details    string
	Remittance Remittance
	VoteLater  bool // proposing is not the proposer's yes
	// CaptureWithin, unless it is zero, makes the payment an authorisation. It counts from when that is authorised.
	CaptureWithin time.Duration
}

// A Leg credits an account or, if its amount is negative, debits it.
type Leg struct {
	Account  AccountID
	Amount   int64
	Signer   TerminalID // of a debit
	Currency Currency
}

// Debit reports whether the leg takes money out.
func (l Leg) Debit() bool { return l.Amount < 0 }

// A Fence makes a payment conditional on a lease.
type Fence struct {
	Resource Resource
	Token    Token
	Holder   TerminalID
}

// A Digest stands for one id with one set of terms.
type Digest [sha256.Size]byte

var digestCoders = sync.Pool{New: func() any { return new(codec.Coder) }}

// Digest returns the digest of the terms under an id.
func (t *Terms) Digest(id PaymentID) Digest {
	c := digestCoders.Get().(*codec.Coder)
	defer digestCoders.Put(c)
	c.Reset(c.Buffer()[:0])
	id.Fields(c)
	t.Fields(c)
	if t.Details != "" { // which a coder with no version leaves out, so that other terms keep the digests of version 1
		c.String(&t.Details)
	}
	return sha256.Sum256(c.Buffer())
}

// Parties returns everyone who must say yes, once each, the proposer first.
func (t *Terms) Parties() []TerminalID { return t.PartiesIn(make([]TerminalID, 2)) }

// PartiesIn is Parties, but uses the memory of room if that is enough.
func (t *Terms) PartiesIn(room []TerminalID) []TerminalID {
	parties := append(room[:0], t.Proposer)
	add := func(party TerminalID) {
		if party != 0 && !slices.Contains(parties, party) {
			parties = append(parties, party)
		}
	}
	for _, leg := range t.Legs {
		add(leg.Signer)
	}
	for _, fence := range t.Fences {
		add(fence.Holder)
	}
	for _, voter := range t.Voters {
		add(voter)
	}
	return parties
}

// NamesMembers reports whether any signer or voter is a whole member.
func (t *Terms) NamesMembers() bool {
	for i := range t.Legs {
		if t.Legs[i].Signer.WholeMember() {
			return true
		}
	}
	return slices.ContainsFunc(t.Voters, TerminalID.WholeMember)
}

// Repeats reports whether the terms ask for the same as the first that came under their id.
// Another of the member's terminals may have sent them, and so be their signer or holder by default.
func (t *Terms) Repeats(first *Terms) bool {
	sameRole := func(mine, its TerminalID) bool { return mine == its || mine == t.Proposer && its == first.Proposer }
	sameLeg := func(a, b Leg) bool {
		return a.Account == b.Account && a.Amount == b.Amount && a.Currency == b.Currency && sameRole(a.Signer, b.Signer)
	}
	sameFence := func(a, b Fence) bool {
		return a.Resource == b.Resource && a.Token == b.Token && sameRole(a.Holder, b.Holder)
	}
	if !slices.EqualFunc(t.Legs, first.Legs, sameLeg) || !slices.EqualFunc(t.Fences, first.Fences, sameFence) {
		return false
	}
	// The digest compares all the other fields, so that none can be forgotten here.
	rest := *t
	rest.Proposer = first.Proposer
	rest.Legs = first.Legs
	rest.Fences = first.Fences
	if t.Remittance != first.Remittance && t.Remittance.unlabelled() == first.Remittance.unlabelled() {
		rest.Remittance = first.Remittance
	}
	return rest.Digest(PaymentID{}) == first.Digest(PaymentID{})
}

// Check fills in defaults, and refuses terms that no state could make good.
func (t *Terms) Check(proposer TerminalID) *Problem {
	switch {
	case len(t.Legs) < 2 && !t.Reservation():
		return Refuse(Malformed, "a payment needs at least 2 legs and this has %d: add a debit and a credit", len(t.Legs))
	case len(t.Legs) > MaxLegs:
		return Refuse(TooLarge, "%d legs, and the most is %d: split the payment", len(t.Legs), MaxLegs)
	case len(t.Voters) > MaxVoters:
		return Refuse(TooLarge, "%d further voters: name at most %d", len(t.Voters), MaxVoters)
	case len(t.Fences) > MaxFences:
		return Refuse(TooLarge, "%d fences: use at most %d", len(t.Fences), MaxFences)
	case len(t.Memo) > MaxMemo:
		return Refuse(TooLarge, "a memo of %d bytes: shorten it to %d", len(t.Memo), MaxMemo)
	case len(t.Details) > MaxDetails:
		return Refuse(TooLarge, "details of %d bytes: shorten them to %d", len(t.Details), MaxDetails)
	}
	t.Proposer = proposer
	if t.VoteTimeout <= 0 {
		t.VoteTimeout = DefaultVoteTimeout
	}
	if p := t.Remittance.check(); p != nil {
		return p
	}
	if p := t.checkLegs(proposer); p != nil {
		return p
	}
	if p := t.checkAuthorisation(); p != nil {
		return p
	}
	if p := t.checkDraw(); p != nil {
		return p
	}
	if p := t.checkFences(proposer); p != nil {
		return p
	}
	for _, party := range append(t.PartiesIn(make([]TerminalID, 0, 8)), t.Voters...) {
		if party.Member() == 0 {
			return Refuse(Malformed, "%s cannot be a party: name a member, numbered from 1, or one of its terminals", party)
		}
	}
	return nil
}

func (t *Terms) checkLegs(proposer TerminalID) *Problem {
	for i := range t.Legs {
		leg := &t.Legs[i]
		switch {
		case leg.Account == 0:
			return Refuse(Malformed, "leg %d has no account: accounts are numbered from 1", i+1)
		case leg.Amount == 0 || leg.Amount == math.MinInt64:
			return Refuse(BadAmount, "leg %d has amount %d: use 1 to 2^63-1, or its negative for a debit", i+1, leg.Amount)
		case !leg.Currency.Valid():
			return Refuse(Malformed, "leg %d has no valid currency: use three capital letters", i+1)
		case !leg.Debit() && leg.Signer != 0:
			return Refuse(Malformed, "leg %d is a credit with a signer: name %s as a voter instead", i+1, leg.Signer)
		case slices.ContainsFunc(t.Legs[:i], func(l Leg) bool { return l.Account == leg.Account }):
			return Refuse(Malformed, "account %d has two legs: net them into one", leg.Account)
		case leg.Debit() && leg.Signer == 0:
			leg.Signer = proposer
		}
	}
	for _, leg := range t.Legs {
		var sum Sum // 128 bits, so that amounts cannot balance by wrapping round
		for _, other := range t.Legs {
			if other.Currency == leg.Currency {
				sum = sum.Plus(SumOf(other.Amount))
			}
		}
		if sum != (Sum{}) && !t.Reservation() { // which never commits
			return Refuse(Unbalanced, "the %s legs sum to %s: make debits and credits equal in each currency", leg.Currency, sum)
		}
	}
	return nil
}

func (t *Terms) checkFences(proposer TerminalID) *Problem {
	for i := range t.Fences {
		fence := &t.Fences[i]
		if fence.Holder == 0 {
			fence.Holder = proposer
		}
		if fence.Holder.WholeMember() {
			return Refuse(Malformed, "member %d cannot hold a lease as a whole: name the terminal that holds it", fence.Holder.Member())
		}
		if p := fence.Resource.Check(proposer); p != nil {
			return p
		}
		if slices.ContainsFunc(t.Fences[:i], func(f Fence) bool { return f.Resource == fence.Resource }) {
			return Refuse(Malformed, "%s has two fences: keep one", fence.Resource)
		}
		for _, leg := range t.Legs {
			if leg.Account == fence.Resource.Account && leg.Debit() && leg.Signer != fence.Holder {
				return Refuse(NotHolder, "the debit of fenced account %d is signed by %s: make the holder, %s, its signer",
					leg.Account, leg.Signer, fence.Holder)
			}
		}
	}
	return nil
}

// Check fills in a name's owner, and refuses a resource that is not one.
func (r *Resource) Check(caller TerminalID) *Problem {
	switch {
	case (r.Account == 0) == (r.Name == ""), r.Account != 0 && r.Owner != 0:
		return Refuse(Malformed, "a resource is an account, or a name with its owner: give exactly one")
	case len(r.Name) > MaxName:
		return Refuse(TooLarge, "a name of %d bytes: shorten it to %d", len(r.Name), MaxName)
	case !printable.Line(r.Name): // so names are safe in any message, log or screen
		return Refuse(Malformed, "the name %q has a character that cannot be printed: use letters, digits, marks, symbols and plain spaces", r.Name)
	case r.Name != "" && r.Owner == 0 && caller.Operator():
		return Refuse(Malformed, "operators own no names: say which member owns %q", r.Name)
	case r.Name != "" && r.Owner == 0:
		r.Owner = caller.Member()
	}
	return nil
}
