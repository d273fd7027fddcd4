package domain

import (
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A Code says why a request had no result or a payment aborted. The numbers are
// those of the public API, which explains them.
type Code uint8

// The codes.
const (
	OK Code = iota
	Unavailable
	Overloaded
	Quota
	Malformed
	Unbalanced
	BadAmount
	TooLarge
	NotPermitted
	Revoked
	IDReused
	NotFound
	WrongDigest
	AccountExists
	UnknownAccount
	WrongCurrency
	InsufficientFunds
	Declined
	TimedOut
	Cancelled
	Recalled
	StaleToken
	NotHolder
	Busy
	QueueFull
	NotWaiting
	VersionConflict
	StaleSerial
	Expired
	Lost
	IDAhead
	DiskFull
	AccountFrozen
	AccountClosed
	Confined
	Suspended
	VoterBehind
	NotRefundable
	ExcessRefund
	OverLimit
	RequirementUnmet
	NotHeld
	Drawn
	DuplicateReference
)

var codeNames = [...]string{
	"ok", "unavailable", "overloaded", "quota", "malformed", "unbalanced", "bad_amount", "too_large",
	"not_permitted", "revoked", "id_reused", "not_found", "wrong_digest", "account_exists",
	"unknown_account", "wrong_currency", "insufficient_funds", "declined", "timed_out", "cancelled",
	"recalled", "stale_token", "not_holder", "busy", "queue_full", "not_waiting", "version_conflict",
	"stale_serial", "expired", "lost", "id_ahead", "disk_full",
	"account_frozen", "account_closed", "confined", "suspended", "voter_behind",
	"not_refundable", "excess_refund", "over_limit", "requirement_unmet", "not_held", "drawn", "duplicate_reference",
}

func (c Code) String() string { return codeNames[c] }

// ParseCode undoes String.
func ParseCode(name string) (Code, error) {
	for c, known := range codeNames {
		if known == name {
			return Code(c), nil
		}
	}
	return OK, fmt.Errorf("%q is no reason", name)
}

// A Problem is the answer to a request that has no result.
type Problem struct {
	// Unknown means that the attempt may have had effect. Otherwise it certainly had none.
	Unknown    bool
	Reason     Code
	Message    string // the facts, and what to do
	RetryAfter time.Duration
	// FromShard is set at the door, on an Unavailable that a shard's leader gave.
	FromShard bool
	// WillRecall is set at the door, on an Unavailable whose stream will be told when to ask again.
	WillRecall bool
	// Current is the present version, or the highest serial that is refused.
	Current uint64
	// Unless is set on a NotFound for a payment that has committed. It lists the payment's accounts, since whoever
	// may read one of them may read the payment, and only their own shards can say. No caller is ever given it.
	Unless []AccountID
}

// OutageRetry is how long new work should stay away from a shard that has been out for a time.
// Callers gather all through an outage, and at a steady pace their retries would swamp the healthy shards.
func OutageRetry(out time.Duration) time.Duration { return min(out/4, 3*time.Second) }

// Refuse returns the problem of an attempt that had no effect.
func Refuse(code Code, format string, args ...any) *Problem {
	return &Problem{Reason: code, Message: fmt.Sprintf(format, args...)}
}

// After sets how long the caller should wait before it asks again.
func (p *Problem) After(d time.Duration) *Problem {
	p.RetryAfter = d
	return p
}

// At says which version or serial the caller should go on from.
func (p *Problem) At(current uint64) *Problem {
	p.Current = current
	return p
}

// InDoubt returns the same problem for an attempt that may have had effect.
func (p Problem) InDoubt() *Problem {
	p.Unknown = true
	return &p
}

func (p *Problem) Error() string { return p.Reason.String() + ": " + p.Message }

func (p *Problem) Fields(c *codec.Coder) {
	c.Bool(&p.Unknown)
	codec.Uint(c, &p.Reason)
	c.String(&p.Message)
	codec.Int(c, &p.RetryAfter)
	codec.Uint(c, &p.Current)
	codec.Uints(c, &p.Unless)
}

// NotYourAccount is the answer to a member that may not use an account, whether or not it exists.
func NotYourAccount(account AccountID, member MemberID) *Problem {
	return Refuse(NotPermitted, "account %d is not member %d's, or does not exist: check the number, or ask its owner to add you as a delegate", account, member)
}
