package domain

import "time"

// These are what callers are shown. The public API documents their fields.

// A State is how far a payment has come.
type State uint8

// The states, numbered as in the public API.
const (
	Pending State = iota + 1
	Committed
	Aborted
	// Authorised comes between pending and the outcome, and only for an authorisation.
	Authorised
)

func (s State) String() string {
	return [...]string{"", "pending", "committed", "aborted", "authorised"}[s]
}

// Final reports whether the state is an outcome.
func (s State) Final() bool { return s == Committed || s == Aborted }

// An Outcome is a payment's state and, if it aborted, why.
type Outcome struct {
	State  State
	Reason Code
	// DeclineCode is zero unless the reason is Declined.
	DeclineCode DeclineCode
	Culprit     TerminalID
	Account     AccountID
	// Captured is what the payer of a committed authorisation was charged. For any other payment it is zero.
	Captured int64
}

// Word names the state, for an export. A payment that ended as lost moved no money since the restore, but may have before.
func (o Outcome) Word() string {
	if o.Reason == Lost {
		return Lost.String()
	}
	return o.State.String()
}

// A Payment is what a coordinator knows of one.
type Payment struct {
	ID PaymentID
	Outcome
	// Digest is that of its terms, or zero if it has none. It tells a caller that follows an id whether the id has since been given others.
	Digest Digest
	Detail *PaymentDetail
}

// A PaymentDetail says what a payment is and what it waits for.
type PaymentDetail struct {
	Terms         Terms // without legs if the id was cancelled before it was proposed
	Digest        Digest
	AwaitedVoters []TerminalID
	AwaitedShards []ShardID
	CastBy        []TerminalID // the gateways that have cast their members' votes
	PaymentTimes
	// Undrawn is how much an authorisation has left for draws, while it is authorised.
	Undrawn int64
	// Drawn is, for one that has aborted since version 4, how much other payments took out of it, and captures out of those that it replaced.
	Drawn int64
	// FromVersion1 says that it may have refunds from version 1, which nothing counted.
	FromVersion1 bool
}

// PaymentTimes are for people; the zero time has not come.
type PaymentTimes struct {
	Proposed, Deadline, Decided, Settled WallTime
}

// OpenFor returns the time from a committed payment's proposal to its last posting.
func (t PaymentTimes) OpenFor() time.Duration {
	return time.Duration(max(t.Decided, t.Settled, t.Proposed) - t.Proposed)
}

// An Invitation asks a voter for its vote.
type Invitation struct {
	ID        PaymentID
	Terms     Terms
	Digest    Digest
	Remaining time.Duration
	// AsOf is the time of the last entry that the inviting leader had applied. By then the vote had not been logged.
	AsOf IDTime
	// ForMember means that the vote which is asked for is the member's.
	ForMember bool
}

// Preview reports whether it only shows terms that have yet to be replicated, and asks for no vote.
func (i *Invitation) Preview() bool { return i.Digest == Digest{} }

// Listening is what a terminal listens for, besides its own invitations and outcomes.
type Listening struct{ ForMember, Previews bool }

// Evidence is kept against a terminal that contradicted itself.
type Evidence struct {
	Terminal                 TerminalID
	DoubleVotes, DoubleTerms uint64
	LastPayment              PaymentID
	LastAt                   WallTime
}

// AccountSettings are what an account is opened with.
type AccountSettings struct {
	Owner    MemberID
	Currency Currency
	Floor    int64
	Opening  int64
}

// An AccountRun is Count accounts with consecutive numbers and the same settings.
type AccountRun struct {
	First AccountID
	Count uint32
	AccountSettings
	Delegates []MemberID
}

// An Account is one account's settings and money. Its floor is the present one.
type Account struct {
	ID AccountID
	AccountSettings
	Delegates               []MemberID
	DelegatesVersion        Revision
	Balance, Held, Incoming Sum
	// Closed is for good. An account that is closed is closing too.
	Frozen, Closing, Closed bool
	ControlsVersion         Revision
	// Guarded means that only its owner's and delegates' authorisations may credit it.
	Guarded      bool
	GuardVersion Revision
	// Screened means that its owner must propose, or vote on, any payment that credits it.
	Screened         bool
	ScreeningVersion Revision

	DailyLimits DailyLimits
	// SpentToday is what has counted towards them. It is zero while there are none.
	SpentToday int64
}

// Controls are what an operator can change about an account.
type Controls struct {
	Frozen  bool // it takes no new debit
	Closing bool // it takes no new credit, and closes once it is empty
	Floor   int64
}

// Controls returns the present ones.
func (a *Account) Controls() Controls { return Controls{a.Frozen, a.Closing, a.Floor} }

// Available returns the balance less what is held.
func (a *Account) Available() Sum { return a.Balance.Minus(a.Held) }

// A Posting is one committed leg, or an opening balance.
type Posting struct {
	Number     uint64     // on its shard, from 1
	Previous   uint64     // the number of the account's posting before this one, or 0
	Payment    PaymentID  // zero for an opening balance
	Remittance Remittance // the payment's
	Act        uint64     // for an opening balance, the number of the operator's act; otherwise 0
	Account    AccountID
	Owner      MemberID // the account's
	Amount     int64
	Currency   Currency
	Period     Period // the payment's; zero for an opening balance
	Balance    Sum
	At         WallTime
	// SetBack is how far At is before the latest date of the shard's earlier postings. It is zero unless a clock was set back.
	SetBack time.Duration
}

// Postings are a page from one shard.
type Postings struct {
	Shard    ShardID
	Postings []Posting
	Cursor   uint64 // for the next request
	More     bool
}

// Accounts are a page of a list.
type Accounts struct {
	Accounts []Account
	// If there is More, the next page begins at this shard, after so many of its accounts.
	More  bool
	Shard ShardID
	After uint64
	// Splits is how many the list allows for. After another, it must begin again.
	Splits int
}

// Holds are a page of a list of the payments that are authorised.
type Holds struct {
	Holds []Payment
	// If there is More, the next page begins at this shard, after so many payments had arrived there.
	More   bool
	Shard  ShardID
	After  uint64
	Splits int // as in Accounts
}

// A Lease is the right to one slot of a resource.
type Lease struct {
	Resource Resource
	Holder   TerminalID
	Token    Token
	Slot     uint32
	// ValidFor is the expiry less the lease time at which this attempt was
	// stamped. The holder adds it to the time at which it sent this attempt.
	ValidFor time.Duration
}

// A Standing is a ticket's lease, or else its place in the queue.
type Standing struct {
	Lease    *Lease
	Position uint32
}

// Released says whether there was a lease or a wait to end.
type Released struct{ Ended bool }

// A ResourceState is a resource's holders and queue.
type ResourceState struct {
	Resource                 Resource
	Version                  Revision      // of the declaration
	MaxHold                  time.Duration // as declared: zero for the cluster's
	NewestToken              Token         // among the holders
	Slots                    uint32
	SharedWith               []MemberID
	Holders                  []Lease
	Waiters                  []TerminalID
	HolderCount, WaiterCount uint32
	Draining, BlockedDebits  uint32
}

// A Value is the small piece of data that a resource can carry.
type Value struct {
	Version uint64
	Token   Token
	Data    []byte
	Deleted bool
}

// A Cell is one of a resource's places for a value. Zero is the resource's own, and each slot has another.
type Cell uint32

// CellOf returns a slot's cell. One beyond any pool's slots stays beyond them.
func CellOf(slot uint32) Cell { return Cell(min(slot, MaxSlots)) + 1 }

// A Survey is what a shard is working on.
type Survey struct {
	Open      []Payment
	Contended []ResourceState
	Evidence  []Evidence
	// AwaitsActivation means that it has been restored, and not activated since.
	AwaitsActivation bool
	// ActivationBegun means that it awaits an activation whose first step has reached it.
	ActivationBegun bool
	// AllEvidence is as in the request.
	AllEvidence bool
}

// A CutNumber is that of the last cut of which a shard has taken its part, or 0.
type CutNumber struct{ Number uint64 }

// Done is the answer to a request that has nothing to report.
type Done struct{}
