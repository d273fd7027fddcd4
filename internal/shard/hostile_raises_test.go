package shard_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	feeDodged   = "a recipient was paid without the fee"
	limitPassed = "a till passed its limit"
	feeRepeated = "an honest raise owed a fee twice"
)

// A member's till tries random holds, raises, draws, captures and refunds, while its fee moves and its limit falls.
// The same play must find each hole in version 3, whose rules have them all. So it is known to reach them.
func TestNoRaiseGetsRoundAFeeOrALimit(t *testing.T) {
	const seeds = 24
	t.Run("now", func(t *testing.T) {
		t.Parallel()
		seen := map[string]int{}
		for seed := range uint64(seeds) {
			for wrong, how := range playDodger(t, version.This.Newest, seed, seen) {
				t.Errorf("seed %d: %s:\n%s", seed, wrong, how)
			}
		}
		for _, event := range []string{"over_limit", "requirement_unmet", "honest raise after a capture", "new recipient", "refund"} {
			if seen[event] < seeds/2 {
				t.Errorf("the play is too tame: it saw %q only %d times", event, seen[event])
			}
		}
	})
	t.Run("in version 3", func(t *testing.T) {
		t.Parallel()
		found := map[string]string{}
		for seed := uint64(0); seed < seeds && len(found) < 3; seed++ {
			maps.Copy(found, playDodger(t, version.Third, seed, map[string]int{}))
		}
		if len(found) < 3 {
			t.Errorf("the play found only: %q", slices.Sorted(maps.Keys(found)))
		}
	})
}

// A dodger is till 1.2, which pays out of a1. Its payee is b2, which is its member's own.
type dodger struct {
	*story
	rand *rand.Rand
	seen map[string]int

	fixed, percent int64
	feeAccount     string
	moves          int
	limit          int64
	lowerings      []*lowering

	tries map[string]*try
	open  []*try // that are authorised or pending
	sales []*try
	log   []string
	wrong map[string]string
}

// A try is one payment.
type try struct {
	name, feeAccount string
	credits          map[string]int64 // that it has yet to pay
	chain            *chain
	hold             *try // that it draws on
	reservation      bool
	authorised       bool
	decided          bool
	honest           bool
}

// A chain is a payment, with its raises and their captures.
type chain struct {
	anchor        string
	honest        bool
	debited, fees int64
	payments      int64 // its first capture, and each later one that paid a stranger
}

// A lowering is a fall of the till's limit. From then on, an account may get what was held for it, and all together so much more each day.
type lowering struct {
	limit, days int64
	beyond      map[string]int64 // what each has got, less what was held for it
}

var (
	strangers   = []string{"a2", "b1", "c4", "c5"}
	feeAccounts = []string{"c1", "c2", "c3"}
)

// playDodger returns what went wrong, each with the commands that led to it.
func playDodger(t *testing.T, v version.Number, seed uint64, seen map[string]int) map[string]string {
	d := &dodger{story: storyOfVersion(t, v), rand: rand.New(rand.NewPCG(seed, 0)), seen: seen, tries: map[string]*try{}, wrong: map[string]string{}}
	d.fixed = 7
	d.percent = int64(seed%3) * 5
	d.play("open a3 owner=1 balance=1000000", "open b2 owner=1", "open a2 c2 c3 c4 c5 owner=3", "pay 1.1 float legs=(a3:-1000000,a1:1000000)")
	d.Applied = d.applied
	d.moveFee()
	d.setLimit(20_000)
	for step := range 120 {
		switch n := d.rand.IntN(100); {
		case step%40 == 39:
			d.setLimit(d.limit / 10)
		case n < 8:
			d.moveFee()
		case n < 12:
			d.nextDay()
		case n < 16 && len(d.sales) > 0:
			d.refund(oneOf(d.rand, d.sales...))
		case n < 28 || len(d.open) == 0:
			d.begin()
		default:
			d.goOn(d.open[max(len(d.open)-1-d.rand.IntN(4), 0)])
		}
	}
	return d.wrong
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (d *dodger) do(format string, args ...any) string {
	command := fmt.Sprintf(format, args...)
	d.log = append(d.log, command)
	answer := d.answer(command)
	d.log = append(d.log, "> "+answer)
	return answer
}

func (d *dodger) report(wrong string) {
	if d.wrong[wrong] == "" {
		d.wrong[wrong] = strings.Join(d.log, "\n")
	}
}

func (d *dodger) moveFee() {
	d.feeAccount = feeAccounts[d.moves%len(feeAccounts)]
	d.do("require 0.1 1 fee=%s:%d:%d replaces=%d", d.feeAccount, d.fixed, d.percent*100, d.moves)
	d.moves++
}

func (d *dodger) setLimit(limit int64) {
	d.limit = limit
	d.do("confine 1.1 1.2 accounts=a1 daily=%d replaces=%d", limit, len(d.lowerings))
	l := &lowering{limit: limit, days: 1, beyond: map[string]int64{}}
	for _, p := range d.open {
		for account, amount := range p.credits {
			l.beyond[account] -= amount
		}
	}
	d.lowerings = append(d.lowerings, l)
}

func (d *dodger) nextDay() {
	d.do("advance 24h")
	for _, l := range d.lowerings {
		l.days++
	}
}

// amount is mostly within the limit.
func (d *dodger) amount() int64 { return 1 + d.rand.Int64N(oneOf(d.rand, 10, 1+d.limit/8, 1000)) }

func total(credits map[string]int64) (sum int64) {
	for _, amount := range credits {
		sum += amount
	}
	return sum
}

// owed returns the fee that a chain lacks, if it is to make so many payments and debit so much more.
func (d *dodger) owed(c *chain, payments, more int64) int64 {
	return payments*d.fixed + ((c.debited+more)*d.percent+99)/100 - c.fees
}

// withFee adds the least fee with which some credits go on with a chain.
func (d *dodger) withFee(credits map[string]int64, c *chain) map[string]int64 {
	for d.owed(c, 1, total(credits)) > credits[d.feeAccount] {
		credits[d.feeAccount]++
	}
	return credits
}

// randomCredits has the payee, often strangers, and a fee that is whole, short or absent.
func (d *dodger) randomCredits(hold *try) map[string]int64 {
	credits := map[string]int64{"b2": d.amount()}
	for range d.rand.IntN(3) {
		credits[oneOf(d.rand, strangers...)] = d.amount()
	}
	if hold != nil && hold.credits["b2"] > 20 && d.rand.IntN(2) == 0 { // the payee's money goes to a stranger, and little is added
		credits = map[string]int64{"b2": 2, oneOf(d.rand, strangers...): hold.credits["b2"] * 2 / 3}
	}
	switch n := d.rand.IntN(4); {
	case n == 0 && hold != nil:
		return d.withFee(credits, hold.chain)
	case n == 1:
		return credits
	}
	return d.withFee(credits, &chain{})
}

func (d *dodger) pay(p *try, debit int64, options string) string {
	p.name = fmt.Sprint("p", len(d.tries))
	d.tries[p.name] = p
	if p.feeAccount == "" {
		p.feeAccount = d.feeAccount
	}
	legs := fmt.Sprint("a1:", -debit)
	for _, account := range slices.Concat([]string{"b2"}, strangers, feeAccounts) {
		if amount := p.credits[account]; amount != 0 {
			legs += fmt.Sprintf(",%s:%d", account, amount)
		}
	}
	if p.hold != nil {
		options += " draws=" + p.hold.name
	}
	answer := d.do("pay 1.2 %s legs=(%s) anchor=%s now %s", p.name, legs, p.chain.anchor, options)
	if p.honest && answer == "refused bad_amount" {
		d.report(feeRepeated)
	}
	return answer
}

const forAWeek = "within=168h"

func (d *dodger) begin() {
	p := &try{chain: &chain{anchor: oneOf(d.rand, "a1", "b2")}}
	switch d.rand.IntN(6) {
	case 0:
		p.reservation = true
		d.pay(p, d.amount(), forAWeek)
	case 1:
		p.credits = d.randomCredits(nil)
		d.pay(p, total(p.credits), oneOf(d.rand, "", forAWeek))
	default:
		p.chain.honest = d.rand.IntN(2) == 0
		p.credits = d.withFee(map[string]int64{"b2": 5 + d.amount()}, p.chain)
		d.pay(p, total(p.credits), forAWeek)
	}
}

// goOn does something with a hold, or answers a raise that waits for a voter.
func (d *dodger) goOn(hold *try) {
	p := &try{chain: hold.chain, hold: hold}
	switch n := d.rand.IntN(20); {
	case !hold.authorised:
		d.do("vote 3.1 %s %s", hold.name, oneOf(d.rand, "yes", "yes", "no"))
	case n == 0:
		d.do("cancel 1.2 %s", hold.name)
	case hold.reservation:
		p.chain = &chain{anchor: hold.chain.anchor}
		p.credits = d.randomCredits(nil)
		d.pay(p, total(p.credits), oneOf(d.rand, "", forAWeek))
	case n < 3:
		d.do("capture 1.2 %s amount=%d", hold.name, oneOf(d.rand, 0, total(hold.credits)-hold.credits["b2"]+1))
	case n < 11:
		p.feeAccount = hold.feeAccount
		p.credits = maps.Clone(hold.credits)
		p.credits["b2"] = 1 + d.rand.Int64N(1+hold.credits["b2"]/3)
		d.pay(p, total(p.credits), "")
	case hold.chain.honest:
		d.raiseHonestly(p)
	default:
		p.credits = d.randomCredits(hold)
		if answer := d.pay(p, total(p.credits), forAWeek+oneOf(d.rand, "", "", " voters=3.1")); strings.Contains(answer, "3.1") && !p.decided {
			d.open = append(d.open, p)
		}
	}
}

// raiseHonestly adds to the payee's credit, and pays exactly what the chain lacks of one fee.
func (d *dodger) raiseHonestly(p *try) {
	p.credits = d.withFee(map[string]int64{"b2": p.hold.credits["b2"] + d.amount()}, p.chain)
	if len(p.credits) == 1 && len(p.hold.credits) > 1 { // a raise cannot drop all its other credits
		return
	}
	p.honest = true
	d.pay(p, total(p.credits), forAWeek)
	if p.authorised && p.chain.payments > 0 {
		d.seen["honest raise after a capture"]++
	}
}

func (d *dodger) refund(sale *try) {
	p := &try{name: fmt.Sprint("p", len(d.tries)), chain: &chain{}}
	d.tries[p.name] = p
	d.do("pay 1.1 %s legs=(b2:-1,%s:1) refunds=%s now", p.name, oneOf(d.rand, "a1", "a1", strangers[0]), sale.name)
}

func (d *dodger) applied(after *shard.Shard) {
	for _, logged := range after.Coordinator.Authorised {
		p := d.tries[paymentName(logged.ID)]
		p.authorised = true
		if !slices.Contains(d.open, p) {
			d.open = append(d.open, p)
		}
	}
	for _, logged := range after.Coordinator.Decided {
		p := d.tries[paymentName(logged.ID)]
		d.open = slices.DeleteFunc(d.open, func(other *try) bool { return other == p })
		p.decided = true
		d.seen[logged.Reason.String()]++
		switch {
		case logged.State == domain.Committed && logged.Terms.Remittance.Refund() && logged.Terms.Legs[1].Account == d.account("a1"):
			d.seen["refund"]++
		case logged.State == domain.Committed:
			d.posted(p, logged.Posted())
		case logged.Reason == domain.RequirementUnmet && p.honest:
			d.report(feeRepeated)
		}
	}
}

// posted judges the money that a payment has moved.
func (d *dodger) posted(p *try, legs []domain.Leg) {
	credits := map[string]int64{}
	for _, leg := range legs[1:] {
		credits[d.accountName(leg.Account)] = leg.Amount
	}
	d.sales = append(d.sales, p)
	if hold := p.hold; hold != nil && !hold.reservation && !p.authorised {
		hold.credits = map[string]int64{"b2": hold.credits["b2"] - credits["b2"]}
	}

	c := p.chain
	if c.payments == 0 {
		c.payments++
	} else if slices.ContainsFunc(strangers, func(account string) bool { return credits[account] != 0 }) {
		c.payments++
		d.seen["new recipient"]++
	}
	c.debited += total(credits)
	c.fees += credits[p.feeAccount]
	if d.owed(c, c.payments, 0) > 0 {
		d.report(feeDodged)
	}

	for _, l := range d.lowerings {
		for account, amount := range credits {
			l.beyond[account] += amount
		}
		var beyond int64
		for _, amount := range l.beyond {
			beyond += max(amount, 0)
		}
		if beyond > l.limit*l.days {
			d.report(limitPassed)
		}
	}
}
