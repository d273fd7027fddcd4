package recording

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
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
	t.Cleanup(func() { h.Close() })
	reader := h.NewReader()
	for index := range h.files {
		for ref, err := range h.Scan(index) {
			if err != nil {
				t.Fatal(err)
			}
			e, err := reader.Read(ref)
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

// commonMessages have every field that a Reader decodes by itself, each with a value of its own.
func commonMessages() []proto.Message {
	id := &pb.PaymentId{Proposer: alice, Anchor: 1 << 40, Key: []byte("0123456789abcdef"), Time: 5}
	terms := &pb.Terms{
		Legs:   []*pb.Leg{{Account: 6, Amount: -500, Currency: "EUR", Signer: &pb.Terminal{Member: 8}}, {Account: 9, Amount: 500, Currency: "GBP"}},
		Voters: []*pb.Terminal{{Number: 10}, {Number: 11}}, VoteTimeoutMs: 12, Proposer: alice,
	}
	payment := &pb.Payment{Id: id, State: pb.State_STATE_COMMITTED, Digest: []byte("digest")}
	account := &pb.Account{Id: 1, Owner: 2, Currency: "EUR", Balance: "30", Held: "4", Available: "26", Incoming: "5"}
	return []proto.Message{
		&pb.Request{Tag: 1, Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id, Terms: terms, Wait: true}}},
		&pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: id, Digest: []byte("digest"), Yes: true}}},
		&pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Wait: true}}},
		&pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id, Wait: true}}},
		&pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: 13}}},
		&pb.Response{Tag: 2, More: true, Body: &pb.Response_Payment{Payment: payment}},
		&pb.Response{Body: &pb.Response_Account{Account: account}},
		&pb.Invitation{Id: id, Terms: terms, Digest: []byte("digest"), RemainingMs: 14, AsOf: 15},
		payment,
	}
}

// readsAlike reports whether the reader needed no help.
func readsAlike[T any, M message[T]](t *testing.T, r *Reader, quickly func(*Reader, []byte) M, body []byte) bool {
	defer r.Forget()
	var got, want M
	gotErr, wantErr := decodeCommon(r, quickly, body, &got), decode(body, &want)
	if (gotErr == nil) != (wantErr == nil) || wantErr == nil && !proto.Equal(got, want) {
		t.Errorf("%x reads as %v, %v; want %v, %v", body, got, gotErr, want, wantErr)
	}
	return !r.unusual
}

func readsAsAnything(t *testing.T, r *Reader, body []byte) bool {
	return slices.Contains([]bool{
		readsAlike(t, r, (*Reader).request, body), readsAlike(t, r, (*Reader).response, body),
		readsAlike(t, r, (*Reader).invitation, body), readsAlike(t, r, (*Reader).payment, body),
	}, true)
}

func TestTheReaderAgreesWithTheGeneratedCode(t *testing.T) {
	r := new(Reader)
	for _, m := range commonMessages() {
		body, _ := proto.Marshal(m)
		if !readsAsAnything(t, r, body) {
			t.Errorf("%v was left to the generated code", m)
		}
		for _, other := range commonMessages() {
			more, _ := proto.Marshal(other)
			readsAsAnything(t, r, slices.Concat(body, more))
		}
		for bit := range 8 * len(body) {
			changed := slices.Clone(body)
			changed[bit/8] ^= 1 << (bit % 8)
			readsAsAnything(t, r, changed)
			readsAsAnything(t, r, body[:bit/8])
		}
	}
}

func FuzzReader(f *testing.F) {
	for _, m := range commonMessages() {
		body, _ := proto.Marshal(m)
		f.Add(body)
	}
	r := new(Reader)
	f.Fuzz(func(t *testing.T, body []byte) { readsAsAnything(t, r, body) })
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
