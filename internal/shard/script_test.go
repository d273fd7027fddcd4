package shard_test

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"go.yaml.in/yaml/v3"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// TestStories runs the scripts in testdata. With -rewrite it writes their
// output afresh; read it before you accept it.
//
// There are three shards, a, b and c. Account b2 is the second on shard b, 7/door
// is a name of member 7's, 7.1 is its first terminal, and 0.1 is an operator. A
// leg is account:amount[:signer], a fence resource:token[:holder]. After each
// command, every link that is not delayed delivers all it has. The output is the
// answer, and then what followed.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newStory(t)
		s.Applied = s.observe
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			s.line = d
			s.events = nil
			answer := s.run()
			s.Flow()
			return strings.TrimSpace(answer + "\n" + strings.Join(s.events, "\n"))
		})
		if *record {
			saveLogs(t, "story-"+filepath.Base(path), s.Logs)
		}
	})
}

type story struct {
	*shardtest.Cluster
	t        *testing.T
	limits   domain.ShardLimits
	payments map[string]domain.PaymentID
	serials  domain.Serial

	line   *datadriven.TestData
	events []string
}

func newStory(t *testing.T) *story {
	return &story{Cluster: shardtest.New(t, 3), t: t, limits: domain.DefaultLimits().Shard, payments: map[string]domain.PaymentID{}}
}

// founded names the accounts, whatever has split since.
var founded = &shardtest.Cluster{Topology: domain.Unreplicated(3)}

func (s *story) run() string {
	switch s.line.Cmd {
	case "open": // ACCOUNT... owner= [balance= floor= currency= delegates=]
		settings := domain.AccountSettings{Owner: number[domain.MemberID](s, "owner"), Currency: s.currency(),
			Opening: number[int64](s, "balance"), Floor: number[int64](s, "floor")}
		for _, name := range s.words() {
			if answer := s.show(s.Open(s.account(name), settings, s.members("delegates")...)); answer != "" {
				return answer
			}
		}
	case "limits": // as in the cluster file
		s.must(yaml.Unmarshal([]byte(s.line.Input), &s.limits))
		s.SetLimits(s.limits)
	case "advance": // DURATION
		s.Advance(s.duration(s.word(0)))
	case "election": // DURATION, for which only the wall clock moves
		s.Now.Wall += domain.WallTime(s.duration(s.word(0)))
		for id := range domain.ShardID(s.Topology.Shards()) {
			s.Apply(id, shard.Entry{NewLeader: true})
		}
	case "outage": // DURATION [wall=], as monotonic clocks have measured it, and as the wall clocks have if they differ
		gap := commit.Gap{Least: s.duration(s.word(0)), Slack: time.Millisecond}
		s.Now.Wall += domain.WallTime(gap.Least)
		if s.line.HasArg("wall") {
			arg, _ := s.line.Arg("wall")
			s.Now.Wall += domain.WallTime(s.duration(arg.Vals[0]) - gap.Least)
		}
		for id := range domain.ShardID(s.Topology.Shards()) {
			s.Apply(id, shard.Entry{NewLeader: true, Gap: gap})
		}
	case "doubt": // DURATION, by which a new leader's stamps may be behind, or no longer are
		s.Doubt = commit.Doubt{Most: s.duration(s.word(0))}
		for id := range domain.ShardID(s.Topology.Shards()) {
			s.Apply(id, shard.Entry{NewLeader: s.Doubt.Most > 0})
		}
	case "jump": // DURATION, of the wall clock under one leader
		s.Now.Wall += domain.WallTime(s.duration(s.word(0)))
		s.Advance(0)
	case "delay", "resume": // FROM TO
		s.Delayed[s.link()] = s.line.Cmd == "delay"
	case "deliver": // FROM TO, once
		s.Deliver(s.link())
	case "silent": // TERMINAL RESOURCE [ticket= cut-off], as its leader would find
		waiter := lease.Key{Terminal: s.terminal(s.word(0)), Resource: s.resource(s.word(1)), Ticket: s.ticket()}
		s.Apply(s.Topology.ShardOfResource(waiter.Resource), shard.Entry{Silent: []lease.Key{waiter}, CutOff: s.line.HasArg("cut-off")})
	case "revoke": // TERMINAL
		for id := range domain.ShardID(s.Topology.Shards()) {
			s.Call(call.Call{Caller: shardtest.Operator, Request: &call.Revoke{OnShard: call.OnShard{To: id}, Terminal: s.terminal(s.word(0))}})
		}
	case "confine": // CALLER TERMINAL [suspended receive-only accounts= limit= daily= replaces= on=SHARD]
		return s.confine()
	case "require": // CALLER MEMBER [voter= fee=ACCOUNT:FIXED:BASIS-POINTS replaces= on=SHARD]
		return s.require()
	case "know-accounts": // from now on, leaders know which accounts exist
		s.KnowsAccounts = true
	case "stored": // the rows of declarations and values on all disks
		return s.showStored()
	case "memory":
		return s.showMemory()
	default: // CALLER SUBJECT ...
		caller := s.terminal(s.word(0))
		return s.show(s.Call(call.Call{Caller: caller, Gateway: s.line.HasArg("gateway"), Request: s.request(caller, s.word(1))}))
	}
	return ""
}

func (s *story) request(caller domain.TerminalID, subject string) call.Request {
	account := func() call.OnAccount { return call.OnAccount{Account: s.account(subject)} }
	resource := func() call.OnResource { return call.OnResource{Resource: s.resource(subject)} }
	token, ttl := number[domain.Token](s, "token"), s.duration(s.value("ttl"))
	cursor, limit := number[uint64](s, "cursor"), number[int](s, "limit")

	switch s.line.Cmd {
	case "pay":
		terms := s.terms()
		return &call.Pay{ID: s.payment(caller, subject, terms.Legs[0].Account), Terms: terms}
	case "vote":
		return s.vote(s.payment(caller, subject, 0))
	case "capture":
		return &call.Vote{ID: s.payment(caller, subject, 0), Yes: true, Amount: number[int64](s, "amount")}
	case "cancel":
		return &call.Cancel{ID: s.payment(caller, subject, 0)}
	case "status":
		return &call.Status{ID: s.payment(caller, subject, 0)}

	case "account":
		return &call.GetAccount{OnAccount: account()}
	case "delegate":
		return &call.SetDelegates{OnAccount: account(), Delegates: s.members("to"), Replaces: number[domain.Revision](s, "replaces")}
	case "guard":
		return &call.SetGuard{OnAccount: account(), Guarded: !s.line.HasArg("off"), Replaces: number[domain.Revision](s, "replaces")}
	case "screen":
		return &call.SetScreening{OnAccount: account(), Screened: !s.line.HasArg("off"), Replaces: number[domain.Revision](s, "replaces")}
	case "daily":
		return &call.SetDailyLimit{OnAccount: account(), Limit: int64(limit), Replaces: number[domain.Revision](s, "replaces")}
	case "refunded":
		return &call.GetRefunded{OnAccount: account(), Sale: s.payments[s.value("of")]}
	case "order":
		return &call.FindOrder{OnAccount: account(), Reference: s.value("ref")}
	case "holds":
		return &call.ListHolds{OnShard: call.OnShard{To: shardNamed(subject)}, Member: number[domain.MemberID](s, "member")}
	case "control":
		controls := domain.Controls{Frozen: s.line.HasArg("frozen"), Closing: s.line.HasArg("closing"), Floor: number[int64](s, "floor")}
		return &call.SetControls{OnAccount: account(), Controls: controls, Replaces: number[domain.Revision](s, "replaces")}
	case "statement":
		return &call.Statement{OnAccount: account(), Cursor: cursor, Limit: limit}
	case "feed":
		return &call.Feed{OnShard: call.OnShard{To: shardNamed(subject)}, Cursor: cursor, Limit: limit}
	case "inviters":
		return &call.GetInviters{OnShard: call.OnShard{To: shardNamed(subject)}}
	case "accept":
		return &call.SetInviters{OnShard: call.OnShard{To: shardNamed(subject)}, Members: s.members("from"), Replaces: number[domain.Revision](s, "replaces")}
	case "budgets":
		return &call.GetBudgets{OnShard: call.OnShard{To: shardNamed(subject)}}
	case "budget":
		return &call.SetBudget{OnShard: call.OnShard{To: shardNamed(subject)}, For: domain.ParseBudgetScope(s.value("for")),
			Budget: domain.Budget{Payments: number[int](s, "payments"), KeptBytes: number[int](s, "kept")}, Replaces: number[domain.Revision](s, "replaces")}
	case "close-period":
		return &call.ClosePeriod{OnShard: call.OnShard{To: shardNamed(subject)}, Period: number[domain.Period](s, "period")}
	case "positions":
		return &call.GetSettlement{OnShard: call.OnShard{To: shardNamed(subject)}, Period: number[domain.Period](s, "period"), Member: number[domain.MemberID](s, "member")}
	case "survey":
		return &call.Survey{OnShard: call.OnShard{To: shardNamed(subject)}, AuthorisedBy: s.terminal(s.value("authorised-by"))}
	case "acts":
		acts := &call.ListActs{OnShard: call.OnShard{To: shardNamed(subject)}, After: cursor}
		if s.line.HasArg("members") {
			acts.List = call.ByMembers
		}
		return acts
	case "drain":
		return &call.Drain{OnServer: call.OnServer{OnShard: call.OnShard{To: shardNamed(subject)}, Server: 1, Version: number[uint64](s, "version")}}

	case "acquire":
		return &call.Acquire{OnResource: resource(), Ticket: s.ticket(), Serial: s.serial(), TTL: ttl, WaitLimit: s.duration(s.value("wait"))}
	case "await":
		return &call.Await{OnResource: resource(), Ticket: s.ticket()}
	case "renew":
		return &call.Renew{OnResource: resource(), Token: token, TTL: ttl}
	case "release":
		return &call.Release{OnResource: resource(), Token: token, Ticket: number[domain.Ticket](s, "ticket"), Serial: s.serial()}
	case "end-lease":
		return &call.EndLease{OnResource: resource(), Token: token}
	case "inspect":
		return &call.Inspect{OnResource: resource()}
	case "declare":
		return &call.DeclarePool{OnResource: resource(), Slots: number[uint32](s, "slots"), SharedWith: s.members("share"),
			Replaces: number[domain.Revision](s, "replaces"), MaxHold: s.duration(s.value("hold"))}
	case "delete":
		return &call.DeletePool{OnResource: resource(), Replaces: number[domain.Revision](s, "replaces")}
	case "put":
		return &call.Put{OnResource: resource(), Cell: s.cell(),
			Value: domain.Value{Version: number[uint64](s, "version"), Token: token, Data: []byte(s.value("data")), Deleted: s.line.HasArg("delete")}}
	case "get":
		return &call.Get{OnResource: resource(), Cell: s.cell()}
	case "check":
		return &call.CheckToken{OnResource: resource(), Token: token, Holder: s.terminal(s.value("holder"))}
	}
	s.line.Fatalf(s.t, "no command is called %q", s.line.Cmd)
	return nil
}

func (s *story) confine() string {
	to := domain.Restrictions{Suspended: s.line.HasArg("suspended"), ReceiveOnly: s.line.HasArg("receive-only"), Limit: number[int64](s, "limit"), DailyLimit: number[int64](s, "daily")}
	if to.Limit != 0 || to.DailyLimit != 0 {
		to.Currency = s.currency()
	}
	for _, name := range s.values("accounts") {
		to.Accounts = append(to.Accounts, s.account(name))
	}
	return s.everywhere(func(on call.OnShard) call.Request {
		return &call.SetConfinement{OnShard: on, Terminal: s.terminal(s.word(1)), Restrictions: to, Replaces: number[uint64](s, "replaces")}
	})
}

func (s *story) require() string {
	demands := domain.Demands{Voter: s.terminal(s.value("voter"))}
	for _, fee := range s.values("fee") {
		f := strings.Split(fee, ":")
		demands.Fees = append(demands.Fees, domain.Fee{Currency: s.currency(), Account: s.account(f[0]), Fixed: s.integer(f[1]), BasisPoints: uint32(s.integer(f[2]))})
	}
	return s.everywhere(func(on call.OnShard) call.Request {
		return &call.SetRequirement{OnShard: on, Member: domain.MemberID(s.integer(s.word(1))), Demands: demands, Replaces: number[domain.Revision](s, "replaces")}
	})
}

// everywhere shows each different answer that the shards give.
func (s *story) everywhere(request func(call.OnShard) call.Request) string {
	var answers []string
	for id := range domain.ShardID(s.Topology.Shards()) {
		if !s.line.HasArg("on") || id%3 == shardNamed(s.value("on")) {
			answers = append(answers, s.show(s.Call(call.Call{Caller: s.terminal(s.word(0)), Request: request(call.OnShard{To: id})})))
		}
	}
	return strings.Join(slices.Compact(answers), "\n")
}

func (s *story) terms() domain.Terms {
	terms := domain.Terms{VoteTimeout: s.duration(s.value("timeout")), VoteLater: s.line.HasArg("later"), CaptureWithin: s.duration(s.value("within"))}
	terms.Details = strings.Repeat("d", number[int](s, "details"))
	for _, leg := range s.values("legs") {
		f := strings.Split(leg+":", ":")
		terms.Legs = append(terms.Legs, domain.Leg{Account: s.account(f[0]), Amount: s.integer(f[1]), Signer: s.terminal(f[2]), Currency: s.currency()})
	}
	for _, fence := range s.values("fences") {
		f := strings.Split(fence+":", ":")
		terms.Fences = append(terms.Fences, domain.Fence{Resource: s.resource(f[0]), Token: domain.Token(s.integer(f[1])), Holder: s.terminal(f[2])})
	}
	for _, voter := range s.values("voters") {
		terms.Voters = append(terms.Voters, s.terminal(voter))
	}
	var purpose domain.Purpose
	if s.line.HasArg("refunds") {
		sale, known := s.payments[s.value("refunds")] // whatever anchor the refund has
		if !known {
			sale = s.payment(s.terminal(s.word(0)), s.value("refunds"), terms.Legs[0].Account)
		}
		purpose.Refunds = &sale
	}
	if s.line.HasArg("draws") {
		purpose.DrawsOn = new(s.payments[s.value("draws")])
	}
	if s.line.HasArg("ref") {
		purpose.Reference = s.value("ref")
		purpose.OnceWithin = s.duration(s.value("once"))
	}
	terms.Remittance = purpose.Remittance()
	return terms
}

// payment returns the id that a name was first used for. With anchor=, it is a new one.
func (s *story) payment(proposer domain.TerminalID, name string, anchor domain.AccountID) domain.PaymentID {
	if s.line.HasArg("anchor") {
		anchor = s.account(s.value("anchor"))
	} else if id, known := s.payments[name]; known {
		return id
	}
	id := domain.PaymentID{Time: shardtest.IDTime, Maker: proposer, Anchor: anchor}
	if s.line.HasArg("now") { // for a story that outlasts the id window
		id.Time = max(s.Shard(0).IDClock, domain.IDTimeAt(s.Generation, s.Now.Wall))
	}
	copy(id.Key[:], name)
	s.payments[name] = id
	return id
}

// vote uses the digest that an invitation would have brought, unless it is forged or bare.
func (s *story) vote(id domain.PaymentID) *call.Vote {
	vote := &call.Vote{ID: id, Yes: s.word(2) == "yes", Digest: domain.Digest{1}, ForMember: s.line.HasArg("for-member")}
	copy(vote.DeclineCode[:], s.value("code"))
	p, found := s.Call(call.Call{Caller: shardtest.Operator, Request: &call.Status{ID: id}}).(*domain.Payment)
	if s.line.HasArg("bare") {
		vote.Digest = domain.Digest{}
	} else if found && !s.line.HasArg("forged") {
		vote.Digest = p.Detail.Digest
	}
	return vote
}

func (s *story) must(err error) {
	if err != nil {
		s.line.Fatalf(s.t, "%v", err)
	}
}

func (s *story) words() (words []string) {
	for _, arg := range s.line.CmdArgs {
		if len(arg.Vals) == 0 {
			words = append(words, arg.Key)
		}
	}
	return words
}

func (s *story) word(i int) string { return s.words()[i] }

func (s *story) values(key string) []string {
	arg, _ := s.line.Arg(key)
	return arg.Vals
}

func (s *story) value(key string) string { return strings.Join(s.values(key), ",") }

func (s *story) integer(text string) int64 {
	if text == "" {
		return 0
	}
	n, err := strconv.ParseInt(text, 10, 64)
	s.must(err)
	return n
}

func number[N ~int | ~int64 | ~uint32 | ~uint64](s *story, key string) N {
	return N(s.integer(s.value(key)))
}

func (s *story) duration(text string) time.Duration {
	if text == "" {
		return 0
	}
	if text == "forever" {
		return domain.NoMaxHold
	}
	d, err := time.ParseDuration(text)
	s.must(err)
	return d
}

func (s *story) cell() domain.Cell {
	if !s.line.HasArg("slot") {
		return 0
	}
	return domain.CellOf(number[uint32](s, "slot"))
}

func (s *story) ticket() domain.Ticket { return max(1, number[domain.Ticket](s, "ticket")) }

// serial returns the one that the line gives, or else one that is higher than any before.
func (s *story) serial() domain.Serial {
	serial := cmp.Or(number[domain.Serial](s, "serial"), s.serials+1)
	s.serials = max(s.serials, serial)
	return serial
}

func (s *story) currency() domain.Currency {
	if s.line.HasArg("currency") {
		return domain.CurrencyOf(s.value("currency"))
	}
	return domain.CurrencyOf("EUR")
}

func (s *story) members(key string) (members []domain.MemberID) {
	for _, text := range s.values(key) {
		members = append(members, domain.MemberID(s.integer(text)))
	}
	return members
}

func (s *story) terminal(text string) domain.TerminalID {
	member, n, _ := strings.Cut(text, ".")
	return domain.Terminal(domain.MemberID(s.integer(member)), uint32(s.integer(n)))
}

func shardNamed(name string) domain.ShardID { return domain.ShardID(name[0] - 'a') }
func shardName(id domain.ShardID) string    { return fmt.Sprintf("%c", 'a'+id) }

func (s *story) link() shardtest.Link {
	return shardtest.Link{From: shardNamed(s.word(0)), To: shardNamed(s.word(1))}
}

func (s *story) account(name string) domain.AccountID {
	return founded.Account(shardNamed(name), int(s.integer(name[1:])))
}

func (s *story) resource(name string) domain.Resource {
	if owner, lock, named := strings.Cut(name, "/"); named {
		return domain.Resource{Owner: domain.MemberID(s.integer(owner)), Name: lock}
	}
	return domain.Resource{Account: s.account(name)}
}
