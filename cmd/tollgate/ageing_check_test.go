package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

func outcomeOf(p client.Payment) string {
	return fmt.Sprint(p.State, " ", p.Reason, " ", p.Culprit, " ", p.CulpritAccount)
}

func sameOutcome(a, b client.Payment) bool { return outcomeOf(a) == outcomeOf(b) }

// readOutcomes asks about every id, once nothing fails any more.
func (a *ageing) readOutcomes(operator *client.Client) map[client.PaymentID]client.Payment {
	ctx, cancel := context.WithTimeout(a.t.Context(), 3*time.Minute)
	defer cancel()
	outcomes := map[client.PaymentID]client.Payment{}
	var readers sync.WaitGroup
	for some := range slices.Chunk(a.payments, 1+len(a.payments)/8) {
		readers.Go(func() {
			for _, p := range some {
				outcome, err := operator.Explain(ctx, p.id)
				if !outcome.Decided() {
					a.t.Errorf("termination: in the end payment %s is %s, %v, after %v", p.id, outcomeOf(outcome), err, p.calls)
					return
				}
				a.record(func() { outcomes[p.id] = outcome })
			}
		})
	}
	readers.Wait()
	if a.t.Failed() {
		a.t.FailNow()
	}
	return outcomes
}

func (a *ageing) checkCalls(outcomes map[client.PaymentID]client.Payment) {
	for _, p := range a.payments {
		outcome := outcomes[p.id]
		for _, c := range p.calls {
			if breach := p.breach(c, outcome); breach != "" {
				a.t.Fatalf("%s. Payment %s ended as %s. The call:%v\nAll its calls:%v", breach, p.id, outcomeOf(outcome), c, p.calls)
			}
		}
		made := func(kind string) bool {
			return slices.ContainsFunc(p.calls, func(c agedCall) bool { return c.kind == kind && !errors.Is(c.err, client.ErrRefused) })
		}
		agreed := made("propose") && (made("capture") || !p.terms.VoteLater) && (made("yes") || len(p.terms.Voters) == 0)
		if outcome.Committed() && !agreed {
			a.t.Fatalf("payment %s committed, though a call that it needs was refused or never made:%v", p.id, p.calls)
		}
	}
}

// breach says what is wrong with one answer, if anything.
func (p *agedPayment) breach(c agedCall, outcome client.Payment) string {
	before := func(was func(client.Payment) bool) bool {
		return slices.ContainsFunc(p.calls, func(e agedCall) bool { return e.err == nil && e.end.Before(c.start) && was(e.told) })
	}
	proposed := len(outcome.Detail.Terms.Legs) > 0
	switch {
	case passes(c.err):
	case c.kind == "stranger":
		if !errors.Is(c.err, client.NotFound) {
			return "a stranger was told something else than not_found"
		}
	case c.kind == "reuse":
		if !errors.Is(c.err, client.IDReused) {
			return "other terms were not refused"
		}
	case errors.Is(c.err, client.NotFound):
		party := c.kind != "voter" || proposed
		if party && before(func(client.Payment) bool { return true }) {
			return "a payment that had been seen was not found"
		}
	case c.err != nil:
		return "a sound call was refused"
	case !c.told.Decided():
		if !proposed || before(client.Payment.Decided) {
			return "atomicity: a payment was pending after its outcome, or has been forgotten"
		}
	case !sameOutcome(c.told, outcome):
		return "atomicity: two outcomes"
	case c.told.Reason == client.Expired && c.end.Sub(time.UnixMilli(int64(p.id.Time))) < ageingWindow*9/10:
		return "an id expired within its window"
	}
	return ""
}

// committedAt returns when a client first heard that the payment had committed, if one did.
func (p *agedPayment) committedAt() (at time.Time, heard bool) {
	i := slices.IndexFunc(p.calls, func(c agedCall) bool { return c.told.Committed() })
	if i < 0 {
		return at, false
	}
	return p.calls[i].end, true
}

// checkReadings wants each leg of each committed payment posted once, and nothing else. Every earlier reading
// must be the start of the last, and have each payment that was known to have committed when it began.
func (a *ageing) checkReadings(outcomes map[client.PaymentID]client.Payment) {
	type leg struct {
		payment client.PaymentID
		account uint64
		amount  int64
	}
	t, due, known := a.t, map[leg]bool{}, map[client.PaymentID]time.Time{}
	for _, p := range a.payments {
		for _, l := range p.terms.Legs {
			if outcomes[p.id].Committed() {
				due[leg{p.id, l.Account, l.Amount}] = true
			}
		}
		if at, heard := p.committedAt(); heard {
			known[p.id] = at
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	final := map[uint64][]client.Posting{}
	for account := uint64(1); account <= 2*accountsEach; account++ {
		statement, err := a.read(ctx, reading{member: int(account-1) / accountsEach, account: account}, 0)
		noError(t, err)
		final[account] = statement.postings
		var balance int64
		for _, p := range statement.postings {
			balance += p.Amount
			posted := leg{p.Payment, p.Account, p.Amount}
			if p.Balance.Int64() != balance || p.Act == 0 && !due[posted] {
				t.Fatalf("money: %+v is posted twice, is no leg of a committed payment, or should leave %d", p, balance)
			}
			delete(due, posted)
		}
		now, err := a.operator.Account(ctx, account)
		noError(t, err)
		if now.Balance.Int64() != balance || now.Held.Sign() != 0 {
			t.Errorf("money: the postings of %+v add up to %d", now, balance)
		}
	}
	for l := range due {
		t.Fatalf("durability: %d legs of committed payments are not posted, such as %+v", len(due), l)
	}

	for member := range a.payers {
		feed, err := a.read(ctx, reading{member: member}, 0)
		noError(t, err)
		a.readings = append(a.readings, feed)
	}
	for _, r := range a.readings {
		byAccount := map[uint64][]client.Posting{}
		for _, p := range r.postings {
			byAccount[p.Account] = append(byAccount[p.Account], p)
		}
		for account, all := range final {
			got := byAccount[account]
			if int(account-1)/accountsEach != r.member || r.account != 0 && r.account != account {
				all = nil
			}
			if !r.from.IsZero() {
				all = slices.DeleteFunc(slices.Clone(all), func(p client.Posting) bool { return p.Posted.Before(r.from) || !p.Posted.Before(r.until) })
			}
			if len(got) > len(all) || len(got) > 0 && !reflect.DeepEqual(got, all[:len(got)]) {
				t.Fatalf("member %d's reading of %d has %d postings of account %d, which are not the first of its %d", r.member+1, r.account, len(got), account, len(all))
			}
			for _, p := range all[len(got):] {
				if at, heard := known[p.Payment]; heard && at.Before(r.start) {
					t.Fatalf("member %d's reading of %d began at %v and lacks %+v, which was known at %v", r.member+1, r.account, r.start, p, at)
				}
			}
		}
	}
}

// checkCoverage fails a run that has not reached what the test is for.
func (a *ageing) checkCoverage(outcomes map[client.PaymentID]client.Payment) {
	counts := map[string]int64{"expired": 0, "committed two windows late": 0, "answers two windows late": 0, "readings": int64(len(a.readings))}
	for _, p := range a.payments {
		outcome, old := outcomes[p.id], time.UnixMilli(int64(p.id.Time)).Add(2*ageingWindow)
		counts["ids"]++
		counts["calls"] += int64(len(p.calls))
		if outcome.Reason == client.Expired {
			counts["expired"]++
		}
		if outcome.Committed() && outcome.Detail.Decided.After(old) {
			counts["committed two windows late"]++
		}
		for _, c := range p.calls {
			if c.start.After(old) && c.told.Decided() {
				counts["answers two windows late"]++
			}
		}
	}
	counts["segments"] = a.Sum(a.t.Context(), "segments_sealed") / 3
	counts["reads of the archive since the last restarts"] = a.Sum(a.t.Context(), "archive_reads_total")
	a.t.Logf("%v, %d audits, %v", counts, a.audits, a.faults)
	for what, count := range counts {
		if count == 0 {
			a.t.Errorf("the run had no %s", what)
		}
	}
}
