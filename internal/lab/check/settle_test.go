package check

import (
	"context"
	"errors"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A scriptedDoor gives each kind of question its answers in turn, and then
// repeats the last. A nil answer breaks the stream.
type scriptedDoor struct {
	pb.ClearingClient
	mu      sync.Mutex
	answers map[uint64][]*pb.Response // by account; 0 for a status
	most    int                       // if set, a larger batch is never answered
}

type scriptedStream struct {
	pb.Clearing_ConnectClient
	door  *scriptedDoor
	asked []*pb.Request
}

func (d *scriptedDoor) Connect(context.Context, ...grpc.CallOption) (pb.Clearing_ConnectClient, error) {
	return &scriptedStream{door: d}, nil
}

func (s *scriptedStream) Send(batch *pb.ClientBatch) error {
	if s.door.most > 0 && len(batch.Requests) > s.door.most {
		return errors.New("out of time")
	}
	s.asked = batch.Requests
	return nil
}

func (s *scriptedStream) Recv() (*pb.ServerBatch, error) {
	s.door.mu.Lock()
	defer s.door.mu.Unlock()
	request := s.asked[0]
	s.asked = s.asked[1:]
	account := request.GetGetAccount().GetAccount()
	answers := s.door.answers[account]
	if len(answers) > 1 {
		s.door.answers[account] = answers[1:]
	}
	if answers[0] == nil {
		return nil, errors.New("connection reset")
	}
	response := proto.CloneOf(answers[0])
	response.Tag = request.Tag
	return &pb.ServerBatch{Responses: []*pb.Response{response}}, nil
}

func TestTheReaderAsksASlowClusterForLessAndStillGivesUp(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		door := &scriptedDoor{answers: map[uint64][]*pb.Response{21: {shed}}}
		var accounts []uint64
		for n := range 20 {
			accounts = append(accounts, uint64(n+1))
			door.answers[uint64(n+1)] = []*pb.Response{balance(100, 0)}
		}
		record, err := recording.Create(t.TempDir(), "final")
		if err != nil {
			t.Fatal(err)
		}
		defer record.Close()
		r := &reader{doors: []pb.ClearingClient{door}, record: record, patience: 50 * rereadAfter}
		door.most = 3
		if err := r.readAll(t.Context(), requests(accounts, accountRequest), nothingHeld); err != nil {
			t.Error("from a cluster that can take only a few at once:", err)
		}
		if r.readAll(t.Context(), requests(append(accounts, 21), accountRequest), nothingHeld) == nil {
			t.Error("one account was never read, and the reader did not say so")
		}
	})
}

// The cluster answers every question that it is asked alone, but a whole batch takes longer than the reader's patience.
func TestTheReaderDoesNotGiveUpOnAClusterThatKeepsAnswering(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		door := &scriptedDoor{answers: map[uint64][]*pb.Response{}, most: 1}
		var accounts []uint64
		for n := range uint64(100) {
			accounts = append(accounts, n+1)
			door.answers[n+1] = []*pb.Response{balance(100, 0)}
		}
		record, err := recording.Create(t.TempDir(), "final")
		if err != nil {
			t.Fatal(err)
		}
		defer record.Close()
		r := &reader{doors: []pb.ClearingClient{door}, record: record, patience: 50 * rereadAfter}
		if err := r.readAll(t.Context(), requests(accounts, accountRequest), nothingHeld); err != nil {
			t.Error(err)
		}
		r.timed = true
		if r.readAll(t.Context(), requests(accounts, accountRequest), nothingHeld) == nil {
			t.Error("in a timed run, a batch took longer than the reader's patience, and it did not say so")
		}
	})
}

// The proposal lands between the reads of the two balances.
func TestSettleOutwaitsALateProposal(t *testing.T) {
	s := newStory(t, false)
	s.options.ClockError = 1
	s.begin(alice, s.pay(transfer(1, 2, 10)))
	door := &scriptedDoor{answers: map[uint64][]*pb.Response{
		0: {nil, shed, notFound, unknown, committed},
		1: {balance(100, 0), balance(90, 0)},
		2: {balance(110, 0)},
		3: {unknown, balance(100, 5), balance(100, 0)},
	}}
	if err := Settle(t.Context(), s.dir, []pb.ClearingClient{door}, true); err != nil {
		t.Fatal(err)
	}
	if r := s.verdict(); r.Violations != 0 || r.Committed != 1 || r.FinalBalances != 3 || r.BalanceReads != 7 {
		t.Errorf("got %+v", *r)
	}
}
