package shard_test

import (
	"maps"
	"slices"
	"time"
)

// A model is docs/rules.md for one payer, one shop and one fee. It uses none of the ledger's code.
type model struct {
	now              time.Duration
	payer, shop, fee int
	held             int
	limits           map[string]int // by spender, which is wholeAccount or a signer
	spent            map[spending]int
	orders           map[string]*modelOrder
}

const wholeAccount = "a1"

type spending struct {
	spender string
	day     int
}

type modelOrder struct {
	holder string
	until  time.Duration // zero while it is open
}

// A cent of a debit has counted for a spender on a day, under a limit.
type cent struct{ day, limit int }

// A modelHold is any debit that is held, if only for a moment.
type modelHold struct {
	asksNetwork                 bool // to vote
	name, signer, anchor, order string
	left, fee                   int
	cents                       map[string][]cent // by spender, oldest first
	reservation, ended, feePaid bool
	drawn, paid                 bool // it has been captured in part; it or an earlier hold has
	raise                       *modelHold
}

const orderLasts = 5 * time.Hour

func (m *model) day() int { return int(m.now / (24 * time.Hour)) }

func (m *model) holder(order string) string {
	if o := m.orders[order]; o != nil && (o.until == 0 || m.now <= o.until) {
		return o.holder
	}
	return ""
}

func (m *model) claim(h *modelHold) {
	if h.order != "" {
		m.orders[h.order] = &modelOrder{holder: h.name}
	}
}

// reach reports whether a debit has its funds. If so, its reservation forgets what it counted for the signer under a looser limit.
func (m *model) reach(h, from *modelHold) bool {
	if h.left-from.left > m.payer-m.held {
		return false
	}
	if limit := m.limits[h.signer]; limit != 0 && from.reservation {
		from.cents[h.signer] = slices.DeleteFunc(from.cents[h.signer], func(c cent) bool {
			if c.limit > limit {
				m.spent[spending{h.signer, c.day}]--
			}
			return c.limit > limit
		})
	}
	return true
}

// hold takes a debit out of another hold, as far as that goes, or returns why it aborts.
func (m *model) hold(h, from *modelHold) (reason string) {
	covered := min(h.left, from.left)
	if !m.reach(h, from) {
		return "insufficient_funds"
	}
	h.cents = map[string][]cent{}
	for spender, cents := range from.cents {
		h.cents[spender] = slices.Clone(cents[:min(covered, len(cents))])
	}
	fresh := map[string]int{wholeAccount: h.left - covered, h.signer: h.left - len(h.cents[h.signer])}
	maps.DeleteFunc(fresh, func(spender string, n int) bool { return m.limits[spender] == 0 || n == 0 })
	for spender, n := range fresh {
		if m.spent[spending{spender, m.day()}]+n > m.limits[spender] {
			return "over_limit"
		}
	}
	for spender, cents := range from.cents {
		from.cents[spender] = cents[min(covered, len(cents)):]
	}
	for spender, n := range fresh {
		m.spent[spending{spender, m.day()}] += n
		all, earlier := len(h.cents[spender])+n, slices.DeleteFunc(h.cents[spender], func(c cent) bool { return c.day == m.day() })
		h.cents[spender] = append(earlier, slices.Repeat([]cent{{m.day(), m.limits[spender]}}, all-len(earlier))...)
	}
	from.left -= covered
	m.held += h.left - covered
	return ""
}

// take pays some of a hold, and its fee if that is unpaid. The newest cents stay held.
func (m *model) take(h *modelHold, amount int) {
	m.payer -= amount
	m.held -= amount
	m.shop += amount - h.fee
	m.fee += h.fee
	h.left -= amount
	h.feePaid = h.feePaid || h.fee != 0
	h.fee = 0
	h.drawn = true
	h.paid = true
	for spender, cents := range h.cents {
		h.cents[spender] = cents[max(len(cents)-h.left, 0):]
	}
}

func (m *model) end(h *modelHold) {
	h.ended = true
	m.held -= h.left
	for spender, cents := range h.cents {
		for _, c := range cents {
			m.spent[spending{spender, c.day}]--
		}
	}
	switch {
	case m.holder(h.order) != h.name:
	case h.paid:
		m.orders[h.order].until = m.now + orderLasts
	default:
		delete(m.orders, h.order)
	}
}
