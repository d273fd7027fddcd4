package check

import (
	"cmp"
	"strconv"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Each of these owns the account with its member's number, which opens with 100.
var (
	alice    = &pb.Terminal{Member: 1, Number: 1}
	bob      = &pb.Terminal{Member: 2, Number: 1}
	carol    = &pb.Terminal{Member: 3, Number: 1}
	operator = &pb.Terminal{Number: 1}
)

// A story is a made-up history of one payment by alice and one resource.
// Each attempt takes a millisecond, and the next follows a millisecond later.
type story struct {
	*recording.Writer
	t        testing.TB
	dir      string
	now      time.Time
	options  Options
	planted  bool // tell the version with the breach
	id       *pb.PaymentId
	resource *pb.Resource
}

func newStory(t testing.TB, planted bool) *story {
	s := &story{
		t: t, dir: t.TempDir(), now: time.Unix(1e9, 0), planted: planted,
		id:       &pb.PaymentId{Proposer: alice, Anchor: 1, Key: []byte("0123456789abcdef")},
		resource: &pb.Resource{Owner: 1, Name: "lock"},
	}
	s.moveTo("here")
	for member := range uint32(3) {
		s.Opened(&pb.AccountRun{First: uint64(member + 1), Count: 1, Owner: member + 1, Currency: "EUR", OpeningBalance: 100})
	}
	return s
}

// moveTo carries on in a new file on the named machine.
func (s *story) moveTo(machine string) {
	w, err := recording.CreateOn(s.dir, "story", machine, func() time.Time { return s.now })
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { w.Close() })
	s.Writer = w
}

// either picks between what a correct cluster may say and the planted breach.
func either[T any](s *story, sound, planted T) T {
	if s.planted {
		return planted
	}
	return sound
}

func (s *story) wait(d time.Duration) { s.now = s.now.Add(d) }

// begin sends a request, and returns the function that answers it.
func (s *story) begin(who *pb.Terminal, request *pb.Request) func(*pb.Response) {
	s.wait(time.Millisecond)
	attempt := s.Sent(who, request)
	return func(response *pb.Response) {
		s.wait(time.Millisecond)
		s.Answered(attempt, response)
	}
}

func (s *story) do(who *pb.Terminal, request *pb.Request, response *pb.Response) {
	s.begin(who, request)(response)
}

func (s *story) final(request *pb.Request, response *pb.Response) {
	s.wait(time.Millisecond)
	s.Answered(s.SentFinal(request), response)
}

func (s *story) verdict() *Report {
	report, err := Run(s.dir, s.options)
	if err != nil {
		s.t.Fatal(err)
	}
	return report
}

// A plant is a story in two versions: one that a correct cluster may tell, and
// one that breaks the rule and no other.
type plant struct {
	name string
	rule Rule
	tell func(*story)
}

func runPlants(t *testing.T, plants []plant) {
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			sound, planted := newStory(t, false), newStory(t, true)
			p.tell(sound)
			if report := sound.verdict(); report.Violations != 0 {
				t.Errorf("false alarm:\n%v", report)
			}
			p.tell(planted)
			report := planted.verdict()
			if report.Broken[p.rule] == 0 || len(report.Broken) > 1 {
				t.Errorf("want %s alone to be broken", p.rule)
			}
			t.Log(report)
		})
	}
}

// Payments.

const digest = "digest"

func transfer(from, to uint64, amount int64, voters ...*pb.Terminal) *pb.Terms {
	return &pb.Terms{Voters: voters, Legs: []*pb.Leg{
		{Account: from, Amount: -amount, Currency: "EUR"}, {Account: to, Amount: amount, Currency: "EUR"},
	}}
}

func (s *story) pay(terms *pb.Terms) *pb.Request {
	return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: s.id, Terms: terms}}}
}

func (s *story) invite(voter *pb.Terminal, terms *pb.Terms) {
	s.Invited(voter, &pb.Invitation{Id: s.id, Terms: terms, Digest: []byte(digest)})
}

func (s *story) vote(yes bool, digest string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: s.id, Yes: yes, Digest: []byte(digest)}}}
}

func (s *story) cancel() *pb.Request {
	return &pb.Request{Body: &pb.Request_Cancel{Cancel: &pb.CancelRequest{Id: s.id}}}
}

func (s *story) status() *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: s.id}}}
}

var (
	pending   = told(pb.State_STATE_PENDING, 0)
	committed = told(pb.State_STATE_COMMITTED, 0)
	timedOut  = told(pb.State_STATE_ABORTED, pb.Code_CODE_TIMED_OUT)
	expiredID = told(pb.State_STATE_ABORTED, pb.Code_CODE_EXPIRED)
	declined  = told(pb.State_STATE_ABORTED, pb.Code_CODE_DECLINED)
	cancelled = told(pb.State_STATE_ABORTED, pb.Code_CODE_CANCELLED)
	unknown   = &pb.Response{Body: &pb.Response_Problem{Problem: &pb.Problem{Fate: pb.Fate_FATE_UNKNOWN, Code: pb.Code_CODE_UNAVAILABLE}}}
	shed      = refusal(pb.Code_CODE_OVERLOADED)
	notFound  = refusal(pb.Code_CODE_NOT_FOUND)
	forbidden = refusal(pb.Code_CODE_NOT_PERMITTED)
	stale     = refusal(pb.Code_CODE_STALE_TOKEN)
)

func told(state pb.State, reason pb.Code) *pb.Response {
	return &pb.Response{Body: &pb.Response_Payment{Payment: &pb.Payment{State: state, Reason: reason}}}
}

func refusal(code pb.Code) *pb.Response {
	return &pb.Response{Body: &pb.Response_Problem{Problem: &pb.Problem{Fate: pb.Fate_FATE_REFUSED, Code: code}}}
}

func balance(amount, held int) *pb.Response {
	return &pb.Response{Body: &pb.Response_Account{Account: &pb.Account{
		Balance: strconv.Itoa(amount), Held: strconv.Itoa(held), Available: strconv.Itoa(amount - held), Incoming: "0",
	}}}
}

// Leases. Each lasts 10 s, and each waiter will wait an hour.

func (s *story) acquire(ticket uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Resource: s.resource, Ticket: ticket, WaitLimitMs: 3_600_000}}}
}

func (s *story) await(ticket uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: s.resource, Ticket: ticket}}}
}

func (s *story) renew(token uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Resource: s.resource, Token: token}}}
}

func (s *story) release(token uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: s.resource, Token: token}}}
}

func (s *story) declare(slots uint32, sharedWith ...uint32) {
	s.do(alice, &pb.Request{Body: &pb.Request_DeclarePool{DeclarePool: &pb.DeclarePoolRequest{Resource: s.resource, Slots: slots, SharedWith: sharedWith}}},
		&pb.Response{Body: &pb.Response_Resource{Resource: &pb.ResourceState{Slots: slots}}})
}

func (s *story) put(token, version uint64, data string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Put{Put: &pb.PutRequest{Resource: s.resource, Token: token, Version: version, Data: []byte(data)}}}
}

func (s *story) get() *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Resource: s.resource}}}
}

func (s *story) fenced(terms *pb.Terms, token uint64) *pb.Request {
	terms.Fences = []*pb.Fence{{Resource: s.resource, Token: token}}
	return s.pay(terms)
}

func leaseOf(token uint64, slot ...uint32) *pb.Lease {
	return &pb.Lease{Token: token, Slot: cmp.Or(slot...), ValidForUs: defaultTimeout.Microseconds()}
}

func granted(token uint64, slot ...uint32) *pb.Response {
	return &pb.Response{Body: &pb.Response_Standing{Standing: &pb.Standing{Lease: leaseOf(token, slot...)}}}
}

func renewed(token uint64) *pb.Response {
	return &pb.Response{Body: &pb.Response_Lease{Lease: leaseOf(token)}}
}

func queued(position uint32) *pb.Response {
	return &pb.Response{Body: &pb.Response_Standing{Standing: &pb.Standing{Position: position}}}
}

func stored(token, version uint64, data string) *pb.Response {
	return &pb.Response{Body: &pb.Response_Value{Value: &pb.Value{Token: token, Version: version, Data: []byte(data)}}}
}

var (
	written  = stored(0, 0, "")
	released = &pb.Response{Body: &pb.Response_Released{Released: &pb.Released{Ended: true}}}
)
