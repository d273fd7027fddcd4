//go:build linux

package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A setting is anything that is replaced by version: an account's controls, delegates, guard or limits, a terminal's confinement or inviters, or a requirement.
type setting struct {
	changes []change // attempts that were not refused, each with the version that it would make
	sights  []change // versions that were in force on every shard by the time of an answer, except perhaps for their closing
	reads   []change // answers, which for a setting that every shard keeps may be of a change that is under way

	proofsOfClosing []change // sights whose closing was in force too
}

type settingKey struct {
	kind    string
	account uint64
	who     terminal
}

type change struct {
	*Event
	version uint64
	value
}

type value struct {
	frozen, closing bool
	floor           int64
	members         []uint32
	limits          *pb.Restrictions
	guarded         bool
	screened        bool
	daily           int64
	demands         *pb.Requirement
}

func (v value) String() string {
	return fmt.Sprint(v.frozen, v.closing, v.floor, v.members, v.guarded, v.screened, v.daily, strings.Trim(text(v.limits)+text(v.demands), "{}"))
}

func (v value) suspended() bool { return v.limits.GetSuspended() }
func (v value) confined() bool  { return v.limits != nil && text(v.limits) != "{}" }

// forbids reports whether restrictions forbid the debits that a signer has in some terms.
func (v value) forbids(signer terminal, t *pb.Terms) bool {
	total := int64(0)
	for _, l := range t.Legs {
		if !isDebit(l) || terminalOf(l.Signer) != signer {
			continue
		}
		total -= l.Amount
		if r := v.limits; v.barsAccount(l.Account) || r.GetLimit() != 0 && (total > r.Limit || l.Currency != r.Currency) {
			return true
		}
	}
	return false
}

func (v value) barsAccount(account uint64) bool {
	return v.limits.GetReceiveOnly() || len(v.limits.GetAccounts()) > 0 && !slices.Contains(v.limits.Accounts, account)
}

// surely reports whether something was true of a setting all through a span, on every shard.
func (s *setting) surely(span Span, holds func(value) bool) bool {
	var base change
	for _, seen := range s.sights {
		if seen.Got < span.From && seen.version > base.version {
			base = seen
		}
	}
	return holds(base.value) && !slices.ContainsFunc(s.changes, func(ch change) bool {
		return ch.version > base.version && ch.Sent < span.To && !holds(ch.value)
	})
}

func (s *setting) possibly(span Span, holds func(value) bool) bool {
	return !s.surely(span, func(v value) bool { return !holds(v) })
}

func (s *setting) ever(by Time, holds func(value) bool) bool { return s.possibly(Span{-1, by}, holds) }

func (c *checker) setting(key settingKey) *setting {
	if c.settings[key] == nil {
		c.settings[key] = &setting{}
	}
	return c.settings[key]
}

func (c *checker) controls(a uint64) *setting {
	return c.setting(settingKey{kind: "controls", account: a})
}
func (c *checker) delegates(a uint64) *setting {
	return c.setting(settingKey{kind: "delegates", account: a})
}
func (c *checker) confinement(t terminal) *setting {
	return c.setting(settingKey{kind: "confinement", who: t})
}
func (c *checker) inviters(t terminal) *setting {
	return c.setting(settingKey{kind: "inviters", who: t})
}

func (c *checker) guard(a uint64) *setting {
	return c.setting(settingKey{kind: "guard", account: a})
}
func (c *checker) dailyLimit(a uint64, operators bool) *setting {
	return c.setting(settingKey{kind: map[bool]string{false: "owner's limit", true: "operators' limit"}[operators], account: a})
}

// requirement is the regulated member's. No other has one.
func (c *checker) requirement() *setting { return c.setting(settingKey{kind: "requirement"}) }

func (c *checker) mayUse(member uint32, account uint64, span Span) bool {
	return c.Accounts[account].Owner == member || c.delegates(account).possibly(span, func(v value) bool { return slices.Contains(v.members, member) })
}

func (s *setting) saw(ch change, everywhere bool) {
	s.reads = append(s.reads, ch)
	if !everywhere {
		return
	}
	s.sights = withEarliest(s.sights, ch)
	if !ch.closingInDoubt() {
		s.proofsOfClosing = withEarliest(s.proofsOfClosing, ch)
	}
}

// withEarliest adds a sight, keeping only the earliest of each version.
func withEarliest(sights []change, ch change) []change {
	i := slices.IndexFunc(sights, func(seen change) bool { return seen.version == ch.version })
	if i < 0 {
		return append(sights, ch)
	}
	if ch.Got < sights[i].Got {
		sights[i] = ch
	}
	return sights
}

// closingInDoubt reports whether a sight is the read before a change of controls. Its closing may be under way, but all else in it is in force.
// It goes by the field's name, since older checkouts lack the field.
func (ch change) closingInDoubt() bool {
	r := ch.Request.GetGetAccount()
	return r != nil && strings.Contains(text(r), "to_change=true")
}

// surelyClosing is surely for an account's closing, which only some sights prove.
func (s *setting) surelyClosing(span Span) bool {
	proven := setting{changes: s.changes, sights: s.proofsOfClosing}
	return proven.surely(span, func(v value) bool { return v.closing })
}

func (c *checker) gatherSettings() {
	c.settings, c.revoked = map[settingKey]*setting{}, map[terminal]Span{}
	for _, e := range c.events {
		attempt := func(s *setting, replaces uint64, v value) {
			if !e.refused() {
				s.changes = append(s.changes, change{e, replaces + 1, v})
			}
		}
		if r := e.Request.GetSetControls(); r != nil {
			attempt(c.controls(r.Account), uint64(r.Replaces), value{frozen: r.Frozen, closing: r.Closing, floor: r.Floor})
		} else if r := e.Request.GetSetDelegates(); r != nil {
			attempt(c.delegates(r.Account), uint64(r.Replaces), value{members: r.Delegates})
		} else if r := e.Request.GetSetConfinement(); r != nil && e.Promise == 0 {
			attempt(c.confinement(terminalOf(r.Terminal)), r.Replaces, value{limits: r.Restrictions})
		} else if r := e.Request.GetSetInviters(); r != nil {
			attempt(c.inviters(e.Who), uint64(r.Replaces), value{members: r.Members})
		} else if r := e.Request.GetSetGuard(); r != nil {
			attempt(c.guard(r.Account), uint64(r.Replaces), value{guarded: r.Guarded})
		} else if r := e.Request.GetSetScreening(); r != nil {
			attempt(c.screening(r.Account), uint64(r.Replaces), value{screened: r.Screened})
		} else if r := e.Request.GetSetDailyLimit(); r != nil && e.Promise == 0 {
			attempt(c.dailyLimit(r.Account, e.Who.Member == 0), uint64(r.Replaces), value{daily: r.Limit})
		} else if r := e.Request.GetSetRequirement(); r != nil {
			attempt(c.requirement(), uint64(r.Replaces), value{demands: &pb.Requirement{Voter: r.Voter, Fees: r.Fees}})
		}
		if a := e.Response.GetAccount(); a != nil {
			c.controls(a.Id).saw(change{e, uint64(a.ControlsVersion), value{frozen: a.Frozen, closing: a.Closing, floor: a.Floor}}, true)
			c.delegates(a.Id).saw(change{e, uint64(a.DelegatesVersion), value{members: a.Delegates}}, true)
			c.guard(a.Id).saw(change{e, uint64(a.GuardVersion), value{guarded: a.Guarded}}, true)
			if ownerOf(a.Id) == bank {
				c.screening(a.Id).saw(change{e, uint64(a.ScreeningVersion), value{screened: a.Screened}}, true)
			}
			if a.Id >= firstLimited {
				c.dailyLimit(a.Id, false).saw(change{e, uint64(a.DailyLimitVersion), value{daily: a.DailyLimit}}, true)
				c.dailyLimit(a.Id, true).saw(change{e, uint64(a.OperatorDailyLimitVersion), value{daily: a.OperatorDailyLimit}}, true)
			}
		} else if m := e.Response.GetRequirement(); m != nil && len(m.SilentShards) == 0 {
			c.requirement().saw(change{e, uint64(m.Version), value{demands: &pb.Requirement{Voter: m.Voter, Fees: m.Fees}}}, e.Request.GetSetRequirement() != nil)
		} else if m := e.Response.GetConfinement(); m != nil && len(m.SilentShards) == 0 {
			c.confinement(terminalOf(m.Terminal)).saw(change{e, m.Version, value{limits: m.Restrictions}}, e.Request.GetSetConfinement() != nil)
		} else if m := e.Response.GetInviters(); m != nil {
			c.inviters(e.Who).saw(change{e, uint64(m.Version), value{members: m.Members}}, e.Request.GetSetInviters() != nil)
		}
	}
	for _, o := range c.Ops {
		if o.Kind == "revoke" {
			s, known := c.revoked[o.Who]
			if !known {
				s = Span{o.Start, never}
			}
			if o.OK {
				s.To = min(s.To, o.End)
			}
			c.revoked[o.Who] = s
		}
	}
}

func number(s string) int64 {
	n, _ := strconv.ParseInt(s, 10, 64)
	return n
}

func (c *checker) checkSettings() {
	for key, s := range c.settings {
		oneCopy := key.account != 0
		promise := map[bool]int{true: 82, false: 86}[oneCopy]
		contents := map[uint64][]change{}
		for _, ch := range s.changes {
			contents[ch.version] = append(contents[ch.version], ch)
		}
		for _, read := range s.reads {
			content := read.value.String()
			asked := read.version == 0 && content == value{}.String() ||
				slices.ContainsFunc(contents[read.version], func(ch change) bool { return ch.Sent < read.Got && ch.value.String() == content })
			c.expect(promise, asked, "no attempt that was not refused asked for this version of the %s: %v", key.kind, read.Event)
			var newer, other *Event
			for _, seen := range s.sights {
				if seen.Got < read.Sent && seen.version > read.version {
					newer = seen.Event
				}
				if seen.version == read.version && (oneCopy || seen.Got < read.Sent) && seen.value.String() != content {
					other = seen.Event
				}
			}
			c.expect(map[bool]int{true: 42, false: 86}[oneCopy], newer == nil, "%v came after %v", read.Event, newer)
			c.expect(promise, other == nil, "one version has two contents: %v and %v", read.Event, other)
		}
	}
	for key, s := range c.settings {
		for _, ch := range s.changes {
			// An attempt that comes after a later version must be refused. One that repeats the present version may be taken for a retry.
			late := slices.ContainsFunc(s.sights, func(seen change) bool { return seen.Got < ch.Sent && seen.version > ch.version })
			if late {
				c.expect(38, !ch.ok(), "a late attempt succeeded: %v", ch.Event)
			}
			if ch.ok() && ch.Who.Member != 0 && key.kind != "inviters" {
				first := slices.IndexFunc(s.changes, func(o change) bool { return o.version == ch.version && o.value.String() == ch.value.String() })
				span := Span{s.changes[first].Sent, ch.Got}
				c.expect(85, !c.confinement(ch.Who).surely(span, value.confined) && !c.confinement(term(ch.Who.Member, 0)).surely(span, value.suspended),
					"a confined terminal changed a setting: %v", ch.Event)
			}
		}
	}
	for _, e := range c.events {
		if code := e.code(); code == pb.Code_CODE_VERSION_CONFLICT || code == pb.Code_CODE_STALE_SERIAL {
			c.expect(38, true, "")
		}
		if e.Request.GetSetControls() != nil && (e.ok() || e.code() == pb.Code_CODE_INSUFFICIENT_FUNDS) {
			a := e.Response.GetAccount()
			c.expect(81, a == nil || number(a.Available) >= a.Floor && (!a.Closing || a.Floor == 0), "%v", e)
		}
	}
}

// checkControls looks for each control that was surely in force while a payment passed the step that it forbids.
func (c *checker) checkControls(p *payment) {
	if p.outcome == nil {
		return
	}
	// One that aborted is a case too, if it met the control.
	passed, end := p.bound() != never, min(p.bound(), p.told)
	forbid := func(promise int, applies bool, what string, subject any) {
		if applies {
			c.expect(promise, !passed, "%v went through by %s, though %s %v: %v", p, seconds(end), what, subject, p.events)
		}
	}
	proposer := terminalOf(p.terms.Proposer)
	for _, l := range p.terms.Legs {
		if p.isFurtherCapture() { // what is held or incoming can always finish
			break
		}
		if !isDebit(l) {
			life := Span{p.sent, end}
			forbid(127, p.isHold() && c.guard(l.Account).surely(life, func(v value) bool { return v.guarded }) && !c.mayUse(proposer.Member, l.Account, life), "a credited account was guarded:", l.Account)
			forbid(78, c.controls(l.Account).surelyClosing(Span{p.sent, end}), "a credited account was closing:", l.Account)
			continue
		}
		signer, owner := terminalOf(l.Signer), c.Accounts[l.Account].Owner
		if span := (Span{p.yes[signer], end}); span.From < end {
			forbid(77, c.controls(l.Account).surely(span, func(v value) bool { return v.frozen }), "a debited account was frozen:", l.Account)
			forbid(43, !c.mayUse(signer.Member, l.Account, span), "its signer had no right to", l.Account)
			forbid(84, c.confinement(term(owner, 0)).surely(span, value.suspended), "an owner was suspended:", owner)
		}
	}
	suspended := func(t terminal, span Span) bool {
		return c.confinement(t).surely(span, value.suspended) || c.confinement(term(t.Member, 0)).surely(span, value.suspended)
	}
	undecided := Time(0) // it was neither decided nor authorised until after this
	for party, at := range p.yes {
		if span := (Span{at, end}); at < end {
			undecided = max(undecided, at)
			forbid(83, !p.isFurtherCapture() && c.confinement(party).surely(span, func(v value) bool { return v.forbids(party, p.terms) }), "a signer was confined:", party)
			forbid(84, suspended(party, span), "a party was suspended:", party)
		}
		if party != proposer {
			c.expect(87, !c.inviters(party).surely(Span{p.sent, p.known}, func(v value) bool {
				return len(v.members) > 0 && !slices.Contains(v.members, proposer.Member)
			}), "%v names %v, which had shut its member out", p, party)
		}
	}
	if p.terms.VoteLater && p.committed() {
		free, unconfined := false, false
		for _, e := range p.events {
			if span := (Span{e.Sent, p.told}); e.Request != nil && !e.refused() && p.standsIn(e) && e.Sent < p.told {
				free = free || !suspended(e.Who, span)
				unconfined = unconfined || !c.confinement(e.Who).surely(span, func(v value) bool { return v.forbids(proposer, p.terms) })
			}
		}
		c.expect(84, free, "only suspended terminals gave %v its last yes: %v", p, p.events)
		c.expect(83, unconfined, "only confined terminals gave %v its last yes: %v", p, p.events)
	}
	if p.terms.CaptureWithinMs == 0 && p.agreed < end {
		undecided = max(undecided, p.agreed)
	}
	for _, r := range p.reports {
		if r.says.State == pending {
			undecided = max(undecided, r.Sent)
		}
	}
	for party := range p.yes {
		s, ok := c.revoked[party]
		forbid(89, ok && s.To < undecided, "a party had been revoked:", party)
	}
}

// checkRecords holds the evidence and the acts to what was sent.
func (c *checker) checkRecords() {
	doubles := map[terminal]map[string]uint64{}
	for _, p := range c.inOrder {
		said := map[terminal]map[string]bool{}
		for _, e := range p.events {
			if said[e.Who] == nil {
				said[e.Who] = map[string]bool{}
			}
			if v := e.Request.GetVote(); v != nil {
				said[e.Who][fmt.Sprint(v.Yes)] = true
			} else if t := e.Request.GetPay().GetTerms(); t != nil {
				// A client may guess twice whether a further capture pays the fee. That must be no evidence, but our replay of its wrong guess is.
				replayedGuess := e.Tag == tagDirect && t.DrawsOn != nil && len(t.Legs) != len(p.terms.GetLegs())
				said[e.Who][fmt.Sprint("terms ", t.Memo, t.Details, replayedGuess)] = true
			}
		}
		for who, s := range said {
			if doubles[who] == nil {
				doubles[who] = map[string]uint64{}
			}
			terms := len(s)
			for _, vote := range []string{"true", "false"} {
				if s[vote] {
					terms--
				}
			}
			if s["false"] && (s["true"] || terms > 0) {
				doubles[who]["votes"]++
			}
			if terms > 1 {
				doubles[who]["terms"]++
			}
		}
	}
	for _, e := range c.Evidence {
		c.expect(129, e.Terminal.Member != bank, "the bank's gateways only disagreed, but there is %+v", e)
		did := doubles[e.Terminal]
		c.expect(36, e.DoubleVotes <= did["votes"] && (e.DoubleTerms == 0 || did["terms"] > 0), "%+v, but it did only %v", e, did)
	}
	if doubles[term(1, liar)]["votes"] > 20 {
		c.expect(36, len(c.Evidence) > 0, "there is no evidence against the liars")
	}
	acts := map[string]bool{} // an operator's call that changed nothing may be on record too
	for _, a := range c.Acts {
		acts[fmt.Sprint(a.Kind, " ", a.Details["account"], " ", number(a.Details["replaces"]))] = true
	}
	for id, a := range c.final {
		for kind, versions := range map[string]uint32{"set_controls": a.ControlsVersion, "set_delegates": a.DelegatesVersion} {
			for v := range versions {
				c.expect(103, acts[fmt.Sprint(kind, " ", id, " ", v)], "no %s that replaces version %d is on record for %v", kind, v, a)
			}
		}
	}
}
