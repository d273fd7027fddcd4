package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

const (
	members          = 4
	accountsPerShard = 3 // for the load; the prober has two more
	opening          = 1000
	maxVoteTimeout   = 3 * time.Second
	maxLease         = 2 * time.Second
)

var euro = domain.CurrencyOf("EUR")

// A load is the terminals of a few members, who share a few accounts and resources.
type load struct {
	*world
	operator  *terminal
	payers    []*terminal
	twins     map[*terminal]*terminal // for each payer, another terminal of its member, which does not listen
	prober    *terminal               // of a member that does nothing else
	accounts  []domain.AccountID      // the first of each shard, then the second, and so on
	resources []domain.Resource
	numbers   uint64 // for keys, tickets and cuts

	lying   float64 // the chance that a terminal lies when it could
	stopped bool
	quiet   bool           // nothing new is begun for now
	said    []call.Call    // for liars to repeat
	fences  []domain.Fence // that anyone has been granted
}

// newLoad opens the accounts and declares the resources.
func newLoad(w *world) *load {
	l := &load{world: w, operator: w.addTerminal(domain.Terminal(0, 1)), prober: w.addTerminal(domain.Terminal(members+1, 1))}
	l.twins = map[*terminal]*terminal{}
	var everyone []domain.MemberID
	for member := range domain.MemberID(members) {
		everyone = append(everyone, member+1)
		l.payers = append(l.payers, w.addTerminal(domain.Terminal(member+1, 1)))
		l.twins[l.payers[member]] = w.addTerminal(domain.Terminal(member+1, 2))
	}
	var runs []domain.AccountRun
	settings := domain.AccountSettings{Owner: l.prober.id.Member(), Currency: euro, Opening: opening}
	grown := domain.Sharding{Founded: w.topology.Sharding().Founded, Count: w.shards}
	for id := domain.AccountID(1); len(l.accounts) < (accountsPerShard+2)*w.shards; id++ {
		if int(grown.Owner(domain.BucketOfAccount(id))) == len(l.accounts)%w.shards {
			l.accounts = append(l.accounts, id)
			runs = append(runs, domain.AccountRun{First: id, Count: 1, Delegates: everyone, AccountSettings: settings})
			if len(l.accounts) <= accountsPerShard*w.shards { // idle ones between, so that these are not all in one row
				runs = append(runs, domain.AccountRun{First: id * 10_000, Count: 40, AccountSettings: settings})
			}
		}
	}
	for shard := range domain.ShardID(w.topology.Shards()) {
		l.arrange(&call.OpenAccounts{OnShard: call.OnShard{To: shard}, Runs: runs})
	}
	l.resources = []domain.Resource{{Account: l.accounts[0]}, {Owner: 1, Name: "lock"}, {Owner: 1, Name: "pool"}, {Owner: 1, Name: "passing"}}
	l.arrange(&call.DeclarePool{OnResource: on(l.resources[1]), Slots: 1, SharedWith: everyone})
	l.arrange(&call.DeclarePool{OnResource: on(l.resources[2]), Slots: 2, SharedWith: everyone})
	return l
}

func on(r domain.Resource) call.OnResource { return call.OnResource{Resource: r} }

func (l *load) arrange(request call.Request) {
	if problem, ok := l.operator.await(request).(*domain.Problem); ok {
		l.fail("progress", "%s: %v", describe(request), problem)
	}
}

// await runs the world until a request has a lasting answer, or has been tried many times.
func (t *terminal) await(request call.Request) (answer call.Answer) {
	t.insist(request, 40, func(a call.Answer) { answer = a })
	t.world.runUntil(time.Hour, func() bool { return answer != nil })
	return answer
}

// account returns a shard's nth account.
func (l *load) account(shard, n int) domain.AccountID { return l.accounts[shard+n*l.shards] }

func (l *load) number() uint64 {
	l.numbers++
	return l.numbers
}

// start has the terminals begin something about once in each gap, until the load is stopped.
func (l *load) start(gap time.Duration) {
	l.listen()
	l.repeat(gap, func() { l.pay(l.anyone(), nil) })
	l.repeat(4*gap, l.authorise)
	l.repeat(gap, func() { l.read(l.anyone()) })
	l.repeat(pick(l.world, 60*time.Millisecond, 300*time.Millisecond), func() { l.acquire(l.anyone()) })
	l.repeat(gap, l.lie)
	l.repeat(time.Second, l.operate)
	l.repeat(300*time.Millisecond, func() { l.manage(l.payers[0]) })
	l.watch(l.anyone(), &call.Watch{OnResource: on(pick(l.world, l.resources...))})
	l.changeSettings()
	if l.seals() {
		l.repeat(gap, l.readHistory)
	}
}

// listen has the payers vote when they are invited, at any door.
func (l *load) listen() {
	for _, t := range l.payers {
		t.invited = func(invitation *domain.Invitation) { l.vote(t, invitation) }
		l.roam(t)
	}
}

// roam has a terminal listen, and move now and then.
func (l *load) roam(t *terminal) {
	t.listen(pick(l.world, l.hosts...))
	l.repeat(300*time.Millisecond, func() {
		if t.listensAt == nil || t.listensAt.dead || l.chance(0.1) {
			t.listen(pick(l.world, l.hosts...))
		}
	})
}

func (l *load) repeat(gap time.Duration, do func()) {
	l.after(l.between(0, 2*gap), func() {
		if l.stopped {
			return
		}
		if !l.quiet {
			do()
		}
		l.repeat(gap, do)
	})
}

func (l *load) anyone() *terminal { return pick(l.world, l.payers...) }

// ask insists for a while, and lets liars overhear.
func (l *load) ask(t *terminal, request call.Request, then func(call.Answer)) {
	if !l.stopped {
		l.said = append(l.said, call.Call{Caller: t.id, Request: request})
		t.insist(request, 1+l.rand.IntN(6), then)
	}
}

// transfer returns a payment of one to each of the other accounts.
func (l *load) transfer(t *terminal, from domain.AccountID, to ...domain.AccountID) *call.Pay {
	pay := &call.Pay{ID: domain.PaymentID{Maker: t.id, Anchor: from}, Wait: true,
		Terms: domain.Terms{VoteTimeout: maxVoteTimeout, Legs: []domain.Leg{{Account: from, Amount: -int64(len(to)), Currency: euro}}}}
	binary.BigEndian.PutUint64(pay.ID.Key[8:], l.number())
	pay.ID.Time = l.idTime()
	if !l.chance(0.7) && !l.seals() { // too old for the cache of settled payments
		pay.ID.Time = pay.ID.Time.Add(-time.Minute)
	}
	for _, account := range to {
		pay.Terms.Legs = append(pay.Terms.Legs, domain.Leg{Account: account, Amount: 1, Currency: euro})
	}
	return pay
}

func (l *load) pay(t *terminal, fence *domain.Fence) {
	accounts := slices.Clone(l.accounts[:accountsPerShard*l.shards])
	l.rand.Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
	if fence != nil && fence.Resource.Account != 0 && l.chance(0.8) {
		i := slices.Index(accounts, fence.Resource.Account)
		accounts[0], accounts[i] = accounts[i], accounts[0]
	}
	pay := l.transfer(t, accounts[0], accounts[1:2+l.rand.IntN(2)]...)
	terms, scale := &pay.Terms, pick[int64](l.world, 1, 7, 50, 400)
	if legs := terms.Legs; len(legs) == 3 && l.chance(0.5) { // two payers
		legs[0].Amount = -1
		legs[1].Amount = -1
		legs[2].Amount = 2
		if fence == nil || fence.Resource.Account != legs[1].Account {
			legs[1].Signer = l.anyone().id
		}
	}
	for i := range terms.Legs {
		terms.Legs[i].Amount *= scale
	}
	if fence != nil {
		terms.Fences = []domain.Fence{{Resource: fence.Resource, Token: fence.Token, Holder: t.id}}
	}
	if fence != nil && l.chance(0.3) { // and another's, who must then vote
		if other := l.fences[len(l.fences)-1]; other.Resource != fence.Resource && other.Resource.Account == 0 {
			terms.Fences = append(terms.Fences, other)
		}
	}
	if l.chance(0.02) {
		terms.Legs[len(terms.Legs)-1].Account += 1000 // which does not exist
	}
	if l.chance(0.3) {
		terms.Voters = []domain.TerminalID{l.anyone().id}
	}
	if l.chance(0.1) {
		terms.Memo = commit.TrialMemo
	}
	if l.chance(0.2) {
		terms.Remittance = domain.Purpose{Reference: fmt.Sprint("order ", l.numbers)}.Remittance()
	}
	if l.chance(0.2) {
		pay.ID.Anchor = pick(l.world, accounts...)
	}
	terms.VoteTimeout = l.between(50*time.Millisecond, maxVoteTimeout)
	if l.seals() && l.chance(0.2) { // about as old as the floor
		pay.ID.Time = pay.ID.Time.Add(-l.between(l.limits.Window/2, 2*l.limits.Window))
	}
	terms.VoteLater = l.chance(0.1)
	pay.Wait = l.chance(0.8)
	if fence == nil && l.chance(0.2) {
		l.sendFromTwin(t, *pay)
	}
	l.ask(t, pay, ignore)
	t = pick(l.world, t, l.twins[t])
	if terms.VoteLater {
		l.soon(300*time.Millisecond, func() { l.ask(t, &call.Vote{ID: pay.ID, Yes: true, Wait: true}, ignore) })
	}
	if l.chance(0.05) {
		l.soon(10*l.latency, func() { l.ask(t, &call.Cancel{ID: pay.ID}, ignore) })
	}
}

// sendFromTwin sends a proposal from a second terminal too, as gateways behind a load balancer do. Its defaults are not yet filled in.
func (l *load) sendFromTwin(t *terminal, pay call.Pay) {
	pay.Terms.Legs = slices.Clone(pay.Terms.Legs)
	pay.ID.Maker = pick(l.world, t.id, l.twins[t].id)
	l.counts["proposals sent by two terminals"]++
	l.soon(pick(l.world, l.latency, 3*time.Second), func() { l.ask(l.twins[t], &pay, ignore) })
}

func (l *load) vote(t *terminal, invitation *domain.Invitation) {
	say := func(within time.Duration, yes bool, digest domain.Digest) {
		l.soon(within, func() { l.ask(t, &call.Vote{ID: invitation.ID, Digest: digest, Yes: yes, Wait: l.chance(0.7)}, ignore) })
	}
	if !l.chance(l.lying) {
		say(20*time.Millisecond, invitation.Digest[0] > 16, invitation.Digest)
		return
	}
	switch l.rand.IntN(4) {
	case 0: // yes to one door and no to another
		within := pick(l.world, time.Millisecond, 200*time.Millisecond)
		say(within, true, invitation.Digest)
		say(within, false, invitation.Digest)
	case 1:
		say(2*invitation.Remaining, true, invitation.Digest)
	case 2:
		say(0, true, domain.Digest{1})
	}
}

func (l *load) read(t *terminal) {
	var request call.Request
	switch known, resource := l.oracle.payments.all, on(pick(l.world, l.resources...)); l.rand.IntN(6) {
	case 0:
		request = &call.Get{OnResource: resource, Cell: l.anyCell()}
	case 1:
		request = &call.Inspect{OnResource: resource}
	case 2, 3:
		if len(known) > 0 {
			id := pick(l.world, known[max(0, len(known)-10):]...).id
			request = &call.Status{ID: id, Wait: l.chance(0.5), Detail: l.chance(0.5)}
			if t != l.payers[0] { // who asks for itself, and is often a stranger
				t = l.operator
			}
			break
		}
		fallthrough
	default:
		request = &call.GetAccount{OnAccount: call.OnAccount{Account: pick(l.world, l.accounts...)}}
	}
	t.send(pick(l.world, l.hosts...), request, ignore)
}

// lie repeats something old, or reuses an id, or uses a token that is stale or another's.
func (l *load) lie() {
	if !l.chance(l.lying) || len(l.said) == 0 {
		return
	}
	old := pick(l.world, l.said[max(0, len(l.said)-pick(l.world, 5, 500)):]...)
	t := l.terminal(old.Caller)
	if pay, ok := old.Request.(*call.Pay); ok && l.chance(0.5) {
		other := *pay
		other.Terms.Memo = "other terms"
		l.ask(t, &other, ignore)
	} else if len(l.fences) > 0 && l.chance(0.4) {
		fence := pick(l.world, l.fences[max(0, len(l.fences)-5):]...)
		l.write(pick(l.world, l.anyone(), l.terminal(fence.Holder)), fence)
	} else {
		l.ask(t, old.Request, ignore)
	}
}

// operate asks for a cut, or ends a lease.
func (l *load) operate() {
	if len(l.fences) > 0 && l.chance(0.2) {
		fence := l.fences[len(l.fences)-1]
		l.operator.insist(&call.EndLease{OnResource: on(fence.Resource), Token: fence.Token}, 1, ignore)
		return
	}
	number := l.number()
	for shard := range domain.ShardID(l.shards) {
		l.soon(200*time.Millisecond, func() { l.operator.insist(&call.Cut{OnShard: call.OnShard{To: shard}, Number: number}, 3, ignore) })
	}
}
