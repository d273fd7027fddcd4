package drill

import (
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// What becomes of a lease while its holder is frozen.
type succession int

const (
	noSuccessor succession = iota
	idleSuccessor
	writingSuccessor
)

// A pausedLease is one of the frozen gateway's leases on an account.
type pausedLease struct {
	*run
	holder    caller
	idTime    func() uint64
	holderID  client.Terminal
	account   client.Resource
	payee     uint64 // on the other shard
	successor succession
	leftOpen  bool

	token uint64
	open  client.PaymentID // fenced, and waiting for its voter
	next  *client.Lease
}

// pausedHolder freezes a gateway that holds twelve leases, one for each case:
// three kinds of successor, a fenced payment left open or not, and a shard that
// has an election or not.
func pausedHolder(r *run) {
	r.startForLeases(nil)
	ttl, overstay := sized(r, 4*time.Second, 10*time.Second), sized(r, time.Second, 30*time.Second)
	id := domain.Terminal(lessor, 1)
	process := r.startScripted()
	rival := r.gateway(lessor, 2)
	voter := r.gateway(lessor, 3)
	accounts := r.open(lessor, 7)

	var leases []*pausedLease
	for shard := range 2 {
		for i := range 6 {
			leases = append(leases, &pausedLease{
				run: r, holder: process.As(identity.Gateway(id)), holderID: name(id), idTime: rival.Time,
				account: client.Resource{Account: accounts[shard][i]}, payee: accounts[1-shard][6],
				successor: succession(i / 2), leftOpen: i%2 == 1,
			})
		}
	}
	all := func(do func(*pausedLease)) (wait func()) {
		return r.crowd(len(leases), func(i int) { do(leases[i]) })
	}
	all(func(l *pausedLease) { l.begin(ttl, voter.Self()) })()
	r.must(nil)

	process.Freeze()
	frozen := time.Now()
	r.inject("a gateway that holds %d leases of %v is frozen", len(leases), ttl)
	succeeded := all(func(l *pausedLease) { l.succeed(rival) })
	r.sleep(ttl / 2)
	r.killLeader(0)
	succeeded()
	r.sleep(time.Until(frozen.Add(ttl + overstay)))
	if !r.Full {
		all(func(l *pausedLease) { l.awaitEnd(rival) })()
	}

	// Its first requests are waiting for it as it wakes.
	carriedOn := all(func(l *pausedLease) { l.carryOn(rival, voter) })
	r.sleep(200 * time.Millisecond)
	process.Thaw()
	r.figure("paused_s", time.Since(frozen).Seconds())
	r.say("the gateway wakes, and writes, renews and releases")
	carriedOn()

	report := r.finish().Report
	r.atLeast("stale_writes_sent", float64(report.StaleWritesSent), float64(2*len(leases)))
	r.figure("stale_writes_accepted", float64(report.StaleWritesAccepted))
	r.figure("fenced_writes", float64(report.FencedWrites))
	r.figure("cases", float64(len(leases)))
}

// begin takes the lease, and shows that its token works.
func (l *pausedLease) begin(ttl time.Duration, voter client.Terminal) {
	l.token = l.take(l.holder, l.account, ttl).Token
	l.writeNext(l.holder, l.account, l.token)
	l.do(l.holder, l.payment(l.token, l.holderID))
	if l.leftOpen {
		// The payee's shard coordinates, so the recall has to cross a link.
		terms := l.terms(l.token)
		terms.Voters = []client.Terminal{voter}
		terms.VoteTimeout = patience
		l.open = client.PaymentID{Proposer: l.holderID, Anchor: l.payee, Time: l.idTime(), Key: client.NewKey()}
		l.do(l.holder, payRequest(l.open, terms))
	}
	_, _ = l.holder.Do(l.ctx, renewRequest(l.account, l.token, ttl)) // the checker judges the answer
}

func (l *pausedLease) terms(token uint64) client.Terms {
	terms := client.Transfer(l.account.Account, l.payee, 1, workload.Currency)
	terms.Fences = []client.Fence{{Resource: l.account, Token: token}}
	return terms
}

func (l *pausedLease) payment(token uint64, proposer client.Terminal) *pb.Request {
	return payRequest(client.PaymentID{Proposer: proposer, Anchor: l.account.Account, Time: l.idTime(), Key: client.NewKey()}, l.terms(token))
}

func (l *pausedLease) succeed(rival *client.Client) {
	if l.successor == noSuccessor {
		return
	}
	var err error
	l.next, err = rival.Acquire(l.ctx, l.account, client.LeaseOptions{})
	l.must(err)
	if l.successor == writingSuccessor {
		l.do(rival, accountRequest(l.account.Account))
		l.writeNext(rival, l.account, l.next.Token)
		l.do(rival, l.payment(l.next.Token, rival.Self()))
	}
}

// awaitEnd stands in for the long pause of a full run, on a machine that may be too
// busy to keep time. It waits until the lease has ended and its payment with it.
func (l *pausedLease) awaitEnd(rival *client.Client) {
	l.must(localcluster.Poll(l.ctx, func() error {
		if _, err := rival.CheckToken(l.ctx, client.Fence{Resource: l.account, Token: l.token, Holder: l.holderID}); !errors.Is(err, client.StaleToken) {
			return fmt.Errorf("the lease on %v does not end: %v", l.account, err)
		}
		return nil
	}))
	if l.leftOpen {
		_, err := rival.Wait(l.ctx, l.open)
		l.must(err)
	}
}

// carryOn has the holder act as if nothing had happened, and then try tokens
// that were never its own. Each Put has the right version, so that only the
// token can stop it. The checker judges the answers.
func (l *pausedLease) carryOn(rival, voter *client.Client) {
	version := l.do(rival, getRequest(l.account)).GetValue().GetVersion() + 1
	tokens := []uint64{l.token, l.token + 1<<32}
	if l.next != nil {
		tokens = append(tokens, l.next.Token)
	}
	for _, token := range tokens {
		write := func() {
			requests := []*pb.Request{putRequest(l.account, token, version), l.payment(token, l.holderID)}
			l.each(len(requests), len(requests), func(i int) { _, _ = l.holder.Do(l.ctx, requests[i]) }) // the checker judges the answer
		}
		write()
		_, _ = l.holder.Do(l.ctx, renewRequest(l.account, token, 0)) // the checker judges the answer
		write()
		_, _ = l.holder.Do(l.ctx, releaseRequest(l.account, token)) // the checker judges the answer
	}

	if l.leftOpen {
		open, err := voter.Explain(l.ctx, l.open)
		l.must(err)
		outcome, err := voter.Vote(l.ctx, l.open, open.Detail.Digest, true)
		l.must(err)
		if outcome.Committed() {
			l.violate("payment %v was left open under token %d of %v, and committed long after the lease had ended", l.open, l.token, l.account)
		}
	}
	l.do(rival, getRequest(l.account))
	if l.next != nil { // its lease must have survived all that
		l.writeNext(rival, l.account, l.next.Token)
		l.must(l.next.Release(l.ctx))
	}
}
