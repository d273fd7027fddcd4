//go:build linux

package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// schemeStories try what docs/rules.md promises, and the calls that came with it.
var schemeStories = []weighted{
	{20, story.refunds}, {25, story.draws}, {10, story.reservation}, {15, story.order}, {30, story.regulated},
	{8, story.bulk}, {4, story.vagueAmount}, {8, story.listHolds}, {3, story.lookUp}, {2, story.report},
}

func (w *world) setUpScheme() {
	for _, a := range []uint64{firmAccount, firstRegulated, firstRegulated + 1, payrollAccount} {
		must(w.open(a, "EUR", 1_000_000))
	}
	must(w.open(feeAccount, "EUR", 0))
	for a := range uint64(earners) {
		must(w.open(payrollAccount+1+a, "EUR", 0))
	}
	must(second(w.as(operator).SetDelegates(patiently(), firstRegulated, firm)))
}

// soon runs some steps at about the same time.
func (s story) soon(steps ...func(story)) {
	for i, step := range steps {
		steps[i] = func(s story) {
			time.Sleep(oneOf(s.rng, 0, 0, between(s.rng, 0, 40), between(s.rng, 0, 1200)))
			step(s)
		}
	}
	s.together(steps...)
}

// sale is terms that are no refund.
func (s story) sale(payer uint64) client.Terms {
	t := s.terms(payer)
	t.Refunds = client.PaymentID{}
	return t
}

func (s story) transfer(from, to uint64, amount int64) client.Terms {
	t := client.Transfer(from, to, amount, "EUR")
	t.VoteTimeout = between(s.rng, 1000, 3000)
	return t
}

// mayAddVoter sometimes names another member's terminal, which may keep a payment open or decline it.
func (s story) mayAddVoter(proposer terminal, t *client.Terms) {
	voter := term(proposer.Member%traders+1, oneOf[uint32](s.rng, 2, liar))
	if s.chance(25) && t.Legs[0].Signer != voter {
		t.Voters = append(t.Voters, voter)
	}
}

// refunds has several tills race to give one sale back, beside a stranger who names a silent till as the signer.
func (s story) refunds() {
	from := s.hot()
	who, t := s.terminal(ownerOf(from)), s.sale(from)
	if s.chance(30) {
		who, t = s.holdTerms(from)
	}
	sale, charged := s.newID(who, t), -t.Legs[0].Amount
	if s.pay(who, sale, t).State == client.Authorised && s.chance(85) {
		s.take(who, "capturePart", sale, sale, charged-s.rng.Int64N(t.Legs[1].Amount))
	}
	time.Sleep(oneOf(s.rng, 0, 0, between(s.rng, 0, 15000))) // so that the sale may be sealed
	refund := func(s story) {
		payee, payer := oneOf(s.rng, t.Legs[1:]...).Account, from
		if other := s.hot(); other != payee && other != payer && s.chance(15) {
			*oneOf(s.rng, &payee, &payer) = other
		}
		till, back := s.terminal(ownerOf(payee)), s.transfer(payee, payer, oneOf(s.rng, charged, charged/2, 1+s.rng.Int64N(charged)))
		back.Refunds = sale
		s.mayAddVoter(till, &back)
		s.pay(till, s.newID(till, back), back)
		s.once(s.rng, s.terminal(who.Member), &pb.Request{Body: &pb.Request_GetRefunds{GetRefunds: &pb.GetRefundsRequest{Id: sale.Proto()}}})
	}
	if s.chance(30) {
		thief, back := term(stranger, 1), s.transfer(t.Legs[1].Account, from, charged)
		back.Refunds, back.Legs[0].Signer = sale, term(ownerOf(t.Legs[1].Account), silentTill)
		back.Refunds.Key[15] ^= byte(s.rng.IntN(2))
		s.once(s.rng, thief, payRequest(s.as(thief).NewID(back), back, false))
	}
	s.soon(refund, refund, refund)
}

// holdTerms returns an authorisation, and a terminal of its payee.
func (s story) holdTerms(payer uint64) (terminal, client.Terms) {
	t := s.sale(payer)
	slices.Reverse(t.Legs[1:]) // the payee's is the largest credit
	t.Legs[0].Signer, t.CaptureWithin = s.signer(payer), between(s.rng, 1000, 8000)
	return s.terminal(ownerOf(t.Legs[1].Account)), t
}

// draws has a payee's tills race to capture a hold in parts, to raise it, to capture it whole and to void it.
func (s story) draws() {
	who, t := s.holdTerms(s.hot())
	s.mayAddVoter(who, &t)
	hold, all := s.newID(who, t), -t.Legs[0].Amount
	if s.pay(who, hold, t).State != client.Authorised {
		return
	}
	draw := func(s story, method string, hold client.PaymentID, amount int64) client.Payment {
		till := s.terminal(who.Member)
		id := s.newID(till, client.Terms{DrawsOn: hold})
		p := s.take(till, method, id, hold, amount)
		if s.chance(15) {
			s.take(till, method, id, hold, amount)
		}
		s.lookFor(p, t)
		return p
	}
	part := func(s story) int64 { return all - t.Legs[1].Amount + 1 + s.rng.Int64N(1+t.Legs[1].Amount/2) }
	more := func(s story) { draw(s, "captureMore", hold, part(s)) }
	raise := func(s story) {
		if p := draw(s, "raise", hold, all+s.rng.Int64N(300)); p.State == client.Authorised && s.chance(70) {
			draw(s, "captureMore", p.ID, part(s))
		}
	}
	capture := func(s story) { s.take(s.terminal(who.Member), "capturePart", hold, hold, part(s)) }
	void := func(s story) { s.once(s.rng, s.terminal(who.Member), cancelRequest(hold)) }
	s.soon(oneOf(s.rng, more, raise), oneOf(s.rng, more, more, raise), oneOf(s.rng, more, more, capture, void))
	if p, err := s.as(who).Explain(patiently(), hold); err == nil && p.State == client.Authorised {
		oneOf(s.rng, void, capture, func(s story) { draw(s, "captureMore", hold, p.Detail.Undrawn+int64(s.rng.IntN(5)/4)) })(s)
	}
}

// reservation has several tills pay out of money that is reserved, and may not suffice.
func (s story) reservation() {
	from := s.hot()
	who, t := s.terminal(ownerOf(from)), client.Reservation(from, 500+s.rng.Int64N(1500), "EUR", between(s.rng, 1000, 8000))
	t.VoteTimeout = 2 * time.Second
	hold := s.newID(who, t)
	if s.pay(who, hold, t).State != client.Authorised {
		return
	}
	draw := func(s story) {
		till, d := s.terminal(who.Member), s.sale(from)
		if s.chance(20) {
			d = s.transfer(from, from%hotAccounts+1, -t.Legs[0].Amount)
		}
		d.DrawsOn = hold
		s.mayAddVoter(till, &d)
		s.pay(till, s.newID(till, d), d)
	}
	s.soon(draw, draw, draw, oneOf(s.rng, draw, func(s story) { s.once(s.rng, who, cancelRequest(hold)) }))
}

// order sends one order under several ids, payers and anchors. Another member pays the same reference.
func (s story) order() {
	member, to, reference := s.member(), s.hot(), fmt.Sprintf("once-%x", s.rng.Uint64())
	lasts := oneOf(s.rng, time.Hour, time.Hour, between(s.rng, 300, 3000))
	send := func(s story, member uint32) {
		from := uint64(member + traders*s.rng.Uint32N(2))
		if from == to {
			from = (from+traders-1)%hotAccounts + 1
		}
		who, t := s.terminal(member), s.transfer(from, to, s.amount())
		t.Reference, t.OnceWithin = reference, lasts
		s.mayAddVoter(who, &t)
		s.pay(who, s.newID(who, t), t)
		s.once(s.rng, s.terminal(oneOf(s.rng, member, s.member())), &pb.Request{Body: &pb.Request_GetOrder{GetOrder: &pb.GetOrderRequest{Account: to, Reference: reference}}})
	}
	own := func(s story) { send(s, member) }
	s.soon(own, own, oneOf(s.rng, own, func(s story) { send(s, member%traders+1) }))
	time.Sleep(oneOf(s.rng, 0, between(s.rng, 0, 15000))) // so that the first may be sealed
	own(s)
}

// dailyLimits races debits of a new account against the operators' limit, its owner's and a till's. Then those two try to lift them.
func (s story) dailyLimits() {
	a, owner, till := firstLimited+s.limited.Add(1), term(firm, 1), term(firm, 2)
	ownLimit := oneOf[int64](s.rng, 1200, 5000)
	persist(func() error { return s.open(a, "EUR", 100_000) })
	persist(func() error { return second(s.as(operator).SetDailyLimit(patiently(), a, 2500)) })
	persist(func() error { return second(s.as(owner).SetDailyLimit(patiently(), a, ownLimit)) })
	persist(func() error {
		return second(s.as(owner).Confine(patiently(), till, client.Restrictions{Accounts: []uint64{a}, Currency: "EUR", DailyLimit: 700}))
	})
	spend := func(s story) {
		who, t := term(firm, oneOf[uint32](s.rng, 1, 2, 2, nodeTill, jsonTill)), s.transfer(a, firmAccount, 100+s.rng.Int64N(400))
		s.mayAddVoter(who, &t)
		if s.chance(30) {
			t.CaptureWithin = 2 * time.Second
		}
		id := s.newID(who, t)
		if s.pay(who, id, t).State != client.Authorised {
			return
		}
		switch method := oneOf(s.rng, "capturePart", "captureMore", "raise", "void"); method {
		case "capturePart":
			s.take(who, method, id, id, 90)
		case "void":
			s.once(s.rng, who, cancelRequest(id))
		default:
			draw := s.newID(who, client.Terms{DrawsOn: id})
			if s.take(who, method, draw, id, oneOf[int64](s.rng, 90, 600)).State == client.Authorised {
				s.once(s.rng, who, voteRequest(draw.Proto(), nil, true, 0))
			}
		}
	}
	s.soon(slices.Repeat([]func(story){spend}, 8)...)
	lifted, err := s.as(owner).LiftDailyLimit(patiently(), a)
	if err != nil {
		return
	}
	s.forbidden(s.rng, 136, till, oneOf(s.rng,
		&pb.Request{Body: &pb.Request_SetDailyLimit{SetDailyLimit: &pb.SetDailyLimitRequest{Account: a, Limit: 9999, Replaces: lifted.DailyLimitVersion}}},
		&pb.Request{Body: &pb.Request_SetConfinement{SetConfinement: &pb.SetConfinementRequest{Terminal: till.Proto(), Replaces: 1 << 20, Lift: true}}},
	), pb.Code_CODE_CONFINED, pb.Code_CODE_NOT_PERMITTED)
	s.soon(slices.Repeat([]func(story){spend}, 8)...)
}

var requiredVoter = term(poller, jsonTill)

func (s story) require() {
	var d client.Demands
	if s.chance(70) {
		d.Fees = []client.Fee{{Currency: "EUR", Account: feeAccount, Fixed: 3, BasisPoints: 150}}
	}
	if s.chance(50) {
		d.Voter = requiredVoter
	}
	_, _ = s.as(oneOf(s.rng, operator, secondOperator)).Require(patiently(), regulated, d)
	s.once(s.rng, term(regulated, jsonTill), &pb.Request{Body: &pb.Request_GetRequirement{GetRequirement: &pb.GetRequirementRequest{}}})
}

// regulated pays as a member of which a fee and a voter may be required, or through an accomplice or a delegate. It often falls short.
func (s story) regulated() {
	till := func(member uint32) terminal { return term(member, oneOf[uint32](s.rng, 1, nodeTill, jsonTill)) }
	amount := 100 + s.rng.Int64N(900)
	who, t := till(firm), s.transfer(firstRegulated+s.rng.Uint64N(2), shopAccount, amount)
	switch s.rng.IntN(4) {
	case 0:
		who = till(regulated)
	case 1:
		who, t.Legs[0].Account, t.Legs[0].Signer = till(regulated), firmAccount, who
	case 2:
		t.Legs[0].Signer = till(regulated)
	case 3:
		t.Legs[0].Account = firstRegulated
	}
	if fee := 3 + (amount*150+9999)/10000 - int64(s.rng.IntN(4)/3); s.chance(75) {
		t.Legs[1].Amount -= fee
		t.Legs = append(t.Legs, client.Leg{Account: feeAccount, Amount: fee, Currency: "EUR"})
	}
	if s.chance(70) {
		t.Voters = []terminal{requiredVoter}
	}
	s.pay(who, s.newID(who, t), t)
}

func (s story) guard() {
	a := s.hot()
	_, _ = s.as(s.terminal(ownerOf(a))).Guard(patiently(), a)
	time.Sleep(between(s.rng, 200, 1500))
	persist(func() error { return second(s.as(operator).Unguard(patiently(), a)) })
}

// reader is a trader's head office, or its Node till.
func (s story) reader() terminal { return term(s.member(), oneOf[uint32](s.rng, 1, nodeTill)) }

// list keeps what a client lists, unless it fails. Go's items are written as Node's are.
func (s story) list(l *Listing, call nodeCall, inGo func(add func(...any)) error) {
	l.Start, call.Who, call.Method = s.rec.now(), l.Who, l.Kind
	var err error
	if usesNode(l.Who) {
		var results []nodeResult
		results, err = s.node.do(patiently(), call)
		for _, r := range results {
			l.Items = append(l.Items, r.Text)
		}
	} else {
		err = inGo(func(parts ...any) { l.Items = append(l.Items, fmt.Sprint(parts...)) })
	}
	l.End = s.rec.now()
	if err == nil {
		s.keep(l)
	} else if errors.Is(err, client.ErrMismatch) {
		s.rec.probe(143, false, "%v", err)
	}
}

func (s story) listHolds() {
	l := &Listing{Kind: "holds", Who: s.reader()}
	s.list(l, nodeCall{}, func(add func(...any)) error {
		for p, err := range s.as(l.Who).Holds(patiently(), 0) {
			if err != nil {
				return err
			}
			add(p.ID)
		}
		return nil
	})
}

func (s story) lookUp() {
	l := &Listing{Kind: "lookUp", Who: s.reader(), Reference: fmt.Sprint("order-", s.rng.IntN(12))}
	var from, until time.Time
	if !usesNode(l.Who) && s.chance(60) {
		from = s.rec.Began.Add(time.Duration(s.rng.Int64N(int64(s.rec.now())))).Truncate(time.Microsecond)
		until = from.Add(between(s.rng, 1, 9000))
		l.From, l.Until = from.UnixMicro(), until.UnixMicro()
	}
	s.list(l, nodeCall{Text: l.Reference}, func(add func(...any)) error {
		for p, err := range s.as(l.Who).LookUp(patiently(), l.Reference, from, until) {
			if err != nil {
				return err
			}
			add(p.Shard, p.Number)
		}
		return nil
	})
}

func (s story) report() {
	l := &Listing{Kind: "report", Who: s.reader()}
	periods, err := s.as(l.Who).Periods(patiently())
	if err != nil || periods.LastSettled == 0 {
		return
	}
	l.Period = max(1, periods.LastSettled-s.rng.Uint32N(2))
	s.list(l, nodeCall{Amount: int64(l.Period)}, func(add func(...any)) error {
		r, err := s.as(l.Who).Report(patiently(), l.Period)
		for _, t := range r.Accounts {
			add(t.Account, t.In, t.Out, t.Credits, t.Debits, t.Closing)
		}
		return err
	})
}
