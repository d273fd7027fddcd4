//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A jsonTerminal speaks JSON over HTTP/1.1, as docs/banks.md tells a bank to. The Go client only reads its credentials.
type jsonTerminal struct {
	*world
	who      terminal
	http     *http.Client
	listener *jsonTerminal // which has the connection that polls
}

func (w *world) newJSONTerminal(who terminal) *jsonTerminal {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		keys, err := client.LoadCredentials(w.folder(who))
		if err != nil {
			return nil, err
		}
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: time.Second}, Config: &tls.Config{Certificates: keys.Certificates, RootCAs: keys.RootCAs}}
		return dialer.DialContext(ctx, network, address)
	}
	return &jsonTerminal{world: w, who: who, http: &http.Client{Transport: &http.Transport{DialTLSContext: dial, MaxConnsPerHost: 40, MaxIdleConnsPerHost: 4}}}
}

// post makes a call, and calls sending before the request leaves. It returns a Problem, or fills in the result, or fails.
func (j *jsonTerminal) post(ctx context.Context, address, method string, body []byte, result proto.Message, sending func()) (*pb.Problem, error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sending() }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+"/tollgate.v1.Clearing/"+method, bytes.NewReader(body))
	must(err)
	request.Header.Set("Content-Type", "application/json")
	request.Close = rand.IntN(12) == 0 // this and hangUp bring renewed credentials into use
	response, err := j.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	var problem *pb.Problem
	if response.StatusCode != http.StatusOK {
		problem = &pb.Problem{}
		result = problem
	}
	if err := protojson.Unmarshal(answer, result); err != nil {
		j.rec.probe(149, false, "%s answered %s with status %d and %q: %v", address, method, response.StatusCode, answer, err)
		return nil, err
	}
	return problem, nil
}

func jsonOf(m proto.Message) []byte {
	b, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
	must(err)
	return b
}

// attempt sends a request once, and records it. If spoil is set, it edits the JSON first.
func (j *jsonTerminal) attempt(address string, request *pb.Request, spoil func([]byte) []byte) *pb.Response {
	r := request.ProtoReflect()
	inner := r.Get(r.WhichOneof(r.Descriptor().Oneofs().ByName("body"))).Message()
	name := strings.TrimSuffix(string(inner.Descriptor().Name()), "Request")
	output := r.Descriptor().ParentFile().Services().ByName("Clearing").Methods().ByName(protoreflect.Name(name)).Output()
	response := &pb.Response{}
	var result proto.Message
	for fields, i := response.ProtoReflect().Descriptor().Fields(), 0; result == nil; i++ {
		if fields.Get(i).Message() == output {
			result = response.ProtoReflect().Mutable(fields.Get(i)).Message().Interface()
		}
	}
	body := jsonOf(inner.Interface())
	if spoil != nil {
		body = spoil(body)
	}
	e := &Event{Head: j.rec.headOf(request, tagDirect), Request: request}
	e.Who, e.Server, e.Via, e.Got = j.who, serverAt(address), viaJSON, never
	problem, err := j.post(within(4*time.Second), address, name, body, result, sync.OnceFunc(func() {
		e.Sent = j.rec.now()
		j.rec.add(e)
	}))
	if err != nil {
		response = nil
	} else if problem != nil {
		response.Body = &pb.Response_Problem{Problem: problem}
	}
	j.rec.with(func() { e.Response, e.Got = response, j.rec.now() })
	return response
}

// insist sends a request to one door after another, until it has an answer that will do or the context ends.
func (j *jsonTerminal) insist(ctx context.Context, request *pb.Request, willDo func(*pb.Response) bool) *pb.Response {
	for next := rand.IntN(1000); ctx.Err() == nil; next++ {
		doors := j.doors(j.who)
		response := j.attempt(doors[next%len(doors)], request, nil)
		if response != nil && !passing(response.GetProblem().GetCode()) && willDo(response) {
			return response
		}
		sleep(ctx, max(50*time.Millisecond, millis(response.GetProblem().GetRetryAfterMs())))
	}
	return nil
}

// newID asks one door for an id.
func (j *jsonTerminal) newID(address string, anchor uint64) (client.PaymentID, bool) {
	var id pb.PaymentId
	problem, err := j.post(within(time.Second), address, "NewId", jsonOf(&pb.NewIdRequest{Anchor: anchor}), &id, func() {})
	return idOf(&id), problem == nil && err == nil
}

// poll listens, and votes on other connections, until the context ends.
func (j *jsonTerminal) poll(ctx context.Context) {
	listener := j.listener
	body := jsonOf(&pb.PollRequest{ForMember: j.who.Member == patchyBank})
	for next := rand.IntN(1000); ctx.Err() == nil; {
		doors := j.doors(j.who)
		var mail pb.Mail
		problem, err := listener.post(within(3*time.Second), doors[next%len(doors)], "Poll", body, &mail, func() {})
		head := Head{Who: j.who, Via: viaJSON, Sent: -1, Got: j.rec.now()}
		for _, p := range mail.Outcomes {
			j.rec.add(&Event{Head: head, Response: paymentResponse(p)})
		}
		for _, i := range mail.Invitations {
			j.rec.add(&Event{Head: head, Invitation: i})
			vote := voteRequest(i.Id, i.Digest, wouldSign(j.who, i.Id, i.Terms), 0)
			vote.GetVote().ForMember = i.ForMember
			go j.insist(within(millis(i.RemainingMs)), vote, func(*pb.Response) bool { return true })
		}
		if problem != nil || err != nil || mail.Leave {
			listener.http.CloseIdleConnections()
			next++
			sleep(ctx, 50*time.Millisecond)
		}
	}
	listener.http.CloseIdleConnections()
	j.http.CloseIdleConnections()
}

var jsonAmount = regexp.MustCompile(`"amount":\s*"(-?\d+)"`)

// vagueAmount sends a payment or a capture whose amounts are not plain digits.
func (s story) vagueAmount() {
	from := s.hot()
	who, t := term(ownerOf(from), jsonTill), client.Transfer(from, (from+traders-1)%hotAccounts+1, 25, "EUR")
	vague := oneOf(s.rng, `"$1.00"`, `$1.0`, `"${1}e0"`, `${1}E0`, `null`)
	id := s.as(who).NewID(t)
	request := payRequest(id, t, false)
	if s.chance(50) {
		t.CaptureWithin, t.VoteTimeout = 2*time.Second, time.Second
		s.pay(who, id, t)
		request, vague = voteRequest(id.Proto(), nil, true, 20), oneOf(s.rng, vague, vague, `"0"`)
	}
	s.rec.heads.Store(request.Body, Head{Tag: tagDirect, Promise: 123, Codes: []pb.Code{pb.Code_CODE_BAD_AMOUNT, pb.Code_CODE_MALFORMED}})
	defer s.rec.heads.Delete(request.Body)
	s.json[who].attempt(oneOf(s.rng, s.doors(who)...), request, func(body []byte) []byte {
		return jsonAmount.ReplaceAll(body, []byte(`"amount":`+vague))
	})
}
