package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os/exec"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	nodeClient = "../sdk/node"
	// readFor ends a long read, whose rate is known by then.
	readFor = time.Second
)

// pages yields how many items each page of a read has.
type pages = iter.Seq2[int, error]

// A page is what matters here of a statement, a feed or a settlement, as JSON has them.
type page struct {
	Postings, Positions []json.RawMessage
	Cursor              string
	More                bool
}

// read reads as member 1, which owns the fee account and the merchants'.
func (t *tour) read() {
	reader, folder, door, stub := t.counter.who, t.counter.folder, t.counter.door, t.counter.stub
	post := func(method string, request proto.Message) (int, string, bool, error) {
		return countJSON(t.post(method, request))
	}
	node := func(args ...string) pages {
		return lines(exec.CommandContext(t.ctx, "node", append([]string{nodeClient + "/dist/bench/reads.js", door, folder}, args...)...),
			func(line []byte) (int, error) { return strconv.Atoi(string(line)) })
	}
	command := func(args ...string) *exec.Cmd { return t.program(append(args, "--as", reader.String(), "--json")...) }

	t.timePages("statement", "Go", paged(func(cursor string, limit uint32) (int, string, bool, error) {
		return countGo(t.clients[0].Statement(t.ctx, feeAccount, cursor, limit))
	}))
	t.timePages("statement", "Node", node("statement", fmt.Sprint(feeAccount)))
	t.timePages("statement", "gRPC", paged(func(cursor string, limit uint32) (int, string, bool, error) {
		return countProto(stub.Statement(t.ctx, &pb.StatementRequest{Account: feeAccount, Cursor: cursor, Limit: limit}))
	}))
	t.timePages("statement", "JSON", paged(func(cursor string, limit uint32) (int, string, bool, error) {
		return post("Statement", &pb.StatementRequest{Account: feeAccount, Cursor: cursor, Limit: limit})
	}))
	t.timePages("statement", "command", lines(command("account", "statement", fmt.Sprint(feeAccount), "--all"), countLine))

	t.timePages("feed", "Go", paged(func(cursor string, limit uint32) (int, string, bool, error) {
		return countGo(t.clients[0].Feed(t.ctx, cursor, limit))
	}))
	t.timePages("feed", "Node", node("feed"))
	t.timePages("feed", "gRPC", paged(func(cursor string, limit uint32) (int, string, bool, error) {
		return countProto(stub.Feed(t.ctx, &pb.FeedRequest{Cursor: cursor, Limit: limit}))
	}))
	t.timePages("feed", "JSON", paged(func(cursor string, limit uint32) (int, string, bool, error) {
		return post("Feed", &pb.FeedRequest{Cursor: cursor, Limit: limit})
	}))
	t.timePages("feed", "command", lines(command("account", "feed"), countLine))

	t.timePages("settlement", "Go", paged(func(string, uint32) (int, string, bool, error) {
		s, err := t.clients[0].Settlement(t.ctx, 1)
		return len(s.Positions), "", false, err
	}))
	t.timePages("settlement", "Node", node("settlement", "1"))
	t.timePages("settlement", "gRPC", paged(func(string, uint32) (int, string, bool, error) {
		s, err := stub.GetSettlement(t.ctx, &pb.GetSettlementRequest{Period: 1})
		return len(s.GetPositions()), "", false, err
	}))
	t.timePages("settlement", "JSON", paged(func(string, uint32) (int, string, bool, error) {
		return post("GetSettlement", &pb.GetSettlementRequest{Period: 1})
	}))
	t.timePages("settlement", "command", paged(func(string, uint32) (int, string, bool, error) {
		return countJSON(command("settlement", "show", "1").Output())
	}))
}

// timePages prints the wait for the first page, which includes starting a program and connecting, and the rate after that.
func (t *tour) timePages(feature, way string, read pages) {
	if t.err != nil {
		return
	}
	var first, all time.Duration
	var items, later int
	began := time.Now()
	for n, err := range read {
		if err != nil {
			t.err = fmt.Errorf("%s, by %s: %w", feature, way, err)
			return
		}
		all = time.Since(began)
		items += n
		if first == 0 {
			first = all
		} else {
			later += n
		}
		if all-first > readFor {
			break
		}
	}
	switch {
	case items == 0:
		t.err = fmt.Errorf("%s, by %s, is empty", feature, way)
	case later == 0:
		t.print(feature, way, "%9.1f ms", first.Seconds()*1e3)
	default:
		t.print(feature, way, "%9.1f ms, and then %.0f a second", first.Seconds()*1e3, float64(later)/(all-first).Seconds())
	}
}

func paged(ask func(cursor string, limit uint32) (items int, next string, more bool, _ error)) pages {
	return func(yield func(int, error) bool) {
		items, cursor, more, err := ask("", 0)
		for yield(items, err) && more {
			items, cursor, more, err = ask(cursor, uint32(2*items)) // as the clients do
		}
	}
}

// lines runs a program that prints a line for each page.
func lines(cmd *exec.Cmd, count func(line []byte) (int, error)) pages {
	return func(yield func(int, error) bool) {
		var complaints bytes.Buffer
		cmd.Stderr = &complaints
		out, err := cmd.StdoutPipe()
		if err == nil {
			err = cmd.Start()
		}
		if err != nil {
			yield(0, err)
			return
		}
		in := bufio.NewReader(out)
		line, err := in.ReadBytes('\n')
		for err == nil && yield(count(bytes.TrimSpace(line))) {
			line, err = in.ReadBytes('\n')
		}
		if err == nil { // enough has been read
			_ = cmd.Process.Kill() // it may have ended
			_ = cmd.Wait()         // which reports the signal
		} else if err := cmd.Wait(); err != nil {
			yield(0, fmt.Errorf("%w\n%s", err, &complaints))
		}
	}
}

func countGo(p client.Page, err error) (int, string, bool, error) {
	return len(p.Postings), p.Cursor, p.More, err
}

func countProto(p *pb.PostingPage, err error) (int, string, bool, error) {
	return len(p.GetPostings()), p.GetCursor(), p.GetMore(), err
}

func countJSON(text []byte, err error) (int, string, bool, error) {
	var p page
	if err == nil {
		err = json.Unmarshal(text, &p)
	}
	return len(p.Postings) + len(p.Positions), p.Cursor, p.More, err
}

func countLine(line []byte) (int, error) {
	items, _, _, err := countJSON(line, nil)
	return items, err
}

func (t *tour) post(method string, message proto.Message) ([]byte, error) {
	body, err := protojson.Marshal(message)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(t.ctx, http.MethodPost, t.counter.url(method), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := t.counter.web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	return body, err
}
