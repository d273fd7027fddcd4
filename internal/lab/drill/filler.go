package drill

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// The filler's members and accounts are beyond those of any workload or script.
	firstPayer, firstPayee domain.MemberID = 2000, 3000
	firstFillerAccount     uint64          = 1 << 41

	// Each payer remembers its first oldestKept payments, and after those one in every filler.keepEvery.
	oldestKept = 100
	// Of the oldest, one in every overdrawEvery asks for more money than there is.
	overdrawEvery = 10
	// balancesChecked is how many accounts are read at the end, besides those of the payments that are replayed.
	balancesChecked = 5000
	// unpaced is a rate at which the filler pays as fast as the shard answers.
	unpaced = 0
)

// A filler makes more payments than the checker could read, so they are in no history. It keeps
// what each of its accounts should hold, and a sample of its payments to ask about later.
// A few members' gateways pay from the first half of its accounts to the second, which many members own.
type filler struct {
	*run
	payers    []*payer
	payees    int // members
	keepEvery uint64

	moved     []atomic.Int64 // for each account, by the payments that have committed
	committed atomic.Int64
}

type payer struct {
	id           identity.Identity
	line         *loadclient.Line
	first, count uint64 // of its accounts
	random       *rand.Rand
	sent         uint64
	open         chan struct{} // a place for each payment that is under way

	mu     sync.Mutex
	sample []remembered
}

type remembered struct {
	id    client.PaymentID
	terms client.Terms
	state pb.State
}

// newFiller opens the accounts, which must divide evenly among the payers and among the payees, and connects.
func (r *run) newFiller(accounts, payers, payees int, keepEvery uint64) *filler {
	f := &filler{run: r, payees: payees, keepEvery: keepEvery, moved: make([]atomic.Int64, accounts)}
	operator := r.dial(client.Config{Servers: r.cluster.Config.ForOperators(), TLS: r.cluster.Operator.ClientTLS()})
	open := func(first uint64, owner domain.MemberID, owners int) {
		count := uint64(accounts / 2 / owners)
		r.must(operator.OpenInBulk(r.ctx, func(yield func(client.AccountRun) bool) {
			for i := range uint64(owners) {
				run := client.AccountRun{First: first + i*count, Count: count, Owner: uint32(owner) + uint32(i), Currency: workload.Currency, OpeningBalance: workload.OpeningBalance}
				if !yield(run) {
					return
				}
			}
		}, nil))
	}
	open(firstFillerAccount, firstPayer, payers)
	open(firstFillerAccount+uint64(accounts/2), firstPayee, payees)

	agenda, err := loadclient.NewAgenda()
	r.must(err)
	r.cleanups = append(r.cleanups, func() error { agenda.Close(); return nil })
	for i := range payers {
		count := uint64(accounts / 2 / payers)
		p := &payer{id: identity.Gateway(domain.Terminal(firstPayer+domain.MemberID(i), 1)), first: firstFillerAccount + uint64(i)*count, count: count,
			random: rand.New(rand.NewPCG(r.Seed, uint64(i))), open: make(chan struct{}, sized(r, 64, 1024))}
		config := r.unrecorded(p.id)
		p.line, err = loadclient.Dial(r.ctx, loadclient.Config{TLS: config.TLS, Doors: config.Servers, First: i % len(config.Servers), Pace: time.Millisecond, Agenda: agenda})
		r.must(err)
		r.cleanups = append(r.cleanups, func() error { p.line.Close(); return nil })
		f.payers = append(f.payers, p)
	}
	return f
}

// unrecorded returns the settings of a terminal that is in no history.
func (r *run) unrecorded(id identity.Identity) client.Config {
	credentials, err := r.cluster.Authority.Issue(id)
	r.must(err)
	return client.Config{Servers: r.cluster.Config.ForTerminals(), TLS: credentials.ClientTLS()}
}

// pay makes so many payments a second, until the function that it returns is called. That waits for every outcome.
func (f *filler) pay(rate float64) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	wait := f.crowd(len(f.payers), func(i int) {
		p, began := f.payers[i], time.Now()
		for n := 0; ctx.Err() == nil; n++ {
			if rate != unpaced {
				due := time.Duration(float64(n*len(f.payers)) / rate * float64(time.Second))
				time.Sleep(due - time.Since(began))
			}
			select {
			case p.open <- struct{}{}:
				f.payOnce(p)
			case <-ctx.Done():
			}
		}
		for limit := time.Now().Add(patience); len(p.open) > 0; f.sleep(time.Millisecond) {
			if time.Now().After(limit) {
				f.must(errors.New("some of the filler's payments have had no outcome"))
			}
		}
	})
	return func() {
		cancel()
		wait()
		f.must(nil)
	}
}

func (f *filler) payOnce(p *payer) {
	n, half := p.sent, uint64(len(f.moved)/2)
	p.sent++
	from, to := p.first+p.random.Uint64N(p.count), firstFillerAccount+half+p.random.Uint64N(half)
	amount := 1 + p.random.Int64N(100)
	if n < oldestKept && n%overdrawEvery == 0 {
		amount += 2 * workload.OpeningBalance
	}
	terms := client.Transfer(from, to, amount, workload.Currency)
	id := client.PaymentID{Proposer: name(p.id.Terminal), Anchor: from, Time: p.line.Time()}
	binary.BigEndian.PutUint64(id.Key[:], p.random.Uint64())
	binary.BigEndian.PutUint64(id.Key[8:], p.random.Uint64())

	p.line.Decide(0, loadclient.Encode(payRequest(id, terms)), func(a loadclient.Answer) {
		state := a.State()
		switch state {
		case pb.State_STATE_COMMITTED:
			f.moved[from-firstFillerAccount].Add(-amount)
			f.moved[to-firstFillerAccount].Add(amount)
			f.committed.Add(1)
		case pb.State_STATE_ABORTED:
		default:
			f.abort(errors.New("a payment of the filler's had no outcome: " + a.Decode().String()))
		}
		if n < oldestKept || n%f.keepEvery == 0 {
			p.mu.Lock()
			p.sample = append(p.sample, remembered{id, terms, state})
			p.mu.Unlock()
		}
		<-p.open
	})
}

// askAboutOld asks about each payment of the sample that is older than a time, and then replays it.
// It returns how long each question took.
func (f *filler) askAboutOld(before uint64) (waits []time.Duration) {
	var mu sync.Mutex
	f.each(len(f.payers), len(f.payers), func(i int) {
		p := f.payers[i]
		c := f.dial(f.unrecorded(p.id))
		p.mu.Lock()
		sample := p.sample
		p.mu.Unlock()
		for _, old := range sample {
			if old.id.Time >= before {
				continue
			}
			began := time.Now()
			asked := f.do(c, statusRequest(old.id)).GetPayment()
			mu.Lock()
			waits = append(waits, time.Since(began))
			mu.Unlock()
			replayed := f.do(c, payRequest(old.id, old.terms)).GetPayment()
			if asked.GetState() != old.state || replayed.GetState() != old.state {
				f.violate("payment %v was %v, and is now %v when asked about and %v when replayed", old.id, old.state, asked.GetState(), replayed.GetState())
			}
		}
		f.count(len(sample))

		unsent := sample[0]
		unsent.id.Key = client.NewKey()
		outcome := f.do(c, payRequest(unsent.id, unsent.terms)).GetPayment()
		if client.Code(outcome.GetReason()) != client.Expired {
			f.violate("an id as old as %v was sent for the first time, and has not expired: %v", unsent.id, outcome)
		}
	})
	return waits
}

// checkBalances needs the filler to have stopped. A replay that paid twice would show here.
func (f *filler) checkBalances() {
	var accounts []uint64
	for i := 0; i < len(f.moved); i += max(1, len(f.moved)/balancesChecked) {
		accounts = append(accounts, firstFillerAccount+uint64(i))
	}
	for _, p := range f.payers {
		p.mu.Lock()
		for _, old := range p.sample {
			accounts = append(accounts, old.terms.Legs[0].Account, old.terms.Legs[1].Account)
		}
		p.mu.Unlock()
	}
	operator := f.dial(client.Config{Servers: f.cluster.Config.ForOperators(), TLS: f.cluster.Operator.ClientTLS()})
	f.each(len(accounts), 32, func(i int) {
		ctx, cancel := context.WithTimeout(f.ctx, patience)
		defer cancel()
		account, err := operator.Account(ctx, accounts[i])
		f.must(err)
		want := workload.OpeningBalance + f.moved[accounts[i]-firstFillerAccount].Load()
		if account.Balance.Int64() != want {
			f.violate("account %d holds %v, and the payments that committed should have left %d", account.ID, account.Balance, want)
		}
	})
}
