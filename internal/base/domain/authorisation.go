package domain

import "slices"

// An authorisation is a payment whose proposer is its payee and votes last. Once everyone else has
// said yes and the money is held, only the payee or the deadline can end it. The payee's yes
// captures it, and may take less than was held.

// Authorisation reports whether the terms are those of one.
func (t *Terms) Authorisation() bool { return t.CaptureWithin != 0 }

// Reservation reports whether they are those of an authorisation with no credit. That holds its proposer's own money for the payments that draw on it.
func (t *Terms) Reservation() bool { return t.Authorisation() && len(t.Legs) == 1 && t.Legs[0].Debit() }

// Payer returns the first debit, which is the only one of an authorisation or a draw.
func (t *Terms) Payer() Leg { return t.Legs[slices.IndexFunc(t.Legs, Leg.Debit)] }

// Credits returns a copy of the legs that are not debits.
func (t *Terms) Credits() []Leg { return slices.DeleteFunc(slices.Clone(t.Legs), Leg.Debit) }

// Payee returns the account of an authorisation's first credit, or of a reservation's debit, or 0 for any other payment.
// Its shard checks that the proposer's member may use it.
func (t *Terms) Payee() AccountID {
	if !t.Authorisation() {
		return 0
	}
	return t.payeeLeg().Account
}

func (t *Terms) payeeLeg() Leg {
	return t.Legs[max(slices.IndexFunc(t.Legs, func(l Leg) bool { return !l.Debit() }), 0)]
}

// Capturable returns the least and the most that an authorisation's payer may be charged.
// The least leaves the payee one unit, after the other credits have been paid in full.
func (t *Terms) Capturable() (least, most int64) {
	most = -t.Payer().Amount
	return most - t.payeeLeg().Amount + 1, most
}

// Less returns a leg as it is posted when a capture leaves some of the held amount.
//
// Invariant (atomicity): the payer and the payee are spared the same amount, so the legs still sum to
// zero, and no other leg changes. Otherwise: a payee captures less, and takes that out of the fee.
func (l Leg) Less(left int64, payee AccountID) Leg {
	if l.Debit() {
		l.Amount += left
	} else if l.Account == payee {
		l.Amount -= left
	}
	return l
}

// checkAuthorisation takes terms whose legs are good.
func (t *Terms) checkAuthorisation() *Problem {
	if !t.Authorisation() {
		return nil
	}
	t.VoteLater = true
	first := slices.IndexFunc(t.Legs, Leg.Debit)
	switch {
	case t.CaptureWithin < 0 || t.CaptureWithin > MaxCaptureWithin:
		return Refuse(TooLarge, "the time to capture an authorisation in is out of range: give more than nothing, and at most %s", MaxCaptureWithin)
	case slices.ContainsFunc(t.Legs[first+1:], Leg.Debit):
		return Refuse(Malformed, "an authorisation has one debit: make one for each payer")
	case t.Reservation() && t.Remittance.Once():
		return Refuse(Malformed, "a reservation pays nobody, so it cannot be paid once: leave that time out")
	case len(t.Fences) > 0:
		// Otherwise the lease's end must either recall it, which lets the holder withdraw its yes, or keep the next holder waiting for weeks.
		return Refuse(Malformed, "an authorisation cannot have fences, since it outlasts any lease: leave them out")
	}
	return nil
}

// checkDraw takes terms whose legs are good.
func (t *Terms) checkDraw() *Problem {
	if t.Remittance.Draw() && (len(t.Credits()) != len(t.Legs)-1 || len(t.Fences) > 0) {
		return Refuse(Malformed, "a payment that draws on a hold has one debit and no fences: debit only the account that is held")
	}
	return nil
}
