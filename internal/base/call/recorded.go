package call

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Recorded are answers that an earlier cluster gave after the point of a restore, and that something has recorded.
type Recorded struct {
	Aborts []RecordedAbort
	Orders []RecordedOrder
	Draws  []RecordedDraw
}

// A RecordedAbort is an id that aborted, and that nothing has as committed.
type RecordedAbort struct {
	ID domain.PaymentID
	// These are as in its outcome.
	Reason      domain.Code
	DeclineCode domain.DeclineCode
	Culprit     domain.TerminalID
	Account     domain.AccountID
	// Terms is nil if none are recorded. Drawn, which is as in its detail, is then zero.
	Terms *domain.Terms
	Drawn int64
	// DrawnOn says that it is a hold whose draws were lost too, and need it in order to be made again.
	DrawnOn bool
	// Draws is how many of those are recorded, and have yet to be made. With none, they used it up, and any lost id may be one.
	Draws uint32
}

// Outcome returns the answer that was given.
func (a *RecordedAbort) Outcome() domain.Outcome {
	return domain.Outcome{State: domain.Aborted, Reason: a.Reason, DeclineCode: a.DeclineCode, Culprit: a.Culprit, Account: a.Account}
}

// A RecordedDraw committed or was authorised, on a hold that is DrawnOn.
type RecordedDraw struct {
	ID    domain.PaymentID
	Debit int64
	Raise bool
}

// DrawOf returns what is recorded of a draw.
func DrawOf(id domain.PaymentID, t *domain.Terms) RecordedDraw {
	d := RecordedDraw{ID: id.Unlabelled(), Raise: t.Authorisation()}
	for _, leg := range t.Legs {
		d.Debit -= min(leg.Amount, 0)
	}
	return d
}

// A RecordedOrder is an id that paid, or was authorised to pay, a reference that is paid only once to an account.
type RecordedOrder struct {
	ID      domain.PaymentID
	Account domain.AccountID
	// From is when it had the order, at the latest, or zero if that is not known.
	From domain.WallTime
}

func (r *Recorded) Fields(c *codec.Coder) {
	codec.Slice(c, &r.Aborts)
	codec.Slice(c, &r.Orders)
	codec.Slice(c, &r.Draws)
}

func (a *RecordedAbort) Fields(c *codec.Coder) {
	a.ID.Fields(c)
	codec.Uint(c, &a.Reason)
	a.DeclineCode.Fields(c)
	a.Culprit.Fields(c)
	codec.Uint(c, &a.Account)
	codec.Optional(c, &a.Terms)
	codec.Int(c, &a.Drawn)
	c.Bool(&a.DrawnOn)
	codec.Uint(c, &a.Draws)
}

func (d *RecordedDraw) Fields(c *codec.Coder) {
	d.ID.Fields(c)
	codec.Int(c, &d.Debit)
	c.Bool(&d.Raise)
}

func (o *RecordedOrder) Fields(c *codec.Coder) {
	o.ID.Fields(c)
	codec.Uint(c, &o.Account)
	codec.Int(c, &o.From)
}

// Statement returns what a warrant for the call says. Without recorded answers, every release can read it.
func (r *Activate) Statement() []byte {
	c := codec.Writer(nil)
	if r.Recorded != nil {
		c.Version = version.Fourth
	}
	r.Fields(c)
	return c.Buffer()
}

// ReadStatement undoes Statement.
func (r *Activate) ReadStatement(statement []byte) error {
	if codec.Decode(statement, r) == nil {
		return nil
	}
	c := codec.Reader(statement)
	c.Version = version.Fourth
	return c.All(r)
}
