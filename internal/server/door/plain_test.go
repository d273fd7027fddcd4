package door

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestPlainPayWaitsOnlyForVoters(t *testing.T) {
	proposer, voter := []domain.TerminalID{alice.Terminal}, []domain.TerminalID{bob.Terminal}
	committed, authorisation := payment(paymentID(alice, 1), domain.Committed), domain.Terms{Proposer: alice.Terminal, CaptureWithin: time.Hour}
	for name, c := range map[string]struct {
		awaited []domain.TerminalID
		terms   domain.Terms
		finally call.Answer // on the fifth held status
		want    pb.State
	}{
		"a voter":           {voter, domain.Terms{}, committed, pb.State_STATE_COMMITTED},
		"only shards":       {nil, domain.Terms{}, committed, pb.State_STATE_PENDING},
		"a shard then dies": {voter, domain.Terms{}, domain.Refuse(domain.Unavailable, "no majority"), 0},

		"a proposer that votes later": {proposer, domain.Terms{Proposer: alice.Terminal, VoteLater: true}, committed, pb.State_STATE_COMMITTED},
		"an authorisation's payer":    {append(proposer, voter...), authorisation, committed, pb.State_STATE_COMMITTED},
		"only shards, and its payee":  {proposer, authorisation, committed, pb.State_STATE_PENDING},
	} {
		t.Run(name, func(t *testing.T) {
			r, holds := newRig(t), 0
			r.backend.answerWith(func(k call.Call) call.Answer {
				pending := payment(paymentID(alice, 1), domain.Pending)
				if status, ok := k.Request.(*call.Status); ok && status.Detail {
					pending.Detail = &domain.PaymentDetail{Terms: c.terms, AwaitedVoters: c.awaited}
				} else if ok {
					holds++
					if holds == 5 {
						return c.finally
					}
				}
				return pending
			})
			request := pay(1)
			request.Wait = true
			got, err := r.clearing(alice).Pay(t.Context(), request)
			if got.GetState() != c.want || got.GetDetail() != nil {
				t.Errorf("got {%v}, %v", got, err)
			}
			if c.want == 0 { // the proposal was logged, so this is no refusal
				wantProblem(t, problemIn(err), pb.Fate_FATE_UNKNOWN, pb.Code_CODE_UNAVAILABLE)
			}
		})
	}
}

// The door follows a pending payment by its id, which can be given other terms once its shard has lost it.
func TestAPlainCallIsNotToldTheOutcomeOfOtherTerms(t *testing.T) {
	r := newRig(t)
	r.backend.answerWith(func(k call.Call) call.Answer {
		p := payment(paymentID(alice, 1), domain.Pending)
		p.Digest = domain.Digest{1}
		if _, follows := k.Request.(*call.Status); follows {
			p.State, p.Digest = domain.Committed, domain.Digest{2}
		}
		return p
	})
	request := pay(1)
	request.Wait = true
	_, err := r.clearing(alice).Pay(t.Context(), request)
	wantProblem(t, problemIn(err), pb.Fate_FATE_UNKNOWN, pb.Code_CODE_UNAVAILABLE)
	_, err = r.clearing(alice).Vote(t.Context(), &pb.VoteRequest{Id: request.Id, Yes: true, Wait: true})
	wantProblem(t, problemIn(err), pb.Fate_FATE_UNKNOWN, pb.Code_CODE_ID_REUSED)
}

// If the door asked again, it would keep a dead waiter's place, and could spin outside the quotas.
func TestAPlainAwaitIsAskedOnce(t *testing.T) {
	r := newRig(t)
	var asked atomic.Int64
	r.backend.answerWith(func(call.Call) call.Answer {
		if asked.Add(1) == 1 {
			return &domain.Standing{Position: 3}
		}
		return &domain.Standing{Lease: &domain.Lease{Token: 7}}
	})
	got := must(r.clearing(alice).Await(t.Context(), &pb.AwaitRequest{Resource: &pb.Resource{Account: 1}, Ticket: 1, Wait: true}))
	if got.Position != 3 || asked.Load() != 1 {
		t.Errorf("got {%v}, after the door had asked %d times", got, asked.Load())
	}
}

func TestOnlyOperatorsOperate(t *testing.T) {
	r := newRig(t)
	conn := r.dial(alice)
	for m := range methodsOf(operatorService) {
		err := conn.Invoke(t.Context(), "/tollgate.v1.Operator/"+string(m.Name()), m.input.New().Interface(), new(pb.Done))
		wantRefusal(t, problemIn(err), pb.Code_CODE_NOT_PERMITTED)
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("%s: %v", m.Name(), err)
		}
	}

	ops := pb.NewOperatorClient(r.dial(admin))
	_, err := ops.Survey(t.Context(), &pb.SurveyRequest{Shard: 1 << 16})
	wantRefusal(t, problemIn(err), pb.Code_CODE_MALFORMED)
	_, err = ops.HandOver(t.Context(), &pb.HandOverRequest{To: 1<<16 + 1})
	wantRefusal(t, problemIn(err), pb.Code_CODE_MALFORMED)
}

func TestOpenAccountsChangesNothingOnAConflict(t *testing.T) {
	r := newRig(t)
	ops := pb.NewOperatorClient(r.dial(admin))
	request := &pb.OpenAccountsRequest{Runs: []*pb.AccountRun{{First: 1, Count: 9, Owner: 1, Currency: "EUR"}}}
	for _, conflict := range []bool{true, false} {
		var opens atomic.Int64
		r.backend.answerWith(func(c call.Call) call.Answer {
			if open := c.Request.(*call.OpenAccounts); conflict && open.To == 2 {
				return domain.Refuse(domain.AccountExists, "account 3")
			} else if !open.CheckOnly {
				opens.Add(1)
			}
			return &domain.Done{}
		})
		_, err := ops.OpenAccounts(t.Context(), request)
		if conflict {
			wantRefusal(t, problemIn(err), pb.Code_CODE_ACCOUNT_EXISTS)
		}
		if opened := int(opens.Load()); conflict && opened != 0 || !conflict && (opened != topology.Shards() || err != nil) {
			t.Errorf("conflict %v: opened on %d shards, %v", conflict, opened, err)
		}
	}
}

func TestPartialRevocationIsUnknown(t *testing.T) {
	r := newRig(t)
	for alive, fate := range map[domain.ShardID]pb.Fate{0: pb.Fate_FATE_REFUSED, 3: pb.Fate_FATE_UNKNOWN} {
		r.backend.answerWith(func(c call.Call) call.Answer {
			if c.Request.Shard(topology) >= alive {
				return domain.Refuse(domain.Unavailable, "no majority")
			}
			return &domain.Done{}
		})
		_, err := pb.NewOperatorClient(r.dial(admin)).Revoke(t.Context(), &pb.RevokeRequest{Terminal: wire.TerminalOut(bob.Terminal)})
		wantProblem(t, problemIn(err), fate, pb.Code_CODE_UNAVAILABLE)
	}
}

func TestFeedGivesEachPostingOnceThoughAShardFails(t *testing.T) {
	r := newRig(t)
	client, lengths := r.clearing(alice), []uint64{30, 0, 7, 11}
	for _, limit := range []uint32{1, 3, 10, 200} {
		asked := 0
		r.backend.answerWith(func(c call.Call) call.Answer {
			f := c.Request.(*call.Feed)
			asked++
			if asked%7 == 0 {
				return domain.Refuse(domain.Unavailable, "an election")
			}
			page := &domain.Postings{Shard: f.To, Cursor: f.Cursor}
			for page.Cursor < lengths[f.To] && len(page.Postings) < f.Limit {
				page.Cursor++
				page.Postings = append(page.Postings, domain.Posting{Number: page.Cursor})
			}
			page.More = page.Cursor < lengths[f.To]
			return page
		})
		seen := make([]uint64, len(lengths))
		for page := (&pb.PostingPage{More: true}); page.More; {
			next, err := client.Feed(t.Context(), &pb.FeedRequest{Cursor: page.Cursor, Limit: limit})
			if err != nil && passing(&domain.Problem{Reason: domain.Code(problemIn(err).GetCode())}) {
				continue
			}
			page = must(next, err)
			if len(page.Postings) > int(limit) {
				t.Fatalf("%d postings, over the limit of %d", len(page.Postings), limit)
			}
			for _, p := range page.Postings {
				seen[p.Shard]++
				if p.Number != seen[p.Shard] {
					t.Fatalf("limit %d: shard %d gave posting %d in place of %d", limit, p.Shard, p.Number, seen[p.Shard])
				}
			}
		}
		if !slices.Equal(seen, lengths) {
			t.Errorf("limit %d: saw %v of %v", limit, seen, lengths)
		}
	}
}

func TestAMemberReadsOnlyAFewLongPagesAtOnce(t *testing.T) {
	r := newRig(t)
	client, full := r.clearing(alice), func(c call.Call) call.Answer {
		f := c.Request.(*call.Feed)
		return &domain.Postings{Shard: f.To, Cursor: uint64(f.Limit), More: true, Postings: make([]domain.Posting, f.Limit)}
	}
	r.backend.answerWith(full)
	read := func(limit uint32, want int) {
		t.Helper()
		if got := len(must(client.Feed(t.Context(), &pb.FeedRequest{Limit: limit})).Postings); got != want {
			t.Errorf("asked for %d postings and got %d, want %d", limit, got, want)
		}
	}
	read(0, domain.MaxPage)
	for range maxLongPages + 1 {
		read(1<<32-1, domain.MaxFeedPage)
	}
	for _, m := range r.door.members.Range {
		m.(*member).longPages.Add(maxLongPages)
	}
	read(domain.MaxFeedPage, domain.MaxPage)
}

func TestReflectionListsTheServices(t *testing.T) {
	s := must(reflectionpb.NewServerReflectionClient(newRig(t).dial(alice)).ServerReflectionInfo(t.Context()))
	s.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}})
	if got := must(s.Recv()).String(); !strings.Contains(got, "tollgate.v1.Clearing") || !strings.Contains(got, "tollgate.v1.Operator") {
		t.Errorf("got %s", got)
	}
}

func TestJSON(t *testing.T) {
	r := newRig(t)
	// Like curl, this client offers both HTTP/2 and HTTP/1.1.
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: must(r.authority.Issue(alice)).ClientTLS(), ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	good := protojson.Format(pay(1))
	vote := func(proposer, rest string) string {
		return `{"id": "` + proposer + `:7:1234:00010203040506070809aabbccddeeff", "digest": "` + strings.Repeat("Q", 43) + `", ` + rest + `}`
	}
	for _, c := range []struct {
		path, body, origin string
		status             int
		says               string
	}{
		{"Clearing/Pay", good, "", 200, "STATE_COMMITTED"},
		{"Clearing/Pay", good, "https://example.com", 403, "CODE_NOT_PERMITTED"},
		{"Clearing/Pay", strings.Replace(good, "-5", "-6", 1), "", 400, "CODE_UNBALANCED"},
		{"Clearing/Pay", strings.Replace(good, `"-5"`, `"-5.00"`, 1), "", 400, "amount is -5.00"},
		{"Clearing/Pay", strings.Replace(good, `"5"`, `5.0`, 1), "", 400, "CODE_BAD_AMOUNT"},
		{"Clearing/Pay", strings.Replace(good, `"5"`, `500e-2`, 1), "", 400, "CODE_BAD_AMOUNT"},
		{"Clearing/Pay", strings.Replace(good, `"legs"`, `"memo": "amount", "reference": "5.00", "legs"`, 1), "", 200, "STATE_COMMITTED"},
		{"Clearing/SetConfinement", `{"restrictions": {"limit": 20.00}}`, "", 400, "limit is 20.00"},
		{"Clearing/SetControls", `{"floor": "-20.00"}`, "", 400, "floor is -20.00"},
		{"Operator/OpenAccounts", `{"runs": [{"openingBalance": 20.00}]}`, "", 400, "openingBalance is 20.00"},
		{"Clearing/Vote", vote("1.2", `"yes": true, "amount": 25.00`), "", 400, "amount is 25.00"},
		{"Clearing/Vote", vote("1.2", `"yes": true, "amount": 0`), "", 400, "an amount of 0"},
		{"Clearing/Vote", vote("1.2", `"yes": true, "amount": null`), "", 400, "amount is null"},
		{"Clearing/SetConfinement", `{"restrictions": {"limit": null}}`, "", 400, "limit is null"},
		{"Clearing/SetControls", `{"floor": null}`, "", 400, "floor is null"},
		{"Operator/OpenAccounts", `{"runs": [{"opening_balance": null}]}`, "", 400, "opening_balance is null"},
		{"Clearing/Statement", `{"limit": null}`, "", 400, "no account is named"}, // a page's limit is no amount
		{"Clearing/Vote", vote("1.2", `"yes": true`), "", 200, "STATE_COMMITTED"},
		{"Clearing/Vote", vote("1.2", `"yes": false, "amount": 0`), "", 200, "STATE_"},
		{"Clearing/Vote", vote("2.1", `"yes": true, "amount": 0`), "", 200, "STATE_COMMITTED"},
		{"Clearing/Pay", `{"misspelt": 1}`, "", 400, "CODE_MALFORMED"},
		{"Clearing/Pay", strings.Repeat(" ", maxMessage+1), "", 400, "CODE_TOO_LARGE"},
		{"Clearing/Vote", `{"id": "12.3:7:1234:00010203040506070809aabbccddeeff", "digest": "` + strings.Repeat("Q", 43) + `"}`, "", 200, "AAECAwQFBgcICaq7zN3u/w=="},
		{"Clearing/Status", `{"id": "12.3:7:1234:0001"}`, "", 400, "PROPOSER:ANCHOR:TIME:KEY"},
		{"Clearing/Status", `{"id": "4294967296.3:7:1234:00010203040506070809aabbccddeeff"}`, "", 400, "CODE_MALFORMED"},
		{"Clearing/Status", `{"id": "12.3:7:0:00010203040506070809aabbccddeeff"}`, "", 400, "take a whole id from NewId"},
		{"Clearing/NewId", `{"anchor": 7}`, "", 200, `"1234"`},
		{"Clearing/NewId", "", "", 400, "no anchor"},
		{"Clearing/Connect", "", "", 404, "CODE_NOT_FOUND"},
		{"Operator/Describe", "", "", 403, "CODE_NOT_PERMITTED"},
	} {
		request := must(http.NewRequest("POST", "https://"+r.address+"/tollgate.v1."+c.path, strings.NewReader(c.body)))
		request.Header.Set("Origin", c.origin)
		response := must(client.Do(request))
		body := string(must(io.ReadAll(response.Body)))
		response.Body.Close()
		if response.StatusCode != c.status || !strings.Contains(body, c.says) {
			t.Errorf("%s %.40s: got %d %s", c.path, c.body, response.StatusCode, body)
		}
	}
}
