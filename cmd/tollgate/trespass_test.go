package main

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Member 7 owns accounts 1 and 2, holds token 1 on its lock, and has authorised a payment.
var trespassWords = strings.NewReplacer(
	"THEIRS", `id {proposer {member: 7 number: 1} anchor: 1 time: NOW key: "0123456789abcdef"}`,
	"LOCK", `resource {owner: 7 name: "lock"}`,
	"LEGS", `legs {account: 1 amount: -1 currency: "EUR"} legs {account: 3 amount: 1 currency: "EUR"}`)

// Each is a request by member 1, which owns account 3, and why it must be refused or aborted.
var trespasses = map[string]client.Code{
	`pay {THEIRS terms {LEGS}}`: client.NotPermitted,
	`pay {id {anchor: 1 time: NOW key: "steal-from-them!"} terms {LEGS} wait: true}`: client.NotPermitted,
	`pay {id {anchor: 3 time: NOW key: "use-their-token!"} wait: true terms {fences {LOCK token: 1}
		legs {account: 3 amount: -1 currency: "EUR"} legs {account: 1 amount: 1 currency: "EUR"}}}`: client.StaleToken,
	`vote {THEIRS yes: true}`:                                client.NotFound,
	`vote {THEIRS}`:                                          client.NotFound,
	`cancel {THEIRS}`:                                        client.NotPermitted,
	`status {THEIRS detail: true}`:                           client.NotFound,
	`list_accounts {member: 7}`:                              client.NotPermitted,
	`get_account {account: 1}`:                               client.NotPermitted,
	`set_delegates {account: 1 delegates: 1}`:                client.NotPermitted,
	`statement {account: 1}`:                                 client.NotPermitted,
	`statement {account: 3 cursor: "1"}`:                     client.Malformed,
	`acquire {resource {account: 1} ticket: 1 serial: 1}`:    client.NotPermitted,
	`acquire {LOCK ticket: 1 serial: 1 wait_limit_ms: 1000}`: client.NotPermitted,
	`await {LOCK ticket: 1}`:                                 client.NotWaiting,
	`renew {LOCK token: 1}`:                                  client.StaleToken,
	`release {LOCK token: 1}`:                                0, // there is nothing of its own to end
	`put {LOCK token: 1 version: 1 data: "mine"}`:            client.StaleToken,
	`put {resource {name: "x"} token: 1 version: 1}`:         client.StaleToken,
	`get {LOCK}`:                                             client.NotPermitted,
	`inspect {LOCK}`:                                         client.NotPermitted,
	`check_token {LOCK token: 1}`:                            client.NotPermitted,
	`declare_pool {LOCK slots: 2 shared_with: 1}`:            client.NotPermitted,
}

func TestAGatewayCanNeitherActForAnotherMemberNorReadIt(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 7, Currency: "EUR", OpeningBalance: 100},
		client.AccountRun{First: 3, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	victim := localtest.Dial(t, c, "7.1", client.Config{})
	now := fmt.Sprint(victim.Time())
	parse := func(text string) *pb.Request {
		request := new(pb.Request)
		noError(t, prototext.Unmarshal([]byte(strings.ReplaceAll(trespassWords.Replace(text), "NOW", now)), request))
		return request
	}
	const own = `legs {account: 1 amount: -10 currency: "EUR"} legs {account: 2 amount: 10 currency: "EUR"}`
	for _, text := range []string{
		`pay {id {anchor: 1 time: NOW key: "make-a-posting!!"} terms {` + own + `} wait: true}`,
		`pay {THEIRS terms {` + own + ` vote_later: true vote_timeout_ms: 300000}}`,
		`acquire {LOCK ticket: 1 serial: 1 ttl_ms: 60000}`,
	} {
		_, err := victim.Do(ctx, parse(text))
		noError(t, err)
	}

	gateway := domain.Terminal(1, 1)
	noError(t, c.Enrol(identity.Gateway(gateway)))
	credentials, err := client.LoadCredentials(c.TerminalDir(gateway))
	noError(t, err)
	door := c.Config.Server(1).Door
	stream := func(grpc bool) func(*pb.Request) (*pb.Response, client.Code) {
		conn, err := client.Connect(ctx, door, client.Config{TLS: credentials, GRPC: grpc, Silence: time.Minute})
		noError(t, err)
		t.Cleanup(conn.Close)
		return func(request *pb.Request) (*pb.Response, client.Code) {
			response, err := conn.Do(ctx, request)
			if e, ok := errors.AsType[*client.Error](err); ok {
				return nil, e.Code
			}
			noError(t, err)
			return response, client.Code(response.GetPayment().GetReason())
		}
	}
	frames := stream(false)
	for way, ask := range map[string]func(*pb.Request) (*pb.Response, client.Code){
		"frames": frames, "gRPC": stream(true),
		"JSON": func(request *pb.Request) (*pb.Response, client.Code) {
			return nil, askInJSON(t, door, credentials, request)
		},
	} {
		for text, want := range trespasses {
			if _, got := ask(parse(text)); got != want {
				t.Errorf("over %s, %s got %v, want %v", way, text, got, want)
			}
		}
	}

	if page, code := frames(parse(`feed {}`)); code != 0 || len(page.GetPostings().GetPostings()) != 1 || page.GetPostings().Postings[0].Account != 3 {
		t.Errorf("the feed gave %v, %v; want only its own account's opening balance", page, code)
	}
	// Naming the victim as a signer must hold nothing until it has said yes.
	if _, code := frames(parse(`pay {id {anchor: 1 time: NOW key: "freeze-it-all!!!"} terms {
		legs {account: 1 amount: -80 currency: "EUR" signer {member: 7 number: 1}} legs {account: 3 amount: 80 currency: "EUR"}}}`)); code != 0 {
		t.Errorf("asking for a signature got %v", code)
	}
	terms := client.Transfer(1, 2, 80, "EUR")
	if p, err := victim.Pay(ctx, victim.NewID(terms), terms); !p.Committed() {
		t.Errorf("the victim cannot spend what is left: %v, %v", p, err)
	}
	for _, text := range []string{`vote {THEIRS yes: true wait: true}`, `put {LOCK token: 1 version: 1}`} {
		if response, err := victim.Do(ctx, parse(text)); err != nil || response.GetPayment().GetReason() != 0 {
			t.Errorf("the victim's %s got %v, %v", text, response, err)
		}
	}

	for _, port := range []string{c.Config.Server(1).Peer, c.Config.Server(1).Monitor} {
		conn, err := tls.Dial("tcp", port, credentials)
		if err == nil { // in TLS 1.3 the refusal comes after the client's half of the handshake
			conn.SetDeadline(time.Now().Add(time.Minute))
			_, err = conn.Read(make([]byte, 1))
			conn.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "bad certificate") {
			t.Errorf("%s answered a gateway with %v", port, err)
		}
	}
}

// askInJSON returns why a request was refused, or its payment aborted.
func askInJSON(t *testing.T, door string, credentials *tls.Config, request *pb.Request) client.Code {
	m := request.ProtoReflect()
	body := m.Get(m.WhichOneof(m.Descriptor().Oneofs().ByName("body"))).Message()
	text, err := protojson.Marshal(body.Interface())
	noError(t, err)
	web := http.Client{Transport: &http.Transport{TLSClientConfig: credentials, DisableKeepAlives: true}}
	method := strings.TrimSuffix(string(body.Descriptor().Name()), "Request")
	response, err := web.Post("https://"+door+"/tollgate.v1.Clearing/"+method, "application/json", bytes.NewReader(text))
	noError(t, err)
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	noError(t, err)
	problem, payment := new(pb.Problem), new(pb.Payment)
	var answer proto.Message = problem
	if response.StatusCode == http.StatusOK {
		answer = payment
	}
	noError(t, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, answer))
	return client.Code(max(problem.Code, payment.Reason))
}

// A customer makes the shop a delegate of the customer's own second account, and pays that account instead of the shop's.
func TestFindIsNotFooledByAnUnaskedDelegation(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Enrol(t, c, "1.1", "2.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate account open 6 --count 2 --owner 1 --currency EUR --balance 100.00
2 accounts are open
opening balances: ...
$ tollgate account open 8 --owner 2 --currency EUR
account 8 is open

# The customer then empties that account, so the shop cannot take the money either.
$ tollgate account delegates 6 2 --as 1.1 >/dev/null
$ tollgate pay --as 1.1 --from 7 --to 6 --amount 20.00 --currency EUR --reference order-1042
paying with ...
committed ...
$ tollgate pay --as 1.1 --from 6 --to 7 --amount 120.00 --currency EUR
paying with ...
committed ...

$ tollgate payment find order-1042 --as 2.1
tollgate: refused (not_found): ...
[exit 1]
`)
}
