package domain

import (
	"cmp"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A Day is one of the id clock's. It begins at midnight UTC, unless a wall clock has taken the id clock ahead.
type Day uint32

// Day returns the day that a time is in.
func (t IDTime) Day() Day { return Day(t.Millis() / (24 * time.Hour).Milliseconds()) }

// A DailyLimit is the most that an account's debits may come to in a day. Zero is no limit.
type DailyLimit struct {
	Amount  int64
	Version Revision
}

// DailyLimits are an account's. Its owner and the operators each have their own, so that neither can undo the other's.
type DailyLimits struct{ Owners, Operators DailyLimit }

// Of returns the limit that a caller sets.
func (l *DailyLimits) Of(caller TerminalID) *DailyLimit {
	if caller.Operator() {
		return &l.Operators
	}
	return &l.Owners
}

// InEffect returns the lower of those that are set, or zero.
func (l *DailyLimits) InEffect() int64 {
	return cmp.Or(min(l.Owners.Amount, l.Operators.Amount), l.Owners.Amount, l.Operators.Amount)
}

func (l *DailyLimits) Fields(c *codec.Coder) {
	codec.Int(c, &l.Owners.Amount)
	codec.Uint(c, &l.Owners.Version)
	codec.Int(c, &l.Operators.Amount)
	codec.Uint(c, &l.Operators.Version)
}
