package drill

import (
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// melee is chaos aimed at the checker's sharpest rules. Real traffic is spread so
// thinly that a read seldom lands where a wrong answer would show. Here a few
// terminals fight over a few accounts and locks, with leases that run out in
// mid-write, and read everything the moment that a promise is made about it.
func melee(r *run) {
	w := r.workload()
	w.Size.Shards = 4
	w.Size.Terminals = sized(r, 40, 100)
	w.SetAccounts(sized(r, 20_000, 200_000))
	w.SetRate(50)
	r.start(w, localcluster.Options{Partitionable: true}, 0)

	a := &arena{run: r, accounts: slices.Concat(r.open(lessor, sized(r, 3, 8))...)}
	owner := r.gateway(lessor, 1)
	for _, account := range a.accounts[:len(a.accounts)/3] {
		a.resources = append(a.resources, client.Resource{Account: account})
	}
	pool := client.Resource{Name: "pool"}
	a.resources = append(a.resources, pool)
	for i := range len(a.accounts) {
		a.resources = append(a.resources, client.Resource{Name: "lock-" + strconv.Itoa(i)})
	}
	stopResizing := r.repeat(time.Second, func() { _, _ = owner.DeclarePool(r.ctx, pool, 1+rand.Uint32N(3)) }) // the checker judges the answer
	for i := range sized(r, 10, 32) {
		a.fighters = append(a.fighters, a.newFighter(uint32(2+i)))
	}

	var stop atomic.Bool
	stopped := r.crowd(3*len(a.fighters), func(i int) {
		for f := a.fighters[i/3]; !stop.Load(); f.pause(20 * time.Millisecond) {
			if i%9 == 0 {
				f.pay()
			} else {
				f.hold()
			}
		}
	})
	r.sleep(5 * time.Second) // faults leave little time for the races that need none
	r.strikeFor(sized(r, 20*time.Second, 70*time.Second), 2)
	stop.Store(true)
	stopped()
	stopResizing()
	a.loose.Wait()

	report := r.finish().Report
	r.figure("aborted", float64(report.Aborted))
	r.figure("balance_reads", float64(report.BalanceReads))
	r.figure("leases", float64(report.Leases))
	r.figure("fenced_writes", float64(report.FencedWrites))
	r.figure("stale_writes_sent", float64(report.StaleWritesSent))
	r.figure("value_operations", float64(report.ValueOperations))
}

// An arena is what the fighters fight over.
type arena struct {
	*run
	accounts  []uint64
	resources []client.Resource
	fighters  []*fighter
	loose     sync.WaitGroup // what fighters have left running
}

// hold takes a short lease, and uses it with no regard for when it ends.
func (f *fighter) hold() {
	resource, ticket := pick(f.resources), 1+rand.Uint64N(math.MaxUint64)
	ttl := 50*time.Millisecond + rand.N(400*time.Millisecond)
	acquire := acquireRequest(resource, ticket, ttl, pick([]time.Duration{0, time.Second, 5 * time.Second}))
	standing := f.insist(acquire).GetStanding()
	for standing != nil && standing.Lease == nil {
		if oneIn(10) {
			f.borrow(resource)
		}
		if oneIn(20) {
			f.send(&pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: resource.Proto(), Ticket: ticket}}})
			return
		}
		standing = f.insist(pick([]*pb.Request{acquire, awaitRequest(resource, ticket), awaitRequest(resource, ticket)})).GetStanding()
	}
	if standing == nil {
		return
	}

	token := standing.Lease.Token
	f.read(f.accounts...) // every write under the last lease must have landed
	for range 1 + rand.N(6) {
		fence := client.Fence{Resource: resource, Token: token}
		if oneIn(15) {
			fence.Token = token + 1
		}
		switch rand.N(8) {
		case 0, 1:
			f.send(putRequest(resource, fence.Token, f.send(getRequest(resource)).GetValue().GetVersion()+1))
		case 2, 3, 4:
			f.loose.Go(func() { f.pay(fence) })
			f.pause(ttl / 4)
		case 5:
			f.send(renewRequest(resource, fence.Token, rand.N(2*ttl)+time.Millisecond))
		case 6:
			f.pause(ttl)
		case 7:
			f.send(inspectRequest(resource))
			f.send(&pb.Request{Body: &pb.Request_CheckToken{CheckToken: &pb.CheckTokenRequest{Resource: resource.Proto(), Token: fence.Token}}})
		}
	}
	if !oneIn(4) {
		f.send(releaseRequest(resource, token))
	}
}

// borrow tries the tokens of a resource's present holders.
func (f *fighter) borrow(resource client.Resource) {
	version := f.send(getRequest(resource)).GetValue().GetVersion()
	for _, lease := range f.send(inspectRequest(resource)).GetResource().GetHolders() {
		f.send(pick([]*pb.Request{
			putRequest(resource, lease.Token, version+1), renewRequest(resource, lease.Token, time.Millisecond), releaseRequest(resource, lease.Token),
		}))
	}
}

// pay proposes a payment, races its voters and sometimes other terms or a
// Cancel against it, and follows it to its outcome.
func (f *fighter) pay(fences ...client.Fence) {
	terms := f.terms(fences)
	id := client.PaymentID{Proposer: f.Self(), Anchor: pick(f.accounts), Time: f.Time(), Key: client.NewKey()}
	for _, voter := range terms.Voters {
		f.loose.Go(func() { f.fighters[voter.Number-2].vote(id) })
	}
	if terms.VoteLater {
		f.loose.Go(func() { f.vote(id) })
	}
	cancel := &pb.Request{Body: &pb.Request_Cancel{Cancel: &pb.CancelRequest{Id: id.Proto()}}}
	if oneIn(8) {
		rival := pick([]*pb.Request{cancel, payRequest(id, f.terms(nil))})
		f.loose.Go(func() { f.pause(5 * time.Millisecond); f.send(rival) })
	}

	request := payRequest(id, terms)
	outcome := f.send(request).GetPayment()
	for tries := 1; outcome.GetState() != pb.State_STATE_COMMITTED && outcome.GetState() != pb.State_STATE_ABORTED; tries++ {
		f.sleep(20 * time.Millisecond)
		if tries > 10 {
			outcome = f.do(f, cancel).GetPayment()
		} else if outcome.GetState() == pb.State_STATE_AUTHORISED { // another till races it, for another amount
			f.loose.Go(func() { pick(f.fighters).capture(id, terms) })
			outcome = f.capture(id, terms)
		} else {
			outcome = f.send(pick([]*pb.Request{request, statusRequest(id)})).GetPayment()
		}
	}
	var accounts []uint64
	for _, leg := range terms.Legs {
		accounts = append(accounts, leg.Account)
	}
	f.read(accounts...)
	f.send(statusRequest(id))
}

// capture asks for any part of an authorisation, even one that would not cover its other credits.
func (f *fighter) capture(id client.PaymentID, terms client.Terms) *pb.Payment {
	vote := &pb.VoteRequest{Id: id.Proto(), Yes: true}
	if part := rand.N(-terms.Legs[0].Amount); part != 0 {
		vote.Amount = &part
	}
	return f.send(&pb.Request{Body: &pb.Request_Vote{Vote: vote}}).GetPayment()
}

// terms are now and then large enough to meet the payer's floor.
func (f *fighter) terms(fences []client.Fence) client.Terms {
	order := rand.Perm(len(f.accounts))
	if len(fences) > 0 && fences[0].Resource.Account != 0 && !oneIn(4) {
		i := slices.Index(order, slices.Index(f.accounts, fences[0].Resource.Account))
		order[0], order[i] = order[i], order[0]
	}
	amount := 1 + rand.Int64N(workload.OpeningBalance/4)
	terms := client.Terms{Fences: fences, VoteLater: oneIn(8), VoteTimeout: 100*time.Millisecond + rand.N(time.Second)}
	payees := order[1 : 2+rand.N(2)]
	terms.Legs = []client.Leg{{Account: f.accounts[order[0]], Amount: -amount * int64(len(payees)), Currency: workload.Currency}}
	for _, i := range payees {
		terms.Legs = append(terms.Legs, client.Leg{Account: f.accounts[i], Amount: amount, Currency: workload.Currency})
	}
	if len(fences) == 0 && oneIn(6) {
		terms.CaptureWithin = 10*time.Millisecond + rand.N(300*time.Millisecond)
	}
	for _, i := range rand.Perm(len(f.fighters))[:rand.N(3)] {
		if f.fighters[i] != f {
			terms.Voters = append(terms.Voters, f.fighters[i].Self())
		}
	}
	return terms
}

// vote mostly says yes. It may say no, both at once, or yes to another digest.
func (f *fighter) vote(id client.PaymentID) {
	f.pause(150 * time.Millisecond)
	explain := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id.Proto(), Detail: true}}}
	digest := f.insist(explain).GetPayment().GetDetail().GetDigest()
	if len(digest) == 0 {
		return
	}
	cast := func(yes bool, digest []byte) {
		f.send(&pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: id.Proto(), Digest: digest, Yes: yes}}})
	}
	switch rand.N(12) {
	case 0:
		cast(false, digest)
	case 1:
		f.loose.Go(func() { cast(false, digest) })
	case 2:
		cast(true, make([]byte, len(digest)))
		return
	}
	cast(true, digest)
}

func (f *fighter) read(accounts ...uint64) {
	f.crowd(len(accounts), func(i int) { f.send(accountRequest(accounts[i])) })()
}

func (f *fighter) pause(most time.Duration) { f.sleep(rand.N(most)) }

func pick[T any](choices []T) T { return choices[rand.N(len(choices))] }

func oneIn(n int) bool { return rand.N(n) == 0 }
