//go:build linux

package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A script writes the record of a sound cluster by hand. Each call takes a millisecond, and the next begins one later.
type script struct {
	Record
	now      Time
	balances map[uint64]int64
	postings []*pb.Posting
}

func (s *script) call(who terminal, tag string, request *pb.Request, response *pb.Response) {
	s.now += 2 * time.Millisecond
	head := Head{Who: who, Server: 1, Sent: s.now, Got: s.now + time.Millisecond, Tag: tag}
	s.Events = append(s.Events, &Event{Head: head, Request: request, Response: response})
}

func (s *script) post(id *pb.PaymentId, account uint64, amount int64) {
	s.balances[account] += amount
	s.postings = append(s.postings, &pb.Posting{Number: uint64(len(s.postings) + 1), Account: account, Amount: amount, Currency: "EUR",
		Balance: fmt.Sprint(s.balances[account]), Payment: id, Period: 1})
}

// pay commits a payment from account 2 to account 3, once the voters have said yes.
func (s *script) pay(amount int64, voters ...terminal) {
	who, terms := term(2, 1), client.Transfer(2, 3, amount, "EUR")
	terms.Voters = voters
	terms.VoteTimeout = time.Second
	id := client.PaymentID{Proposer: who, Anchor: 2, Time: uint64(s.Began.Add(s.now).UnixMilli())}
	detail := &pb.PaymentDetail{Terms: filled(terms.Proto(), who), Digest: []byte{byte(amount)}}
	request := payRequest(id, terms, false)
	for _, voter := range voters {
		open := paymentResponse(&pb.Payment{Id: id.Proto(), State: pending})
		s.call(who, "", request, open)
		s.Events = append(s.Events, &Event{Head: Head{Who: voter, Sent: -1, Got: s.now + time.Millisecond},
			Invitation: &pb.Invitation{Id: id.Proto(), Terms: detail.Terms, Digest: detail.Digest}})
		vote := voteRequest(id.Proto(), detail.Digest, true, 0)
		if voter.Number == 0 {
			voter.Number, vote.GetVote().ForMember = 1, true
		}
		s.call(voter, "", vote, open)
	}
	s.call(who, "", request, paymentResponse(&pb.Payment{Id: id.Proto(), State: committed}))
	s.call(who, "", statusRequest(id.Proto(), true), paymentResponse(&pb.Payment{Id: id.Proto(), State: committed, Detail: detail}))
	s.post(id.Proto(), 2, -amount)
	s.post(id.Proto(), 3, amount)
}

// remit has the shop pay a bank's customer, with details. If there is a code, a gateway declines with it.
func (s *script) remit(code string) {
	who, terms := term(shop, 1), client.Transfer(remitter, firstScreened, 5, "EUR")
	terms.Details = []byte("invoice 7")
	id := client.PaymentID{Proposer: who, Anchor: remitter, Time: uint64(s.Began.Add(s.now).UnixMilli())}
	outcome := &pb.Payment{Id: id.Proto(), State: committed}
	if code != "" {
		terms.Voters = []terminal{term(bank, 1)}
		outcome.State, outcome.Reason, outcome.Culprit, outcome.DeclineCode = aborted, pb.Code_CODE_DECLINED, term(bank, 1).Proto(), code
		s.call(who, "", payRequest(id, terms, false), paymentResponse(&pb.Payment{Id: id.Proto(), State: pending}))
		no := voteRequest(id.Proto(), nil, false, 0)
		no.GetVote().DeclineCode = code
		s.call(term(bank, 1), "", no, paymentResponse(outcome))
	} else {
		s.call(who, "", payRequest(id, terms, true), paymentResponse(outcome))
		s.post(id.Proto(), remitter, -5)
		s.post(id.Proto(), firstScreened, 5)
	}
	outcome = proto.CloneOf(outcome)
	outcome.Detail = &pb.PaymentDetail{Terms: filled(terms.Proto(), who)}
	s.call(who, "", statusRequest(id.Proto(), true), paymentResponse(outcome))
}

// stream adds what a feed with terms and `tollgate changes` should have given.
func (s *script) stream() {
	c, page := check(&s.Record), &pb.PostingPage{}
	add := func(l Line) { l.Cursor = fmt.Sprintf("%04d", len(s.Stream)); s.Stream = append(s.Stream, l) }
	for _, m := range s.postings {
		if m.Payment == nil {
			add(Line{Kind: "account", Posted: []LineLeg{{m.Account, m.Amount}}})
			continue
		}
		m = proto.CloneOf(m)
		m.Terms, page.Postings = c.payment(m.Payment).terms, append(page.Postings, m)
	}
	for _, p := range c.inOrder {
		l := Line{Kind: "payment", ID: idOf(p.id).String(), State: nameOf(p.outcome.State), Reason: nameOf(p.outcome.Reason), DeclineCode: p.outcome.DeclineCode, Period: 1}
		l.Terms.Details = p.terms.Details
		for _, leg := range p.terms.Legs {
			l.Terms.Legs = append(l.Terms.Legs, LineLeg{leg.Account, leg.Amount})
		}
		if p.committed() {
			l.Posted = l.Terms.Legs
		}
		add(l)
	}
	request := feedRequest("", 0)
	request.GetFeed().Terms = true
	s.call(operator, "", request, &pb.Response{Body: &pb.Response_Postings{Postings: page}})
	s.Ops = append(s.Ops, Op{Kind: "stream-through-now", OK: true})
}

// queue has some terminals wait for the lock, and hold it in turn.
func (s *script) queue(waiters ...terminal) {
	standing := func(s *pb.Standing) *pb.Response { return &pb.Response{Body: &pb.Response_Standing{Standing: s}} }
	for i, who := range waiters {
		acquire := &pb.AcquireRequest{Resource: lock.Proto(), Ticket: 1, TtlMs: 10_000, WaitLimitMs: 60_000}
		s.call(who, "", &pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}}, standing(&pb.Standing{Position: uint32(i + 1)}))
	}
	for i, who := range waiters {
		lease := &pb.Lease{Resource: lock.Proto(), Holder: who.Proto(), Token: uint64(i + 1), ValidForUs: 10_000_000}
		s.call(who, "", &pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: lock.Proto(), Ticket: 1}}}, standing(&pb.Standing{Lease: lease}))
		s.call(who, "", &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: lock.Proto(), Token: lease.Token}}}, &pb.Response{})
	}
}

// list adds the listing that a reader of account 2 should have collected.
func (s *script) list(kind string) {
	l := &Listing{Kind: kind, Who: term(2, 1), Account: 2, Start: s.now, Complete: true}
	for _, p := range s.postings {
		if p.Account == l.Account {
			l.Places = append(l.Places, Place{p.Shard, p.Number})
		}
	}
	if kind == "statement" {
		slices.Reverse(l.Places)
	}
	s.Listings = append(s.Listings, l)
}

func soundRecord() *Record {
	s := &script{balances: map[uint64]int64{}}
	s.Record = Record{Began: time.Unix(1_800_000_000, 0), Window: 2 * time.Second, Accounts: map[uint64]Opening{}, Finished: true}
	accounts := []uint64{2, 3, firstScreened, remitter}
	for _, a := range accounts {
		s.Accounts[a] = Opening{Owner: ownerOf(a), Currency: "EUR", Balance: 1000}
		s.post(nil, a, 1000)
	}
	for amount := range int64(30) {
		s.pay(amount + 1)
	}
	s.pay(31, term(3, 1))
	s.pay(32, client.Member(patchyBank))
	s.remit("")
	s.remit("AC04")
	s.queue(term(1, 1), term(1, 2))
	for _, kind := range []string{"feed", "follow", "statement"} {
		s.list(kind)
	}
	for _, tag := range []string{"", tagFinal} {
		s.call(operator, tag, feedRequest("", 0), &pb.Response{Body: &pb.Response_Postings{Postings: &pb.PostingPage{Postings: s.postings}}})
	}
	for _, a := range accounts {
		balance := fmt.Sprint(s.balances[a])
		s.call(operator, tagFinal, accountRequest(a), &pb.Response{Body: &pb.Response_Account{Account: &pb.Account{Id: a, Currency: "EUR", Balance: balance, Available: balance}}})
	}
	s.Ops = []Op{{Kind: "process", OK: true}, {Kind: "audit", OK: true}}
	s.stream()
	return &s.Record
}

func TestASoundRecordBreaksNoPromise(t *testing.T) {
	for promise, r := range check(soundRecord()).results {
		if r.broken > 0 {
			t.Errorf("P%d: %q", promise, r.examples)
		}
	}
}

// The other breaches need what only a real run has, such as receipts and a restore: -self-check plants them all.
func TestPlantedBreachesAreCaught(t *testing.T) {
	record := soundRecord()
	truth := check(record)
	needed := []int{1, 2, 3, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 160, 161, 162, 163, 165, 166, 167, 168}
	for _, b := range breaches {
		verdict := b.try(record, truth)
		if verdict == missed || verdict == noPlace && slices.Contains(needed, b.promise) {
			t.Errorf("P%d, %s: %s", b.promise, b.what, verdict)
		}
	}
}

func TestAClientThatSaysRefusedAnswersForEachOfItsOwnAttempts(t *testing.T) {
	type attempt struct {
		tag    string
		answer *pb.Response
	}
	refused := refusal(pb.Code_CODE_REVOKED)
	for name, test := range map[string]struct {
		attempts []attempt
		broken   int
	}{
		"its attempt was refused":                 {[]attempt{{"", refused}}, 0},
		"it made none, and a direct one was lost": {[]attempt{{tagDirect, nil}}, 0},
		"its attempt was lost":                    {[]attempt{{"", nil}}, 1},
		"one was lost, and one refused":           {[]attempt{{"", nil}, {"", refused}}, 1},
		"its own was lost, a direct one refused":  {[]attempt{{"", nil}, {tagDirect, refused}}, 1},
	} {
		s, who := new(script), term(2, 1)
		id := client.PaymentID{Proposer: who, Anchor: 2, Time: 1}
		for _, a := range test.attempts {
			s.call(who, a.tag, payRequest(id, client.Transfer(2, 3, 1, "EUR"), true), a.answer)
		}
		s.Ops = []Op{{Kind: "pay", Who: who, ID: id, End: time.Second, Refused: true}}
		if got := check(&s.Record).broken(23); got != test.broken {
			t.Errorf("%s: %d breaches of P23, want %d", name, got, test.broken)
		}
	}
}

func TestARevocationExplainsAnAbortOnlyOfWhatThatTerminalAgreedTo(t *testing.T) {
	proposer, colleague, stranger := term(2, 1), term(2, 10), term(3, 10)
	for name, test := range map[string]struct {
		voter, revoked, culprit terminal
		broken                  int
	}{
		"the proposer was revoked":        {colleague, proposer, proposer, 0},
		"its stand-in was revoked":        {colleague, colleague, colleague, 0},
		"a colleague that never voted":    {proposer, colleague, colleague, 1},
		"a stranger that cannot stand in": {stranger, stranger, stranger, 1},
		"a stand-in that was not revoked": {colleague, stranger, colleague, 1},
	} {
		s, terms := new(script), client.Transfer(2, 3, 1, "EUR")
		terms.VoteLater, terms.VoteTimeout = true, time.Second
		id := client.PaymentID{Proposer: proposer, Anchor: 2, Time: 1}
		open := paymentResponse(&pb.Payment{Id: id.Proto(), State: pending})
		s.call(proposer, "", payRequest(id, terms, false), open)
		s.call(test.voter, "", voteRequest(id.Proto(), nil, true, 0), open)
		s.Ops = []Op{{Kind: "revoke", Who: test.revoked, Start: s.now, End: s.now + time.Millisecond, OK: true}}
		s.call(proposer, "", statusRequest(id.Proto(), true), paymentResponse(&pb.Payment{Id: id.Proto(), State: aborted,
			Reason: pb.Code_CODE_REVOKED, Culprit: test.culprit.Proto(), Detail: &pb.PaymentDetail{Terms: filled(terms.Proto(), proposer)}}))
		if got := check(&s.Record).broken(34); got != test.broken {
			t.Errorf("%s: %d breaches of P34, want %d", name, got, test.broken)
		}
	}
}

func TestAReadBeforeAChangeProvesAllButAClosing(t *testing.T) {
	s, plain, toChange := new(script), accountRequest(2), accountRequest(2)
	r := toChange.GetGetAccount().ProtoReflect()
	field := r.Descriptor().Fields().ByName("to_change")
	if field == nil {
		t.Skip("this checkout has no such read")
	}
	r.Set(field, protoreflect.ValueOf(true))
	for _, read := range []*pb.Request{toChange, plain} {
		s.call(term(2, 1), "", read, &pb.Response{Body: &pb.Response_Account{Account: &pb.Account{Id: 2, ControlsVersion: 1, Frozen: true, Closing: true}}})
		c := &checker{Record: &s.Record, events: s.Events}
		c.gatherSettings()
		after := Span{s.now + time.Second, s.now + 2*time.Second}
		frozen, closing := c.controls(2).surely(after, func(v value) bool { return v.frozen }), c.controls(2).surelyClosing(after)
		if !frozen || closing != (read == plain) {
			t.Errorf("after %v it is surely frozen: %v, and surely closing: %v", read, frozen, closing)
		}
	}
}

func TestEveryPromiseHasATitle(t *testing.T) {
	list, err := os.ReadFile("PROMISES.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := regexp.MustCompile(`(?m)^\| P(\d+) \|`).FindAllSubmatch(list, -1)
	if len(rows) != len(titles) {
		t.Fatalf("%d promises have %d titles", len(rows), len(titles))
	}
	for i, row := range rows {
		if string(row[1]) != fmt.Sprint(i+1) {
			t.Errorf("row %d is P%s", i+1, row[1])
		}
	}
}

func TestAWithdrawalExplainsNotWaitingOnlyIfItWasSentBeforeTheAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		ticket uint64
		after  Time // the Await was sent, which takes a millisecond
		broken int
	}{
		"it was sent first":        {1, -time.Microsecond, 0},
		"it overtook the Await":    {1, time.Millisecond / 2, 0},
		"it followed the answer":   {1, time.Millisecond + time.Microsecond, 1},
		"it was of another ticket": {2, time.Millisecond / 2, 1},
	} {
		s, who := new(script), term(1, 1)
		acquire := &pb.AcquireRequest{Resource: lock.Proto(), Ticket: 1, TtlMs: 10_000, WaitLimitMs: 60_000}
		s.call(who, "", &pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}}, &pb.Response{Body: &pb.Response_Standing{Standing: &pb.Standing{Position: 1}}})
		s.call(who, "", &pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: lock.Proto(), Ticket: 1}}}, refusal(pb.Code_CODE_NOT_WAITING))
		sent := s.now + test.after
		s.call(who, "", &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: lock.Proto(), Ticket: test.ticket}}}, &pb.Response{})
		s.Events[2].Sent = sent
		if got := check(&s.Record).broken(14); got != test.broken {
			t.Errorf("%s: %d breaches of P14, want %d", name, got, test.broken)
		}
	}
}

func TestAnAuditMayFindOnlyTheDamageThatAFaultDidAndOnlyOnce(t *testing.T) {
	const ours = "DIFFERS: shard 0: server 2: segment 8: damaged segment: it does not end with a trailer whose checksum is right\n"
	const unchecked = "not checked: server 5\n"
	audit := func(second Time, findings string) Op {
		return Op{Kind: "audit", Start: second * time.Second, End: (second + 1) * time.Second, Exit: 1,
			Text: "Cut 14: 3 shards.\n" + findings + "tollgate: the audit found differences (exit 1)"}
	}
	other := func(old, new string) string { return strings.Replace(ours, old, new, 1) }
	last := audit(30, ours)
	last.Kind = "final-audit"
	for name, test := range map[string]struct {
		audits []Op
		broken int
	}{
		"during the fault":                  {[]Op{audit(11, ours)}, 0},
		"after it":                          {[]Op{audit(30, ours)}, 0},
		"incomplete, during the fault":      {[]Op{audit(11, ours+unchecked)}, 0},
		"incomplete, in calm weather":       {[]Op{audit(30, ours+unchecked)}, 1},
		"with a bad copy, in calm weather":  {[]Op{audit(30, ours+"BAD COPY in the archive: shard 0\n")}, 1},
		"before the damage":                 {[]Op{audit(9, ours)}, 1},
		"again, so that it was not mended":  {[]Op{audit(11, ours), audit(30, ours)}, 1},
		"at the end, so that it never was":  {[]Op{last}, 1},
		"another server":                    {[]Op{audit(11, other("server 2", "server 22"))}, 1},
		"another segment":                   {[]Op{audit(11, other("segment 8", "segment 80"))}, 1},
		"another finding about the segment": {[]Op{audit(11, other("damaged segment", "its rows have the tally"))}, 1},
		"another difference beside it":      {[]Op{audit(11, ours+"DIFFERS: EUR: money is not conserved\n")}, 1},
		"differences that it does not name": {[]Op{audit(11, "")}, 1},
		"with a panic":                      {[]Op{audit(11, ours+"panic: nil map\n")}, 1},
	} {
		fault := Fault{Kinds: []string{"segment-damaged"}, Start: 10 * time.Second, End: 12 * time.Second, Whole: 13 * time.Second,
			Damaged: []Damage{{Server: 2, Segment: 8, At: 11 * time.Second}}}
		c := check(&Record{Ops: test.audits, Faults: []Fault{fault}})
		if c.broken(107) != test.broken || c.broken(58) != test.broken {
			t.Errorf("%s: %d breaches of P107 and %d of P58, want %d", name, c.broken(107), c.broken(58), test.broken)
		}
	}
}
