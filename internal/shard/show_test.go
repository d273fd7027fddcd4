package shard_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// This file is what the stories print.

// observe notes the decisions that an entry made, and the waiters that it moved.
func (s *story) observe(after *shard.Shard) {
	for _, p := range after.Coordinator.Authorised {
		s.events = append(s.events, fmt.Sprintf("%s authorises %s", shardName(after.Self), paymentName(p.ID)))
	}
	for _, p := range after.Coordinator.Decided {
		s.events = append(s.events, fmt.Sprintf("%s decides: %s", shardName(after.Self), s.showOutcome(p.ID, p.Outcome)))
	}
	for _, waiter := range after.Leases.Moved {
		event := fmt.Sprintf("%s leaves the queue", waiter.Terminal)
		if standing, _ := after.Leases.Standing(waiter, after.Now.Lease); standing != nil {
			if granted := standing.Lease; granted != nil { // as it will be once it is accepted
				expiry, ifAccepted := after.Leases.Expiry(granted.Token)
				granted.ValidFor = cmp.Or(ifAccepted, expiry.Sub(after.Now.Lease))
			}
			event = s.show(standing)
		}
		s.events = append(s.events, event)
	}
}

func (s *story) show(answer call.Answer) string {
	switch a := answer.(type) {
	case *domain.Done:
		return ""
	case *domain.Problem:
		return "refused " + a.Reason.String()
	case *domain.Payment:
		return s.showPayment(*a)
	case *domain.Account:
		return fmt.Sprintf("balance=%s", a.Balance) + field("held", a.Held) + field("incoming", a.Incoming) + list("delegates", a.Delegates, text) +
			field("frozen", a.Frozen) + field("closing", a.Closing && !a.Closed) + field("closed", a.Closed) + field("guarded", a.Guarded) + field("screened", a.Screened) +
			field("daily-limit", a.DailyLimits.InEffect()) + field("spent-today", a.SpentToday)
	case *domain.Refunded:
		return fmt.Sprintf("refunded=%d", a.Committed) + field("reserved", a.Reserved) + list("by", a.Latest, func(r domain.Refund) string { return paymentName(r.ID) })
	case *domain.PaymentID:
		return paymentName(*a)
	case *domain.Requirement:
		return fmt.Sprintf("version=%d", a.Version)
	case *domain.Holds:
		return "listed" + list("undrawn", a.Holds, func(p domain.Payment) string { return fmt.Sprintf("%s:%d", paymentName(p.ID), p.Detail.Undrawn) })
	case *domain.Settlement:
		position := func(p domain.NetPosition) string { return fmt.Sprintf("%d:%s", p.Member, p.Net) }
		return fmt.Sprintf("open=%d settled=%d", a.Open, a.Settled) + list("positions", a.Positions, position)
	case *domain.Confinement:
		return fmt.Sprintf("version=%d", a.Version)
	case *domain.Postings:
		var lines string
		for _, p := range a.Postings {
			cause := paymentName(p.Payment)
			if p.Act != 0 {
				cause = fmt.Sprint("act ", p.Act)
			}
			lines += fmt.Sprintf("%d: %s %s %+d balance=%s\n", p.Number, cause, s.accountName(p.Account), p.Amount, p.Balance)
		}
		return fmt.Sprintf("%scursor=%d", lines, a.Cursor) + field("more", a.More)
	case *call.Acts:
		var lines string
		for _, act := range a.Acts {
			kind, details := call.Describe(act.Request)
			lines += fmt.Sprintf("%d: at %v %s %s", act.Number, time.Duration(act.At), act.Caller, kind)
			for _, name := range slices.Sorted(maps.Keys(details)) {
				lines += field(name, details[name])
			}
			lines += "\n"
		}
		return strings.TrimSpace(lines)
	case *domain.Inviters:
		return fmt.Sprintf("version=%d", a.Version) + list("from", a.Members, text)
	case *call.Budgets:
		var lines string
		for _, o := range a.Overrides {
			lines += fmt.Sprintf("%v: version=%d", o.Scope, o.Version) + field("payments", o.Budget.Payments) + field("kept", o.Budget.KeptBytes) + "\n"
		}
		return lines
	case *domain.Standing:
		if a.Lease == nil {
			return fmt.Sprintf("queued position=%d", a.Position)
		}
		return "granted " + s.show(a.Lease)
	case *domain.Lease:
		return fmt.Sprintf("%s token=%d for=%v", a.Holder, a.Token, a.ValidFor) + field("slot", a.Slot)
	case *domain.Released:
		return fmt.Sprintf("ended=%v", a.Ended)
	case *domain.ResourceState:
		return fmt.Sprintf("slots=%d", a.Slots) + list("holders", a.Holders, func(l domain.Lease) string { return l.Holder.String() }) +
			list("waiters", a.Waiters, text) + field("draining", a.Draining) + field("blocked-debits", a.BlockedDebits)
	case *domain.Value:
		return fmt.Sprintf("version=%d", a.Version) + field("token", a.Token) + field("data", string(a.Data)) + field("deleted", a.Deleted)
	case *domain.Survey:
		var lines []string
		for _, p := range a.Open {
			lines = append(lines, s.showPayment(p))
		}
		for _, r := range a.Contended {
			lines = append(lines, s.show(&r))
		}
		for _, e := range a.Evidence {
			lines = append(lines, "evidence against "+e.Terminal.String()+field("double-votes", e.DoubleVotes)+field("double-terms", e.DoubleTerms))
		}
		return strings.Join(lines, "\n")
	}
	return fmt.Sprintf("%+v", answer)
}

func (s *story) showStored() string {
	var pools, values int
	for _, disk := range s.Rows() {
		disk.Scan(rows.Pools.Key(), func(_, _ []byte) { pools++ })
		disk.Scan(rows.Values.Key(), func(_, _ []byte) { values++ })
	}
	return fmt.Sprintf("declarations=%d values=%d", pools, values)
}

func (s *story) showPayment(p domain.Payment) string {
	shown := s.showOutcome(p.ID, p.Outcome)
	if p.Detail == nil { // it is from history
		return shown
	}
	if p.State == domain.Pending {
		shown += list("awaits-voters", p.Detail.AwaitedVoters, text)
	}
	return shown + list("cast-by", p.Detail.CastBy, text) + list("awaits-shards", p.Detail.AwaitedShards, shardName)
}

func (s *story) showOutcome(id domain.PaymentID, o domain.Outcome) string {
	return paymentName(id) + " " + o.State.String() + field("reason", o.Reason) + field("culprit", o.Culprit) + field("account", s.accountName(o.Account)) +
		field("captured", o.Captured) + field("code", o.DeclineCode.String())
}

// showMemory sums what all the shards keep of open work.
func (s *story) showMemory() string {
	var payments, parts, leases, waiters, messages int
	for id := range domain.ShardID(s.Topology.Shards()) {
		one := s.Shard(id)
		l, w := one.Leases.Count()
		leases += l
		waiters += w
		payments += one.Coordinator.Open()
		parts += one.Participant.Open()
		messages += one.Ends.Backlog()
	}
	return fmt.Sprintf("payments=%d parts=%d leases=%d waiters=%d messages=%d", payments, parts, leases, waiters, messages)
}

func paymentName(id domain.PaymentID) string { return strings.TrimRight(string(id.Key[:]), "\x00") }

func (s *story) accountName(id domain.AccountID) string {
	if id == 0 {
		return ""
	}
	on, nth := s.Topology.ShardOfAccount(id), 1
	for s.Account(on, nth) != id {
		nth++
	}
	return fmt.Sprint(shardName(on), nth)
}

func text[T any](v T) string { return fmt.Sprint(v) }

// field and list print nothing for a zero value.
func field[T comparable](name string, v T) string {
	if v == *new(T) {
		return ""
	}
	return fmt.Sprintf(" %s=%v", name, v)
}

func list[T any](name string, items []T, show func(T) string) string {
	var shown []string
	for _, item := range items {
		shown = append(shown, show(item))
	}
	return field(name, strings.Join(shown, ","))
}
