package shard_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// TestRandomBusinessAgreesWithAModel holds every outcome, balance, day's count and order to what the model says.
func TestRandomBusinessAgreesWithAModel(t *testing.T) {
	t.Parallel()
	seen := map[string]bool{}
	for seed := range uint64(40) {
		b := &business{story: storyOfVersion(t, version.This.Newest), Rand: rand.New(rand.NewPCG(seed, 0)), seen: seen,
			model: model{payer: 1000, limits: map[string]int{}, spent: map[spending]int{}, orders: map[string]*modelOrder{}}, revisions: map[string]int{}, screened: map[string]bool{}}
		b.wait()
		steps := []func(){b.sell, b.authorise, b.authorise, b.reserve, b.draw, b.draw, b.raise, b.raise, b.answerRaise, b.answerRaise,
			b.capture, b.void, b.refund, b.setLimit, b.wait, b.sellUnderWrongClocks}
		if seed >= 25 { // among banks
			b.interbank = true
			steps = append(steps, b.screen)
		}
		for range 250 {
			steps[b.IntN(len(steps))]()
			b.compare()
			if t.Failed() {
				t.Fatalf("seed %d, after:\n%s", seed, strings.Join(b.told, "\n"))
			}
		}
	}
	for _, outcome := range []string{"committed", "authorised", "drawn", "over_limit", "insufficient_funds", "duplicate_reference", "not_held", "bad_amount", "busy", "id_reused", "excess_refund",
		"requirement_unmet", "code=AC04"} {
		if !seen[outcome] {
			t.Errorf("nothing was %s", outcome)
		}
	}
}

// A business takes each step both in a story and in the model.
type business struct {
	*story
	*rand.Rand
	model
	holds     []*modelHold
	sales     []*modelHold // with what is left to refund
	revisions map[string]int
	told      []string
	seen      map[string]bool

	// Only interbank business has details, and screens the payer's account and the fee's.
	interbank bool
	screened  map[string]bool
}

func (b *business) do(want, format string, args ...any) {
	b.seen[want] = true
	b.told = append(b.told, fmt.Sprintf(format, args...)+" => "+want)
	b.play(b.told[len(b.told)-1])
}

func (b *business) expect(h *modelHold, want string) { b.do(want, "status 0.1 %s", h.name) }

func (b *business) oneOf(words ...string) string { return words[b.IntN(len(words))] }

func (b *business) debit() *modelHold {
	h := &modelHold{name: fmt.Sprint("p", len(b.told)), signer: b.oneOf("1.1", "1.2", "1.2"), anchor: b.oneOf("a1", "b1", "c1"), left: 4 + b.IntN(40)}
	if b.IntN(30) == 0 {
		h.left = 2000
	}
	return h
}

// propose sends a debit, with what else its terms have.
func (b *business) propose(want, proposer string, h *modelHold, rest string) {
	legs := fmt.Sprintf("a1:-%d:%s", h.left, h.signer)
	if !h.reservation {
		legs += fmt.Sprint(",b1:", h.left-h.fee)
	}
	if h.fee != 0 {
		legs += fmt.Sprint(",c1:", h.fee)
	}
	if h.asksNetwork {
		rest += " voters=3.0"
	}
	if b.interbank {
		rest += fmt.Sprint(" details=", b.IntN(3)*1024)
	}
	b.do(want, "pay %s %s legs=(%s) anchor=%s timeout=5m now %s", proposer, h.name, legs, h.anchor, rest)
}

// charge has the shop ask for a debit, which may be of an order, and its signer agree. It reports whether that went through.
func (b *business) charge(h *modelHold, rest, success string) bool {
	h.fee = 3 * b.IntN(2)
	h.order = b.oneOf("", "", "x", "y")
	if h.order != "" {
		rest += fmt.Sprintf(" ref=%s once=%v", h.order, orderLasts)
	}
	h.asksNetwork = b.interbank && b.IntN(3) > 0
	b.propose("", "2.1", h, rest)
	if !b.passesScreening(h, b.holder(h.order) == "") {
		return false
	}
	b.do("", "vote %s %s yes", h.signer, h.name)
	if b.holder(h.order) != "" {
		b.expect(h, "duplicate_reference")
		return false
	}
	return b.goesThrough(h, new(modelHold), success)
}

func (b *business) lacksNetwork(h *modelHold) bool {
	return h.fee != 0 && b.screened["c1"] && !h.asksNetwork
}

// passesScreening has the network vote, if it was asked. A payment that is not sure to get so far may have aborted for another reason.
func (b *business) passesScreening(h *modelHold, sure bool) bool {
	unmet := b.lacksNetwork(h)
	switch {
	case unmet && sure:
		b.expect(h, "requirement_unmet")
	case unmet:
		b.expect(h, "aborted")
	case !h.asksNetwork:
		return true
	case sure && b.IntN(5) == 0:
		b.do("code=AC04", "vote 3.1 %s no gateway for-member code=AC04", h.name)
	default:
		b.do("", "vote 3.1 %s yes gateway for-member", h.name)
		return true
	}
	return false
}

func (b *business) screen() {
	account := b.oneOf("a1", "c1", "c1")
	off := map[bool]string{true: "off"}[b.screened[account]]
	b.do("balance", "screen 0.1 %s replaces=%d %s", account, b.revisions["screening of "+account], off)
	b.revisions["screening of "+account]++
	b.screened[account] = !b.screened[account]
}

func (b *business) goesThrough(h, from *modelHold, success string) bool {
	if reason := b.hold(h, from); reason != "" {
		b.expect(h, reason)
		return false
	}
	b.expect(h, success)
	b.claim(h)
	return true
}

func (b *business) sold(name string, from *modelHold, amount int) {
	b.sales = append(b.sales, &modelHold{name: name, left: amount})
	b.take(from, amount)
}

func (b *business) sell() {
	if h := b.debit(); b.charge(h, "", "committed") {
		b.sold(h.name, h, h.left)
		b.end(h)
	}
}

func (b *business) authorise() {
	if h := b.debit(); b.charge(h, "within=720h", "authorised") {
		b.holds = append(b.holds, h)
	}
}

func (b *business) reserve() {
	h := b.debit()
	h.reservation = true
	b.propose("", h.signer, h, "within=720h")
	if b.goesThrough(h, new(modelHold), "authorised") {
		b.holds = append(b.holds, h)
	}
}

// withHold picks one of the newest holds, and a debit to draw on it.
func (b *business) withHold(step func(h, draw *modelHold, proposer string)) {
	b.holds = slices.DeleteFunc(b.holds, func(h *modelHold) bool { return h.ended })
	if len(b.holds) == 0 {
		return
	}
	h, draw := b.holds[max(len(b.holds)-1-b.IntN(2), 0)], b.debit()
	draw.anchor = h.anchor
	if h.reservation {
		step(h, draw, draw.signer)
	} else {
		step(h, draw, "2.1")
	}
}

func (b *business) draw() {
	b.withHold(func(h, draw *modelHold, proposer string) {
		draw.left = 4 + draw.left/4
		if !h.reservation {
			draw.signer = h.signer
			draw.fee = h.fee
			draw.asksNetwork = h.asksNetwork
		}
		b.propose("", proposer, draw, "draws="+h.name)
		switch {
		case draw.left > h.left || h.raise != nil && draw.left > h.left-h.raise.left:
			b.expect(draw, "not_held")
		case !h.reservation:
			b.expect(draw, "committed")
			b.sold(draw.name, h, draw.left)
		case b.goesThrough(draw, h, "committed"):
			b.sold(draw.name, draw, draw.left)
		}
		if h.left == 0 {
			b.expect(h, "drawn")
			b.end(h)
		}
	})
}

func (b *business) raise() {
	b.withHold(func(h, raise *modelHold, proposer string) {
		raise.reservation = h.reservation
		raise.order = h.order
		raise.fee = h.fee
		raise.asksNetwork = h.asksNetwork
		terms := "within=720h draws=" + h.name
		switch {
		case b.mayNotGiveUp(h, proposer):
			b.propose("refused confined", proposer, raise, terms)
		case h.reservation:
			b.propose("", proposer, raise, terms)
			b.replace(h, raise)
		case b.IntN(5) == 0:
			raise.fee = 3 - h.fee
			if h.fee != 0 || h.feePaid {
				b.propose("bad_amount", proposer, raise, terms)
			}
		case h.raise != nil:
			b.propose("not_held", proposer, raise, terms)
		case b.lacksNetwork(raise):
			b.propose("", proposer, raise, terms)
			b.expect(raise, "requirement_unmet")
		default:
			b.propose("pending", proposer, raise, terms)
			if b.passesScreening(raise, true) {
				h.raise = raise
			}
		}
	})
}

// mayNotGiveUp reports whether the till is confined, and the hold is its office's reservation.
func (b *business) mayNotGiveUp(h *modelHold, terminal string) bool {
	return terminal == "1.2" && b.revisions["1.2"] > 0 && h.signer != "1.2"
}

func (b *business) replace(h, raise *modelHold) {
	raise.paid = h.paid
	raise.feePaid = h.feePaid
	if b.goesThrough(raise, h, "authorised") {
		b.expect(h, "drawn")
		b.end(h)
		b.holds = append(b.holds, raise)
	}
}

func (b *business) answerRaise() {
	for _, h := range b.holds {
		raise, vote := h.raise, b.oneOf("yes", "yes", "yes", "no")
		if raise == nil || h.ended {
			continue
		}
		h.raise = nil
		b.do("", "vote %s %s %s", raise.signer, raise.name, vote)
		switch {
		case vote == "no":
			b.expect(raise, "declined")
		case raise.fee != h.fee:
			b.reach(raise, h)
			b.expect(raise, "aborted")
		default:
			b.replace(h, raise)
		}
	}
}

func (b *business) capture() {
	b.withHold(func(h, _ *modelHold, proposer string) {
		amount, want := h.fee+1+b.IntN(h.left-h.fee), "committed"
		switch {
		case h.reservation:
			want = "not_permitted"
		case h.drawn:
			want = "id_reused"
		case h.raise != nil:
			want = "busy"
		default:
			b.sold(h.name, h, amount)
			b.end(h)
		}
		b.do(want, "capture %s %s amount=%d", proposer, h.name, amount)
	})
}

func (b *business) void() {
	b.withHold(func(h, _ *modelHold, proposer string) {
		if b.mayNotGiveUp(h, proposer) {
			b.do("refused confined", "cancel %s %s", proposer, h.name)
			proposer = h.signer
		}
		b.do("cancelled", "cancel %s %s", proposer, h.name)
		b.end(h)
		if h.raise != nil {
			b.expect(h.raise, "not_held")
		}
	})
}

func (b *business) refund() {
	back := b.debit()
	if len(b.sales) == 0 || back.left > b.shop {
		return
	}
	sale := b.sales[b.IntN(len(b.sales))]
	voters := ""
	if b.screened["a1"] {
		voters = b.oneOf("", "voters=1.0")
	}
	b.do("", "pay 2.1 %s legs=(b1:-%d,a1:%[2]d) anchor=%s refunds=%s now %s", back.name, back.left, back.anchor, sale.name, voters)
	if voters != "" {
		b.do("", "vote 1.1 %s yes gateway for-member", back.name)
	}
	if back.left > sale.left {
		b.expect(back, "excess_refund")
		return
	}
	if b.screened["a1"] && voters == "" {
		b.expect(back, "requirement_unmet")
		return
	}
	b.expect(back, "committed")
	sale.left -= back.left
	b.shop -= back.left
	b.payer += back.left
}

func (b *business) setLimit() {
	spender, limit := b.oneOf(wholeAccount, "1.2"), 40*b.IntN(6)
	if spender == wholeAccount {
		b.do("balance", "daily 1.1 a1 limit=%d replaces=%d", limit, b.revisions[spender])
	} else {
		b.do("version=", "confine 1.1 1.2 accounts=a1 daily=%d replaces=%d", limit, b.revisions[spender])
	}
	b.revisions[spender]++
	b.model.limits[spender] = limit
}

func (b *business) wait() {
	b.answerRaise()
	passed := time.Duration(1+b.IntN(12*60)) * time.Minute
	b.now += passed
	b.do("", "advance %v", passed)
}

func (b *business) sellUnderWrongClocks() {
	ahead := time.Duration(b.IntN(500*24)) * time.Hour
	b.do("", "jump %v", ahead)
	b.sell()
	b.do("", "jump %v", -ahead)
}

func (b *business) compare() {
	payer := b.Shard(0).Ledger.Account(b.account("a1"))
	got := []domain.Sum{payer.Balance, payer.Held, b.Shard(1).Ledger.Account(b.account("b1")).Balance, b.Shard(2).Ledger.Account(b.account("c1")).Balance}
	if want := []int{b.payer, b.held, b.shop, b.fee}; fmt.Sprint(got) != fmt.Sprint(want) {
		b.t.Errorf("the payer's balance, what it holds, and the shop's and the fee's balances are %v, and not %v", got, want)
	}
	if want := b.spent[spending{wholeAccount, b.day()}]; b.model.limits[wholeAccount] != 0 && payer.SpentToday != int64(want) {
		b.t.Errorf("%d has counted today, and not %d", payer.SpentToday, want)
	}
	for _, order := range []string{"x", "y"} {
		b.play(fmt.Sprintf("order 2.1 b1 ref=%s => %s", order, cmp.Or(b.holder(order), "not_found")))
	}
}
