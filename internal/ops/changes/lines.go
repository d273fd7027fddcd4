package changes

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// The kinds of line.
const (
	Payment  = "payment"
	Account  = "account"
	Undone   = "undone"
	Progress = "progress"
	// One of these begins each restatement.
	Start   = "start"
	Restore = "restore"
	Gap     = "gap"
)

// A Line is one of the stream, as docs/changes.md describes it. Every number that may pass 2^53 is a string.
type Line struct {
	// Cursor comes first, so that it can be found without parsing.
	Cursor   string    `json:"cursor"`
	Kind     string    `json:"kind"`
	At       time.Time `json:"at,omitzero"`
	Restated bool      `json:"restated,omitempty"`

	ID          string           `json:"id,omitempty"`
	State       string           `json:"state,omitempty"`
	Reason      string           `json:"reason,omitempty"`
	DeclineCode string           `json:"decline_code,omitempty"`
	Culprit     string           `json:"culprit,omitempty"`
	Account     domain.AccountID `json:"account,omitempty,string"`
	Owner       domain.MemberID  `json:"owner,omitempty"`
	Period      domain.Period    `json:"period,omitempty"`
	// Invariant: over any stream that begins with a start, and up to any line of progress, these sum to the balances.
	Posted []Leg  `json:"posted,omitempty"`
	Terms  *Terms `json:"terms,omitempty"`
}

// A Leg is one of the terms, or what was posted.
type Leg struct {
	Account  domain.AccountID `json:"account,string"`
	Amount   int64            `json:"amount,string"`
	Currency string           `json:"currency"`
	Signer   string           `json:"signer,omitempty"`
}

// Terms are a payment's.
type Terms struct {
	Proposer        string   `json:"proposer"`
	Legs            []Leg    `json:"legs"`
	Voters          []string `json:"voters,omitempty"`
	Fences          []Fence  `json:"fences,omitempty"`
	Memo            string   `json:"memo,omitempty"`
	Details         []byte   `json:"details,omitempty"`
	Reference       string   `json:"reference,omitempty"`
	Refunds         string   `json:"refunds,omitempty"`
	DrawsOn         string   `json:"draws_on,omitempty"`
	VoteLater       bool     `json:"vote_later,omitempty"`
	VoteTimeoutMs   int64    `json:"vote_timeout_ms"`
	CaptureWithinMs int64    `json:"capture_within_ms,omitempty"`
	OnceWithinMs    int64    `json:"once_within_ms,omitempty"`
}

// A Fence is one of the terms.
type Fence struct {
	Resource string       `json:"resource"`
	Token    domain.Token `json:"token,string"`
	Holder   string       `json:"holder"`
}

func date(t domain.WallTime) time.Time { return time.Unix(0, int64(t)).UTC() }

func paymentLine(c shard.Change, at domain.WallTime) *Line {
	r := c.Record
	l := &Line{Kind: Payment, At: date(at), ID: r.ID.String(), State: c.State.String(), Period: c.Period, Terms: termsOf(&r.Terms)}
	switch c.State {
	case domain.Committed:
		for _, leg := range r.Posted() {
			l.Posted = append(l.Posted, Leg{Account: leg.Account, Amount: leg.Amount, Currency: leg.Currency.String()})
		}
	case domain.Aborted:
		l.State = r.Word()
		l.Reason = r.Reason.String()
		l.DeclineCode = r.DeclineCode.String()
		l.Culprit = nameOf(r.Culprit)
		l.Account = r.Account
	}
	return l
}

func nameOf(t domain.TerminalID) string {
	if t == 0 {
		return ""
	}
	return t.String()
}

func termsOf(t *domain.Terms) *Terms {
	if len(t.Legs) == 0 {
		return nil
	}
	purpose := t.Remittance.Purpose()
	out := &Terms{Proposer: t.Proposer.String(), Legs: make([]Leg, len(t.Legs)), Memo: t.Memo, Details: []byte(t.Details), Reference: purpose.Reference, VoteLater: t.VoteLater,
		VoteTimeoutMs: t.VoteTimeout.Milliseconds(), CaptureWithinMs: t.CaptureWithin.Milliseconds(), OnceWithinMs: purpose.OnceWithin.Milliseconds()}
	for i, leg := range t.Legs {
		out.Legs[i] = Leg{leg.Account, leg.Amount, leg.Currency.String(), nameOf(leg.Signer)}
	}
	for _, voter := range t.Voters {
		out.Voters = append(out.Voters, voter.String())
	}
	for _, fence := range t.Fences {
		out.Fences = append(out.Fences, Fence{fence.Resource.String(), fence.Token, fence.Holder.String()})
	}
	if purpose.Refunds != nil {
		out.Refunds = purpose.Refunds.String()
	}
	if purpose.DrawsOn != nil {
		out.DrawsOn = purpose.DrawsOn.String()
	}
	return out
}

// accountLine posts the opening balance even if that is zero, for the sake of its currency.
func accountLine(a *domain.Account) *Line {
	return &Line{Kind: Account, Account: a.ID, Owner: a.Owner, Posted: []Leg{{Account: a.ID, Amount: a.Opening, Currency: a.Currency.String()}}}
}

// undo turns a line into the one that takes it back.
func (l *Line) undo() *Line {
	l.Kind = Undone
	for i := range l.Posted {
		l.Posted[i].Amount = -l.Posted[i].Amount
	}
	return l
}

// A text is some whole lines.
type text struct{ bytes.Buffer }

func (t *text) add(c cursor, l *Line) {
	l.Cursor = c.String()
	_ = json.NewEncoder(t).Encode(l) // every Line can be encoded, and a buffer takes anything
}

// cursorIn returns that of a line, or nil if it is not one of ours.
func cursorIn(line []byte) []byte {
	rest, begins := bytes.CutPrefix(line, []byte(lineStart))
	cursor, _, ends := bytes.Cut(rest, []byte(`"`))
	if !begins || !ends {
		return nil
	}
	return cursor
}

const lineStart = `{"cursor":"`
