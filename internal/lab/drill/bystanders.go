package drill

import (
	"context"
	"crypto/tls"
	"strconv"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

var (
	victim  = domain.Terminal(ownMember+1, 1)
	partner = domain.Terminal(ownMember+2, 1)
)

// Bystanders are the honest parties that attacks aim at: a terminal, and another member's gateway.
// The terminal pays, and votes on the gateway's payments. It says yes to whoever invites it, and relies on
// its client to sign no debit. They are not recorded, since the payments that they are invited to are not.
type bystanders struct {
	r                 *run
	terminal, gateway *client.Client
	accounts          map[*client.Client][][]uint64
	savings           uint64 // the terminal's, and never paid from

	stopPaying func()
	paying     sync.WaitGroup
	mu         sync.Mutex
	paid       timeline
}

func (r *run) certificate(id identity.Identity) *tls.Config {
	credentials, err := r.cluster.Authority.Issue(id)
	r.must(err)
	return credentials.ClientTLS()
}

func (r *run) startBystanders() *bystanders {
	b := &bystanders{r: r, accounts: map[*client.Client][][]uint64{}}
	b.terminal = r.dial(client.Config{
		Servers: r.cluster.Config.ForTerminals(), TLS: r.certificate(identity.Terminal(victim)),
		Vote:      func(context.Context, client.Invitation) (bool, error) { return true, nil },
		Overruled: func(client.Invitation, error) {},
	})
	b.gateway = r.dial(client.Config{Servers: r.cluster.Config.ForTerminals(), TLS: r.certificate(identity.Gateway(partner))})
	_, b.accounts[b.terminal] = r.openUnrecorded(victim.Member(), 3)
	_, b.accounts[b.gateway] = r.openUnrecorded(partner.Member(), 2)
	b.savings = b.accounts[b.terminal][0][2]

	n := 0
	b.stopPaying = r.repeat(sized(r, 100*time.Millisecond, 40*time.Millisecond), func() {
		n++
		b.pay(b.terminal, n%2, n/2%2)
		b.pay(b.gateway, n%2, n/2%2, name(victim))
	})
	return b
}

// failuresSaid is how many of their payments that fail are described.
const failuresSaid = 10

// pay starts a payment from one shard to another.
func (b *bystanders) pay(c *client.Client, from, to int, voters ...client.Terminal) {
	terms := client.Transfer(b.accounts[c][from][0], b.accounts[c][to][1], 1, workload.Currency)
	terms.Voters = voters
	p := payment{due: b.r.now(), wait: 2 * time.Hour}
	b.paying.Go(func() {
		ctx, cancel := context.WithTimeout(b.r.ctx, honestPatience)
		defer cancel()
		outcome, err := c.Pay(ctx, c.NewID(terms), terms)
		p.done = b.r.now()
		p.committed = err == nil && outcome.Committed()
		if p.committed {
			p.wait = p.done - p.due
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.paid = append(b.paid, p)
		if !p.committed && b.paid.failed() <= failuresSaid {
			b.r.say("a bystander's payment is %v (%v) after %v, with error %v", outcome.State, outcome.Reason, p.done-p.due, err)
		}
	})
}

// payHard has the gateway pay on the first shard, 2,000 times a second in a full run, until the context ends.
func (b *bystanders) payHard(ctx context.Context) {
	gap := time.Second / sized[time.Duration](b.r, 200, 2000)
	for due := time.Now(); ctx.Err() == nil; due = due.Add(gap) {
		time.Sleep(time.Until(due))
		b.pay(b.gateway, 0, 0)
	}
}

// stop waits for the last payments, and checks that nobody was given the terminal's savings.
func (b *bystanders) stop() {
	b.stopPaying()
	b.paying.Wait()
	if balance := b.r.do(b.terminal, accountRequest(b.savings)).GetAccount().Balance; balance != strconv.Itoa(workload.OpeningBalance) {
		b.r.violate("terminal %s consented to no debit of account %d, whose balance is now %s", victim, b.savings, balance)
	}
}
