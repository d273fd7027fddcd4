//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// nodeTerminals is a process that runs the checkout's Node client: see sdk/node/test/outside-terminals.ts.
// It copies its sockets' bytes here, so its attempts are recorded without any help from the client.
type nodeTerminals struct {
	rec     *recorder
	began   time.Duration // the start of the record, by the machine's monotonic clock
	sockets map[int]*nodeSocket
	ended   chan struct{}

	mu      sync.Mutex
	input   io.WriteCloser
	calls   int
	waiting sync.Map // by a call's number: a channel for its line
}

type nodeCall struct {
	Number    int              `json:"number"`
	Who       terminal         `json:"who"`
	Method    string           `json:"method"`
	TimeoutMs int64            `json:"timeoutMs"`
	Messages  [][]byte         `json:"messages"`
	ID        client.PaymentID `json:"id"`
	Hold      client.PaymentID `json:"hold"`
	Amount    int64            `json:"amount"`
	Text      string           `json:"text"`
	Servers   []string         `json:"servers"`
	Voter     string           `json:"voter"`
}

// A nodeLine is about a socket, a stall, a preview or a call. Its times are microseconds.
type nodeLine struct {
	Socket           int
	Sent, Got        []byte
	Closed           bool
	At, StalledSince time.Duration
	Previewed        string
	Same             bool
	Number           int
	Results          []nodeResult
	Failure          nodeResult
}

type nodeResult struct {
	Text    string
	Payment []byte
	Error   string
	Code    int32
	Unknown bool
}

// errThrown is any exception but a TollgateError.
var errThrown = errors.New("the Node client threw")

func (r nodeResult) err() error {
	switch {
	case r.Code != 0:
		return &client.Error{Code: client.Code(r.Code), Message: r.Error, Unknown: r.Unknown}
	case r.Error != "":
		return fmt.Errorf("%w: %s", errThrown, r.Error)
	}
	return nil
}

func (r nodeResult) result() client.Result {
	var p pb.Payment
	must(proto.Unmarshal(r.Payment, &p))
	return client.Result{Payment: paymentOf(&p), Err: r.err()}
}

type nodeSocket struct {
	head      Head
	sent, got []byte // of frames that are not whole yet
	open      map[uint64]*Event
}

func startNode(rec *recorder, program string) *nodeTerminals {
	cmd := exec.Command("node", program)
	cmd.Stderr = os.Stderr
	input, err := cmd.StdinPipe()
	must(err)
	output, err := cmd.StdoutPipe()
	must(err)
	must(cmd.Start())
	n := &nodeTerminals{rec: rec, input: input, sockets: map[int]*nodeSocket{}, ended: make(chan struct{})}
	for range 100 { // a pause between the two readings can only lower the difference
		var now unix.Timespec
		must(unix.ClockGettime(unix.CLOCK_MONOTONIC, &now))
		n.began = max(n.began, time.Duration(now.Nano())-rec.now())
	}
	go func() {
		defer close(n.ended)
		for lines := json.NewDecoder(output); lines.More(); {
			var line nodeLine
			must(lines.Decode(&line))
			n.take(line)
		}
		must(cmd.Wait())
	}()
	return n
}

func (n *nodeTerminals) stop() {
	n.input.Close()
	<-n.ended
}

// do makes a call, which the context's deadline aborts.
func (n *nodeTerminals) do(ctx context.Context, call nodeCall, messages ...proto.Message) ([]nodeResult, error) {
	deadline, _ := ctx.Deadline()
	call.TimeoutMs = max(1, time.Until(deadline).Milliseconds())
	for _, m := range messages {
		b, err := proto.Marshal(m)
		must(err)
		call.Messages = append(call.Messages, b)
	}
	answer, start := make(chan nodeLine, 1), n.rec.now()
	n.mu.Lock()
	n.calls++
	call.Number = n.calls
	n.waiting.Store(call.Number, answer)
	must(json.NewEncoder(n.input).Encode(call))
	n.mu.Unlock()
	line := <-answer
	err := line.Failure.err()
	if errors.Is(err, errThrown) {
		n.rec.op(Op{Kind: "probe", N: 149, Who: call.Who, Text: call.Method}, start, err)
	}
	return line.Results, err
}

// decide makes a call that returns one payment.
func (n *nodeTerminals) decide(ctx context.Context, call nodeCall, messages ...proto.Message) (client.Payment, error) {
	results, err := n.do(ctx, call, messages...)
	if err != nil {
		return client.Payment{}, err
	}
	return results[0].result().Payment, nil
}

func (n *nodeTerminals) take(line nodeLine) {
	at := line.At*time.Microsecond - n.began
	switch {
	case line.Number != 0:
		answer, _ := n.waiting.LoadAndDelete(line.Number)
		answer.(chan nodeLine) <- line
	case line.StalledSince != 0:
		n.rec.with(func() {
			n.rec.NodeStalls = append(n.rec.NodeStalls, Span{line.StalledSince*time.Microsecond - n.began, at})
		})
	case line.Previewed != "":
		n.rec.probe(145, line.Same, "Node's vote on %s was given what it had made of other terms", line.Previewed)
	default:
		if n.sockets[line.Socket] == nil {
			n.sockets[line.Socket] = &nodeSocket{open: map[uint64]*Event{}}
		}
		n.rec.with(func() { n.rec.Events = append(n.rec.Events, n.sockets[line.Socket].take(line, at)...) })
	}
}

// batches cuts the whole frames off a buffer, as docs/api.md describes them, and returns those that are batches.
func batches(buffer *[]byte) (whole [][]byte) {
	for len(*buffer) >= 4 {
		b := *buffer
		end := 4 + int(binary.BigEndian.Uint32(b)&(1<<24-1))
		if len(b) < end {
			break
		}
		if b[0] == 0 {
			whole = append(whole, b[4:end])
		}
		*buffer = b[end:]
	}
	return whole
}

// take fills in the answers to earlier events, and returns the new ones.
func (s *nodeSocket) take(line nodeLine, at Time) (events []*Event) {
	add := func(e *Event, sent, got Time, tag string) {
		e.Head = s.head
		e.Sent, e.Got, e.Tag = sent, got, tag
		events = append(events, e)
	}
	s.sent = append(s.sent, line.Sent...)
	for _, b := range batches(&s.sent) {
		var batch pb.ClientBatch
		must(proto.Unmarshal(b, &batch))
		for _, r := range batch.Requests {
			s.open[r.Tag] = &Event{Request: r}
			add(s.open[r.Tag], at, never, "")
		}
	}
	s.got = append(s.got, line.Got...)
	for _, b := range batches(&s.got) {
		var batch pb.ServerBatch
		must(proto.Unmarshal(b, &batch))
		if w := batch.Welcome; w != nil && s.head.Via == "" {
			s.head = Head{Who: terminalOf(w.You), Server: w.Server, Via: viaNode}
		}
		for _, r := range batch.Responses {
			if e := s.open[r.Tag]; e != nil {
				e.Response, e.Got = r, at
				delete(s.open, r.Tag)
			} else if p := r.GetPayment(); p != nil {
				batch.Outcomes = append(batch.Outcomes, p)
			}
		}
		for _, p := range batch.Outcomes {
			add(&Event{Response: paymentResponse(p)}, -1, at, "")
		}
		for _, i := range batch.Invitations {
			add(&Event{Invitation: i}, -1, at, "")
		}
		for _, i := range batch.Previews {
			add(&Event{Invitation: i}, -1, at, tagPreview)
		}
	}
	if line.Closed {
		for _, e := range s.open {
			e.Got = at
		}
	}
	return events
}
