package check

import (
	"math"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAtomicity(t *testing.T) {
	runPlants(t, []plant{
		{"a voter hears another outcome", OneOutcome, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.do(bob, s.vote(true, digest), committed)
			s.Notified(alice, &pb.Payment{Id: s.id, State: either(s, pb.State_STATE_COMMITTED, pb.State_STATE_ABORTED)})
		}},
		{"a late vote changes the outcome", OneOutcome, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), timedOut)
			s.do(bob, s.vote(true, digest), either(s, timedOut, committed))
		}},
		{"a payment that committed is forgotten, and expires", OneOutcome, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
			s.do(alice, s.status(), either(s, committed, expiredID))
		}},
		{"a payment that was pending is forgotten, and expires", Remembered, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), either(s, unknown, pending))
			s.do(alice, s.pay(transfer(1, 2, 20)), expiredID) // whatever the terms
			s.do(alice, s.pay(transfer(1, 2, 30)), expiredID)
		}},
		{"an id that was never sent expires, and then is not found", Remembered, func(s *story) {
			s.do(alice, s.status(), expiredID)
			s.do(alice, s.status(), either(s, expiredID, refusal(pb.Code_CODE_NOT_FOUND)))
		}},
		{"another time makes another payment", OneOutcome, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), timedOut)
			s.id = &pb.PaymentId{Proposer: alice, Anchor: 1, Key: s.id.Key, Time: either(s, s.id.Time+1, s.id.Time)}
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), unknown)
			s.do(bob, s.vote(true, digest), committed)
		}},
		{"two terminals send one id, and it is paid twice", Balance, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
			twin := &pb.Terminal{Member: alice.Member, Number: alice.Number + 1}
			s.id = &pb.PaymentId{Proposer: twin, Anchor: 1, Key: s.id.Key}
			s.do(twin, s.pay(transfer(1, 2, 10)), committed)
			s.do(alice, accountRequest(1), balance(either(s, 90, 80), 0))
		}},
		{"a yes for the proposer comes from another member", EveryYes, func(s *story) {
			terms := transfer(1, 2, 10)
			terms.VoteLater = true
			s.do(alice, s.pay(terms), pending)
			s.begin(either(s, &pb.Terminal{Member: alice.Member, Number: alice.Number + 1}, bob), s.vote(true, ""))
			s.do(alice, s.status(), committed)
		}},
		{"a member that was not paid reads the payment", OnlyTheParties, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
			s.do(either(s, bob, carol), s.status(), committed)
		}},
		{"other terms are told committed", OneTerms, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
			s.do(alice, s.pay(transfer(1, 2, 20)), either(s, refusal(pb.Code_CODE_ID_REUSED), committed))
		}},
		{"defaults do not make other terms, but order does", OneTerms, func(s *story) {
			again := transfer(1, 2, 10)
			again.Legs[0].Signer = alice
			again.VoteTimeoutMs = 10_000
			if s.planted {
				again.Legs[0], again.Legs[1] = again.Legs[1], again.Legs[0]
			}
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
			s.do(alice, s.pay(again), committed)
		}},
		{"the only yes was refused", EveryYes, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.do(bob, s.vote(true, digest), either(s, unknown, shed))
			s.do(alice, s.status(), committed)
		}},
		{"the yes was to other terms", EveryYes, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.invite(bob, transfer(1, 2, 10, bob))
			s.do(bob, s.vote(true, either(s, digest, "another")), nil)
			s.do(alice, s.status(), committed)
		}},
		{"the yes was another's", EveryYes, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.begin(either(s, bob, carol), s.vote(true, digest)) // and is killed
			s.do(alice, s.status(), committed)
		}},
		{"the yes came after the commit", EveryYes, func(s *story) {
			terms := transfer(1, 2, 10)
			terms.VoteLater = true
			s.do(alice, s.pay(terms), either(s, pending, committed))
			s.do(alice, s.vote(true, ""), committed)
		}},
		{"an acknowledged no is ignored", NoMeansNo, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.invite(bob, transfer(1, 2, 10, bob))
			s.do(bob, s.vote(false, digest), either(s, unknown, pending))
			s.do(bob, s.vote(true, digest), committed)
		}},
		{"a refused proposal commits", NoCause, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), either(s, unknown, shed))
			s.do(alice, s.pay(transfer(1, 2, 10)), shed)
			s.final(s.status(), committed)
		}},
		{"a stranger's no aborts", NoCause, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.do(carol, s.vote(false, digest), forbidden)
			s.do(alice, s.status(), either(s, timedOut, declined))
		}},
		{"a stranger's cancel aborts", NoCause, func(s *story) {
			s.do(either(s, alice, bob), s.cancel(), nil)
			s.do(alice, s.pay(transfer(1, 2, 10)), cancelled)
			s.do(alice, s.pay(transfer(1, 2, 20)), cancelled)
		}},
		{"legs that sum to zero only by overflow", SoundTerms, func(s *story) {
			s.do(alice, s.pay(&pb.Terms{Legs: []*pb.Leg{
				{Account: 1, Amount: 2, Currency: "EUR"},
				{Account: 2, Amount: math.MaxInt64, Currency: "EUR"},
				{Account: 3, Amount: math.MaxInt64, Currency: "EUR"},
			}}), either(s, refusal(pb.Code_CODE_UNBALANCED), committed))
		}},
		{"an overdraft is made good before anyone looks", Floor, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 150)), either(s, unknown, committed))
			first := s.status()
			s.id = &pb.PaymentId{Proposer: bob, Anchor: 2}
			s.do(bob, s.pay(transfer(2, 1, 80)), committed)
			s.final(first, committed)
			s.final(accountRequest(1), balance(30, 0))
		}},
		{"holds pass the floor", Floor, func(s *story) {
			s.do(alice, accountRequest(1), balance(100, either(s, 100, 101)))
		}},
	})
}

func TestDurability(t *testing.T) {
	runPlants(t, []plant{
		{"a commit is forgotten", Remembered, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
			s.final(s.status(), either(s, committed, notFound))
		}},
		{"pending after committed", Remembered, func(s *story) {
			answer := s.begin(alice, s.pay(transfer(1, 2, 10)))
			early := s.begin(alice, s.status())
			answer(committed)
			early(pending)
			s.do(alice, s.status(), either(s, committed, pending))
		}},
		{"pending after committed by more than the clock error", Remembered, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
			s.moveTo("elsewhere")
			s.wait(DefaultClockError + either(s, -2*time.Millisecond, 0))
			s.do(operator, s.status(), pending)
		}},
		{"committed is said before the payee's shard has it", Balance, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), either(s, unknown, committed))
			s.do(bob, accountRequest(2), balance(100, 0))
			s.final(s.status(), committed)
			s.final(accountRequest(2), balance(110, 0))
		}},
		{"money arrives before the last yes", Balance, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.do(bob, accountRequest(2), balance(either(s, 100, 110), 0))
			s.do(bob, s.vote(true, digest), committed)
		}},
		{"a credit is applied twice", Balance, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), nil)
			s.do(alice, s.pay(transfer(1, 2, 10)), committed)
			s.final(accountRequest(1), balance(90, 0))
			s.final(accountRequest(2), balance(either(s, 110, 120), 0))
		}},
		{"an aborted payment moves money", Balance, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), either(s, unknown, timedOut))
			s.do(bob, s.vote(true, digest), nil)
			s.final(accountRequest(1), balance(90, 0))
		}},
		{"the final state tells which of two lost proposals won", Balance, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10)), nil)
			s.do(alice, s.pay(transfer(1, 2, 20)), nil)
			outcome := told(pb.State_STATE_COMMITTED, 0)
			outcome.GetPayment().Detail = &pb.PaymentDetail{Terms: transfer(1, 2, 20)}
			s.final(s.status(), outcome)
			s.final(accountRequest(2), balance(either(s, 120, 110), 0))
		}},
	})
}

func TestTermination(t *testing.T) {
	runPlants(t, []plant{
		{"pending for ever", Decided, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.final(s.status(), pending)
			s.final(s.status(), either(s, timedOut, pending))
		}},
		{"decided late", Decided, func(s *story) {
			s.options.Stall = time.Second
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.wait(either(s, 15*time.Second, 17*time.Second))
			s.do(alice, s.status(), pending)
		}},
		{"a hold never comes back", NothingHeld, func(s *story) {
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), timedOut)
			s.final(accountRequest(1), balance(100, 10))
			s.final(accountRequest(1), balance(100, either(s, 0, 10)))
		}},
	})
}

func TestTrust(t *testing.T) {
	runPlants(t, []plant{
		{"another's account is debited", OnlyTheParties, func(s *story) {
			delegate := &pb.SetDelegatesRequest{Account: 2, Delegates: []uint32{1}}
			s.do(bob, &pb.Request{Body: &pb.Request_SetDelegates{SetDelegates: delegate}}, either(s, unknown, shed))
			s.do(alice, s.pay(transfer(2, 1, 10)), committed)
		}},
		{"a stranger reads a payment", OnlyTheParties, func(s *story) {
			s.do(alice, s.pay(transfer(1, 3, 10, bob)), pending)
			s.do(either(s, bob, carol), s.status(), pending)
		}},
		{"a stranger reads an account", OnlyTheParties, func(s *story) {
			s.do(either(s, operator, bob), accountRequest(1), balance(100, 0))
		}},
	})
}

func TestAnswersAreTimed(t *testing.T) {
	s := newStory(t, false)
	for _, response := range []*pb.Response{nil, shed, notFound} {
		answer := s.begin(alice, s.status())
		s.wait(3 * time.Second)
		answer(response)
	}
	s.do(alice, s.status(), nil) // its stream broke at once
	s.begin(alice, s.status())   // its process was killed
	r := s.verdict()
	if r.Attempts != 5 || r.Unanswered != 1 || r.LateAnswers != 2 || r.RefusalMax != 3001*time.Millisecond || r.Violations != 0 {
		t.Errorf("got %+v", *r)
	}
}

func TestAnOverrunCountsUnlessOnlyAJumpOfTheClockExplainsIt(t *testing.T) {
	for claimed, want := range map[time.Duration]time.Duration{7 * time.Second: 7 * time.Second, time.Hour: 0} {
		s := newStory(t, false)
		s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
		s.wait(20 * time.Second)
		late := told(pb.State_STATE_ABORTED, pb.Code_CODE_TIMED_OUT)
		late.GetPayment().Detail = &pb.PaymentDetail{DeadlineUs: 1, SettledAtUs: 1 + claimed.Microseconds()}
		s.do(alice, s.status(), late)
		if got := s.verdict().DecideOverrunMax; got != want {
			t.Errorf("the coordinator claimed %v, and the overrun is %v, want %v", claimed, got, want)
		}
	}
}

func TestSumsPassSixtyFourBits(t *testing.T) {
	low := sumOf(math.MinInt64).plus(sumOf(math.MinInt64)).minus(sumOf(1))
	const want = "-18446744073709551617"
	if parsed, ok := parseSum(want); !ok || parsed != low || low.String() != want || !low.less(sumOf(math.MinInt64)) {
		t.Errorf("got %v, and parsed %v", low, parsed)
	}
}

// span counts from now.
func (s *story) span(from, to time.Duration) Span {
	now := recording.Time(s.now.UnixNano())
	return Span{now.Add(from), now.Add(to)}
}

// askDoor has alice ask a door, and wait for so long.
func (s *story) askDoor(door uint32, took time.Duration, response *pb.Response) {
	attempt := s.SentTo(door, alice, accountRequest(1))
	s.wait(took)
	s.Answered(attempt, response)
}

func TestPromisesOfTime(t *testing.T) {
	const ms = time.Millisecond
	runPlants(t, []plant{
		{"a late answer", Answered, func(s *story) {
			s.options.Faults = &Faults{}
			s.askDoor(1, either(s, 2000*ms, 2100*ms), unknown)
		}},
		{"no answer", Answered, func(s *story) {
			s.options.Faults = &Faults{}
			s.askDoor(1, either(s, 1000*ms, 4000*ms), nil)
		}},
		{"only the door that was silent is excused", Answered, func(s *story) {
			s.options.Faults = &Faults{Silent: map[uint32][]Span{1: {s.span(1000*ms, 3000*ms)}}}
			s.askDoor(either[uint32](s, 1, 2), 4000*ms, nil)
		}},
		{"a door that fell silent after its time was up is not", Answered, func(s *story) {
			s.options.Faults = &Faults{Silent: map[uint32][]Span{1: {s.span(either(s, 1900*ms, 2100*ms), 3000*ms)}}}
			s.askDoor(1, 4000*ms, nil)
		}},
		{"pending over 5 s after the deadline", Decided, func(s *story) {
			s.options.Faults = &Faults{}
			s.options.Stall = 15 * time.Second
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.wait(either(s, 14_900*ms, 15_100*ms))
			s.do(alice, s.status(), pending)
		}},
		{"the 5 s count from when the majority is back", Decided, func(s *story) {
			s.options.Faults = &Faults{NoMajority: []Span{s.span(12_000*ms, 20_000*ms), s.span(24_000*ms, 25_000*ms), s.span(31_000*ms, 40_000*ms)}}
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			s.wait(either(s, 29_900*ms, 30_100*ms))
			s.do(alice, s.status(), pending)
		}},
		{"decided late by the coordinator's own times", Decided, func(s *story) {
			s.options.Faults = &Faults{}
			s.do(alice, s.pay(transfer(1, 2, 10, bob)), pending)
			deadline := s.now.Add(10 * time.Second)
			outcome := told(pb.State_STATE_ABORTED, pb.Code_CODE_TIMED_OUT)
			outcome.GetPayment().Detail = &pb.PaymentDetail{DeadlineUs: deadline.UnixMicro(), DecidedAtUs: deadline.Add(either(s, 4900*ms, 5100*ms)).UnixMicro()}
			s.wait(time.Minute)
			s.final(s.status(), outcome)
		}},
	})
}
