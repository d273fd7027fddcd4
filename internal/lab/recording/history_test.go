package recording

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var alice = &pb.Terminal{Member: 7, Number: 3}

func put(tag uint64, size int) *pb.Request {
	return &pb.Request{Tag: tag, Body: &pb.Request_Put{Put: &pb.PutRequest{Data: make([]byte, size)}}}
}

func create(t testing.TB, dir string) *Writer {
	w, err := Create(dir, "test")
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func readAll(t *testing.T, dir string) (events []Event) {
	h, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	for index := range h.files {
		for ref, err := range h.Scan(index) {
			if err != nil {
				t.Fatal(err)
			}
			e, err := h.Read(ref)
			if err != nil {
				t.Fatal(err)
			}
			events = append(events, e)
		}
	}
	return events
}

func TestAttemptsMeetTheirAnswers(t *testing.T) {
	dir := t.TempDir()
	w := create(t, dir)
	w.Sent(alice, put(1, 10))
	huge := w.Sent(alice, put(2, 3*windowSize))
	lost := w.Sent(alice, put(3, 10))
	w.Answered(lost, nil)
	w.Notified(alice, &pb.Payment{State: pb.State_STATE_ABORTED})
	w.Answered(huge, &pb.Response{Tag: 2})
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}

	events := readAll(t, dir)
	if len(events) != 4 {
		t.Fatalf("read %d events, want 4", len(events))
	}
	if e := events[0]; e.Request.Tag != 3 || e.Response != nil || e.End == Never {
		t.Errorf("the abandoned attempt reads as %+v", e)
	}
	if e := events[1]; e.Outcome.GetState() != pb.State_STATE_ABORTED || e.Terminal.String() != "7.3" {
		t.Errorf("the outcome reads as %+v", e)
	}
	if e := events[2]; !proto.Equal(e.Request, put(2, 3*windowSize)) || e.Response.GetTag() != 2 || e.End < e.Start {
		t.Errorf("the answered attempt reads as tag %d, %v", e.Request.Tag, e.Response)
	}
	if e := events[3]; e.Request.Tag != 1 || e.End != Never {
		t.Errorf("the open attempt reads as %+v", e)
	}
}

// The child prints a tag where a client would send it.
func TestKilledWriterLeavesAllThatItSent(t *testing.T) {
	shorttest.Skip(t)
	if dir := os.Getenv("HISTORY_TEST_CHILD"); dir != "" {
		w := create(t, dir)
		for tag := uint64(1); ; tag++ {
			w.Sent(alice, put(tag, 1000))
			fmt.Println(tag)
		}
	}
	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "HISTORY_TEST_CHILD="+dir)
	wire, err := child.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	sent := 0
	for lines := bufio.NewScanner(wire); lines.Scan(); {
		sent, _ = strconv.Atoi(lines.Text())
		if sent == 5000 {
			child.Process.Kill()
		}
	}
	child.Wait()

	if got := len(readAll(t, dir)); sent < 5000 || got != sent && got != sent+1 {
		t.Errorf("%d requests were sent and %d are on file", sent, got)
	}
}

func TestUnrecordedRequestSpoilsTheHistory(t *testing.T) {
	dir := t.TempDir()
	w := create(t, dir)
	w.Close()
	w.Sent(alice, put(1, 10))
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Errorf("Open returned %v, want a complaint that the file is incomplete", err)
	}
}

func BenchmarkAttempt(b *testing.B) {
	w := create(b, b.TempDir())
	defer w.Close()
	id := &pb.PaymentId{Proposer: alice, Anchor: 1 << 20, Key: make([]byte, 16)}
	request := &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id, Terms: &pb.Terms{Legs: []*pb.Leg{
		{Account: 1 << 20, Amount: -500, Currency: "EUR"}, {Account: 1 << 21, Amount: 500, Currency: "EUR"},
	}}}}}
	response := &pb.Response{Body: &pb.Response_Payment{Payment: &pb.Payment{Id: id, State: pb.State_STATE_COMMITTED}}}
	for b.Loop() {
		w.Answered(w.Sent(alice, request), response)
	}
}
