package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

// explainWithin bounds the question that follows an abort. The outcome is known without it.
const explainWithin = 2 * time.Second

// withDraws returns a payment as it is to be shown, and what can be said of its money if it has aborted.
// A hold that was captured in parts aborts, and only its detail tells it from one that was never touched.
func (r *run) withDraws(p client.Payment) (_ client.Payment, moved string) {
	detail := p.Detail
	if p.State == client.Aborted && detail == nil {
		ctx, cancel := context.WithTimeout(r.ctx, explainWithin)
		defer cancel()
		if explained, err := r.Explain(ctx, p.ID); err == nil && explained.State == client.Aborted {
			detail = explained.Detail
		}
	}
	switch {
	case detail != nil && detail.Drawn != 0:
		p.Detail = detail
		return p, "but " + drawn(detail)
	case detail != nil && !mayBeHold(detail):
		return p, "and no money moved"
	}
	return p, "and no money moved under this id"
}

// mayBeHold is also true of an abort that has no terms, as one that a restore has bound may not.
func mayBeHold(d *client.Detail) bool { return d.Terms.CaptureWithin != 0 || len(d.Terms.Legs) == 0 }

// drawn is for a hold whose Drawn is not zero.
func drawn(hold *client.Detail) string {
	currency := hold.Terms.Legs[0].Currency
	return fmt.Sprintf("payments with other ids drew %s on it", money(hold.Drawn, currency))
}

// printState prints a payment, and succeeds whatever its state.
func (r *run) printState(p client.Payment) error {
	p, _ = r.withDraws(p)
	return r.say(p, "%s", headline(p))
}

// printWanting prints a payment, and fails if it has the other outcome. An abort that is wanted has been asked for, so anything else fails.
func (r *run) printWanting(p client.Payment, wanted client.State) error {
	p, moved := r.withDraws(p)
	err := r.say(p, "%s", headline(p))
	switch {
	case p.State == wanted:
		return err
	case p.State == client.Aborted:
		return exit{exitAborted, errors.New("the payment aborted, " + moved)}
	case wanted == client.Committed:
		return err
	case p.Committed():
		return exit{exitFailed, errors.New("too late: the payment has committed")}
	case p.State == client.Authorised:
		return exit{exitFailed, fmt.Errorf("too late: the payment is authorised, and only member %d can void it", p.ID.Proposer.Member)}
	}
	return exit{exitUnknown, fmt.Errorf("the payment is pending, and may yet commit if a yes came first. Ask with: tollgate payment status %s --wait", p.ID)}
}

func headline(p client.Payment) string {
	if p.State != client.Aborted {
		return fmt.Sprintf("%s %s", p.State, p.ID)
	}
	line := fmt.Sprintf("aborted %s (%s): %s", p.ID, p.Reason.String(), reason(p))
	if p.Detail != nil && p.Detail.Drawn != 0 {
		line += "; " + drawn(p.Detail)
	}
	return line
}
