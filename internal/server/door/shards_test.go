package door

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	"github.com/tollgate-clearing/tollgate/internal/server/wire/wiretest"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// What a byte of a script does, by its top three bits. The rest say how.
const (
	stepAlice = iota << 5 // sends one of the batches
	stepBob
	stepAliceAgain
	stepVote // on every open payment, with the right digest
	stepAdvance
	stepDelay
	stepResume
	stepKnowAccounts
)

const fuzzedAccounts = 8

// FuzzShards follows what terminals can send from its bytes, through the door,
// to real shards. Nothing may panic, a replica that restarts must agree with one
// that does not, the audit must pass, and in the end nothing may be left open.
func FuzzShards(f *testing.F) {
	batch := func(requests ...string) []byte {
		b := new(pb.ClientBatch)
		for _, request := range requests {
			b.Requests = append(b.Requests, wiretest.Parse(new(pb.Request), request))
		}
		return must(proto.Marshal(b))
	}
	id := func(n int) string { return fmt.Sprintf(`id {anchor: %d time: 1 key: "%016d"}`, n, n) }
	pay := func(from, to int, more string) string {
		return fmt.Sprintf(`pay {%s terms {legs {account: %d amount: -60 currency: "EUR"} legs {account: %d amount: 60 currency: "EUR"} %s}}`, id(from), from, to, more)
	}
	const account, pool, bob = `resource {account: 1}`, `resource {owner: 1 name: "p"}`, `{member: 2 number: 1}`
	leases := batch(`acquire {`+account+` ticket: 1 serial: 1 wait_limit_ms: 60000}`, `declare_pool {`+pool+` slots: 2 shared_with: 2}`,
		`acquire {`+pool+` ticket: 2 serial: 2 ttl_ms: 5000 wait_limit_ms: 9000}`, `put {`+account+` token: 1 version: 1 data: "x"}`, `renew {`+account+` token: 1}`)
	payments := batch(pay(1, 2, `fences {`+account+` token: 1} voters `+bob), pay(3, 1, `vote_later: true fences {`+pool+` token: 1}`), pay(5, 4, ``),
		pay(2, 3, `legs {account: 1 amount: -1 currency: "EUR" signer `+bob+`} legs {account: 6 amount: 1 currency: "EUR"}`))
	endings := batch(`release {`+account+` token: 1}`, `release {`+pool+` ticket: 2}`, `cancel {`+id(3)+`}`, `vote {`+id(3)+` yes: true}`, `set_delegates {account: 1}`)
	reads := batch(`status {`+id(1)+` detail: true}`, `get_account {account: 1}`, `statement {account: 1 cursor: "1"}`, `feed {limit: 2}`,
		`await {`+account+` ticket: 1}`, `inspect {`+pool+`}`, `get {`+account+`}`, `check_token {`+account+` token: 1}`)
	for _, script := range [][]byte{
		{stepAlice, stepBob, stepAlice + 1, stepVote + 3, stepAlice + 3, stepAlice + 2},
		{stepKnowAccounts, stepAlice, stepBob, stepAlice + 1, stepDelay + 1, stepDelay + 4, stepVote + 3, stepAlice + 2, stepAdvance + 11, stepBob + 1, stepVote + 1},
	} {
		f.Add(script, leases, payments, endings, reads)
	}

	f.Fuzz(func(t *testing.T, script, first, second, third, fourth []byte) {
		c := shardtest.New(t, topology.Shards())
		for id := range domain.AccountID(fuzzedAccounts) {
			c.Open(id+1, shardtest.Euros(1, 100), 2)
		}
		for _, step := range script[:min(len(script), 40)] {
			how := int(step & 31)
			link := shardtest.Link{From: domain.ShardID(how & 3), To: domain.ShardID(how >> 2 & 3)}
			switch data := [][]byte{first, second, third, fourth}[how&3]; step &^ 31 {
			case stepAlice, stepAliceAgain:
				sendToShards(t, c, domain.Terminal(1, uint32(1+how>>2)), data)
			case stepBob:
				sendToShards(t, c, domain.Terminal(2, uint32(1+how>>2)), data)
			case stepVote:
				voteOnAll(c, how)
			case stepAdvance:
				c.Advance(time.Duration(how) * time.Second)
			case stepDelay, stepResume:
				c.Delayed[link] = step&^31 == stepDelay
			case stepKnowAccounts:
				c.KnowsAccounts = !c.KnowsAccounts
			}
			c.Flow()
		}
		mustPassAudit(t, c)
		clear(c.Delayed)
		mustComeToRest(t, c)
		mustPassAudit(t, c)
	})
}

func sendToShards(t *testing.T, c *shardtest.Cluster, from domain.TerminalID, data []byte) {
	d := bareDoor(t)
	d.Topology = topology
	d.Backend = &fakeBackend{answer: c.Call}
	b, p := wire.BatchIn(d.Topology, from, data)
	if p != nil {
		return
	}
	m := new(mail)
	for _, a := range b.Asks[:min(len(b.Asks), 16)] {
		reply := make(chan call.Answer, 1)
		if a.Problem == nil {
			d.Limits = domain.DefaultLimits()
			(&request{door: d, caller: d.newCaller(identity.Terminal(from)), call: a.Call, reply: reply}).submit(0)
		} else {
			reply <- a.Problem
		}
		m.responses = append(m.responses, response{tag: a.Tag, answer: <-reply})
	}
	var out encoder
	out.batch(m)
	if err := proto.Unmarshal(out.Bytes(), new(pb.ServerBatch)); err != nil {
		t.Fatalf("a client could not read the answers: %v", err)
	}
}

// voteOnAll has each payment's nth awaited voter say yes if bit n is set, and the last say no if bit 4 is.
func voteOnAll(c *shardtest.Cluster, bits int) {
	for id := range domain.ShardID(topology.Shards()) {
		survey := c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Survey{OnShard: call.OnShard{To: id}}}).(*domain.Survey)
		for _, p := range survey.Open {
			for i, voter := range p.Detail.AwaitedVoters {
				if no := bits&16 != 0 && i == len(p.Detail.AwaitedVoters)-1; no || bits>>i&1 != 0 {
					c.Call(call.Call{Caller: voter, Request: &call.Vote{ID: p.ID, Digest: p.Detail.Digest, Yes: !no}})
				}
			}
		}
	}
}

func mustPassAudit(t *testing.T, c *shardtest.Cluster) {
	if report := cuttest.Audit(c.Rows()); !report.Passed() || report.Money["EUR"].Opening.Int64() != 100*fuzzedAccounts {
		t.Fatal(report)
	}
}

func mustComeToRest(t *testing.T, c *shardtest.Cluster) {
	for range 2 { // the first outlasts every wait, and the second the leases granted as it ended
		c.Flow()
		c.Advance(400 * 24 * time.Hour)
	}
	c.Flow()
	for id := range domain.ShardID(topology.Shards()) {
		s := c.Shard(id)
		leases, waiters := s.Leases.Count()
		if left := []int{s.Coordinator.Open(), s.Participant.Open(), leases, waiters, s.Ends.Backlog()}; slices.Max(left) > 0 {
			t.Fatalf("shard %d is left with %v payments, parts, leases, waiters and messages", id, left)
		}
		for account := range domain.AccountID(fuzzedAccounts) {
			if a := s.Ledger.Account(account + 1); a != nil && (a.Held != domain.Sum{} || a.Incoming != domain.Sum{}) {
				t.Fatalf("account %+v still has money tied up", a)
			}
		}
	}
}
