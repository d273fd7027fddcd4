package check

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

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
