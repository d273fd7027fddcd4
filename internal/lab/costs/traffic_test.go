//go:build !race

package costs

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
)

const (
	members, gatewaysEach = 25, 3
	feeAccount            = 1
	longestThought        = 500 * time.Millisecond
)

var euro = domain.CurrencyOf("EUR")

// A mix is a kind of traffic, in shares of its payments.
type mix struct {
	voters                [4]float64 // none, one, two, three
	byPayee, twoPayers    float64
	withFee, reads, locks float64
}

var (
	// reference is the mix of workloads/gateways.yaml, but that its locks fence nothing and nobody lies.
	reference = mix{voters: [4]float64{0.3, 0.6, 0.05, 0.05}, byPayee: 0.3, twoPayers: 0.1, withFee: 0.5, reads: 0.1, locks: 0.03}
	simple    = mix{voters: [4]float64{1}}
	oneVote   = mix{voters: [4]float64{0, 1}}
)

// A load is gateways that pay through a cluster. It makes all their calls beforehand, so that only the servers allocate.
type load struct {
	*cluster
	mix
	rand      *rand.Rand
	merchants *rand.Zipf
	each      int // accounts of each member

	byStep   [][]call.Call // what is made at each step to come
	votes    map[invited]*vote
	thinking [][]call.Call // a wheel of steps

	unanswered int
	done       router.Done
}

type invited struct {
	payment uint64
	voter   domain.TerminalID
}

type vote struct {
	call.Vote
	after int // steps
}

// newLoad starts a cluster, and opens its accounts.
func newLoad(tb testing.TB, shards, accounts int, m mix) *load {
	l := &load{mix: m, rand: rand.New(rand.NewPCG(1, 2)), each: accounts / members, votes: map[invited]*vote{}, thinking: make([][]call.Call, longestThought/step+1)}
	l.merchants = rand.NewZipf(l.rand, 1.01, 1, uint64(accounts/25))
	l.done = l.answered
	l.cluster = newCluster(tb, shards, l)
	for i := range members * gatewaysEach {
		gateway := domain.Terminal(domain.MemberID(1+i/gatewaysEach), uint32(1+i%gatewaysEach))
		l.doorOf(gateway).Announcer.Arrive(gateway, domain.Listening{})
	}
	for slices.ContainsFunc(l.servers, func(s *server) bool { return s.replica.Shard.Version == 0 }) {
		l.step()
	}
	const atOnce = 10_000
	for first := 0; first < members*l.each; {
		run := domain.AccountRun{First: domain.AccountID(first + 1), Count: uint32(min(atOnce, l.each-first%l.each))}
		run.AccountSettings = domain.AccountSettings{Owner: l.ownerOf(run.First), Currency: euro, Opening: 1e12}
		for to := range domain.ShardID(shards) {
			l.submit(call.Call{Caller: domain.Terminal(0, 1), Request: &call.OpenAccounts{OnShard: call.OnShard{To: to}, Runs: []domain.AccountRun{run}}})
		}
		l.run()
		first += int(run.Count)
	}
	return l
}

func (l *load) ownerOf(account domain.AccountID) domain.MemberID {
	return domain.MemberID(1 + int(account-1)/l.each)
}

func (l *load) gatewayOf(account domain.AccountID) domain.TerminalID {
	return domain.Terminal(l.ownerOf(account), 1+uint32(account%gatewaysEach))
}

func (l *load) doorOf(t domain.TerminalID) *server {
	return l.servers[(int(t.Member())*gatewaysEach+int(t.Number()))%len(l.servers)]
}

// plan makes the calls for so many payments, at a rate a second.
func (l *load) plan(payments, rate int) {
	perStep := float64(rate) * step.Seconds()
	l.byStep = make([][]call.Call, int(float64(payments)/perStep+1)+int(longestThought/step))
	for i := range l.thinking {
		l.thinking[i] = slices.Grow(l.thinking[i], int(3*perStep))
	}
	add := func(at int, caller domain.TerminalID, r call.Request) {
		l.byStep[at] = append(l.byStep[at], call.Call{Caller: caller, Gateway: true, Request: r})
	}
	for n := range payments {
		at := int(float64(n) / perStep)
		pay := l.payment(domain.IDTimeAt(0, wallAt(l.Now()+time.Duration(at)*step)))
		add(at, pay.ID.Maker, pay)
		switch account, chance := l.anyAccount(), l.rand.Float64(); {
		case chance < l.reads/2:
			add(at+l.thought(), pay.ID.Maker, &call.Status{ID: pay.ID})
		case chance < l.reads:
			add(at, l.gatewayOf(account), &call.GetAccount{OnAccount: call.OnAccount{Account: account}})
		case chance < l.reads+l.locks:
			lock, number := call.OnResource{Resource: domain.Resource{Account: account}}, uint64(pay.ID.Time)<<16+uint64(n%(1<<16))
			add(at, l.gatewayOf(account), &call.Acquire{OnResource: lock, Ticket: domain.Ticket(number), Serial: domain.Serial(number), TTL: 5 * time.Second})
			add(at+l.thought(), l.gatewayOf(account), &call.Release{OnResource: lock, Ticket: domain.Ticket(number), Serial: domain.Serial(number)})
		}
	}
}

func (l *load) anyAccount() domain.AccountID {
	return domain.AccountID(1 + l.rand.IntN(members*l.each))
}

// thought returns how many steps a terminal thinks for.
func (l *load) thought() int {
	const median = 50 * time.Millisecond
	return int(min(max(time.Duration(float64(median)*math.Exp(l.rand.NormFloat64())), 5*pace), longestThought) / step)
}

func (l *load) payment(at domain.IDTime) *call.Pay {
	const scatter = 7919 // the busiest merchants are different members'
	payer, second := l.anyAccount(), l.anyAccount()
	merchant := domain.AccountID(1 + (l.merchants.Uint64()+1)*scatter%uint64(members*l.each))
	if len(slices.Compact(slices.Sorted(slices.Values([]domain.AccountID{payer, second, merchant, feeAccount})))) < 4 {
		return l.payment(at)
	}
	voters := 0
	for chance := l.rand.Float64(); voters < len(l.voters)-1 && chance >= l.voters[voters]; voters++ {
		chance -= l.voters[voters]
	}
	terms := domain.Terms{Proposer: l.gatewayOf(payer), Legs: []domain.Leg{
		{Account: payer, Amount: -1000, Currency: euro, Signer: l.gatewayOf(payer)}, {Account: merchant, Amount: 1000, Currency: euro}}}
	if voters > 0 && l.rand.Float64() < l.byPayee {
		terms.Proposer = l.gatewayOf(merchant)
	}
	if voters > 0 && l.rand.Float64() < l.twoPayers {
		terms.Legs[1].Amount += 500
		terms.Legs = append(terms.Legs, domain.Leg{Account: second, Amount: -500, Currency: euro, Signer: l.gatewayOf(second)})
	}
	if l.rand.Float64() < l.withFee {
		terms.Legs[1].Amount -= 10
		terms.Legs = append(terms.Legs, domain.Leg{Account: feeAccount, Amount: 10, Currency: euro})
	}
	for len(terms.Parties()) <= voters {
		if voter := l.gatewayOf(l.anyAccount()); !slices.Contains(terms.Parties(), voter) {
			terms.Voters = append(terms.Voters, voter)
		}
	}
	pay := &call.Pay{ID: domain.PaymentID{Time: at, Maker: terms.Proposer, Anchor: payer}, Terms: terms, Wait: true}
	binary.LittleEndian.PutUint64(pay.ID.Key[:], l.rand.Uint64())
	for _, voter := range terms.Parties()[1:] {
		l.votes[invited{binary.LittleEndian.Uint64(pay.ID.Key[:]), voter}] = &vote{call.Vote{ID: pay.ID, Yes: true, Wait: true}, l.thought()}
	}
	return pay
}

// run makes the planned calls, and returns when every call has its answer.
func (l *load) run() {
	for len(l.byStep) > 0 || l.unanswered > 0 {
		votes := &l.thinking[int(l.Now()/step)%len(l.thinking)]
		l.timed(calling, func() {
			if len(l.byStep) > 0 {
				l.submit(l.byStep[0]...)
				l.byStep = l.byStep[1:]
			}
			l.submit(*votes...)
		})
		*votes = (*votes)[:0]
		l.step()
	}
}

func (l *load) submit(calls ...call.Call) {
	for _, c := range calls {
		l.unanswered++
		l.doorOf(c.Caller).Router.Submit(c, l.done)
	}
}

func (l *load) answered(answer call.Answer, _ bool) {
	l.unanswered--
	switch a := answer.(type) {
	case *domain.Problem:
		if a.Reason != domain.Busy { // two may want one lock
			l.tb.Fatalf("refused: %v", a)
		}
	case *domain.Payment:
		if a.State == domain.Aborted {
			l.tb.Fatalf("aborted: %+v", a)
		}
	}
}

func (l *load) Invite(to domain.TerminalID, invitation *domain.Invitation) {
	v := l.votes[invited{binary.LittleEndian.Uint64(invitation.ID.Key[:]), to}]
	v.Digest = invitation.Digest
	at := &l.thinking[(int(l.Now()/step)+v.after)%len(l.thinking)]
	*at = append(*at, call.Call{Caller: to, Gateway: true, Request: &v.Vote})
}

func (*load) Notify(domain.TerminalID, *domain.Payment) {}
func (*load) Evict(domain.TerminalID)                   {}
func (*load) Check(domain.TerminalID, domain.MachineID) {}
